//! Writes a founder's validator directory.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{MessageSet, Participant};
use morrow_keys::{ValidatorKeys, create_public_file};
use morrow_node::{GENESIS_FILE_NAME, write_validator_directory};
use morrow_types::{Genesis, ValidatorIndex, encode};

use crate::channel::Channel;
use crate::files::{read_untrusted_file, replace_file, sync_parent};
use crate::member_config::create_member_config;
use crate::member_directory::MemberState;

/// The result of [`finish_ceremony`].
pub struct FinishedCeremony {
    /// The member's position in genesis.
    pub index: ValidatorIndex,
    /// The digest of genesis.
    pub network_id: Digest,
    /// Whether this run created no vote log, because another copy of the member may have voted.
    pub needs_recovery: bool,
}

/// A member's statement that it has finished. It is in the channel, so that it outlives a restore of
/// the member directory, and signed, so that nobody else can deny the member its first vote log.
struct FinishRecord {
    file_name: String,
    signature: [u8; 64],
}

impl FinishRecord {
    fn new(participant: &Participant, ceremony_id: Digest) -> Self {
        let message = encode(&("morrow/v1/dkg-finished", ceremony_id));
        Self {
            file_name: format!("finished-{:03}.sig", participant.get_index().0),
            signature: participant.get_identity().sign(&message).0,
        }
    }

    /// Ed25519 signatures are deterministic, so every copy of the member writes the same bytes.
    fn is_published(&self, channel: &Path) -> Result<bool> {
        let path = channel.join(&self.file_name);
        if !path.is_file() {
            return Ok(false);
        }
        let bytes = read_untrusted_file(&path, self.signature.len())
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok(bytes == self.signature)
    }
}

/// Writes the genesis, configuration, key file and vote log of the member in `directory`.
/// If that directory is a copy, the operator must state with `has_run` whether its validator has ever run.
pub fn finish_ceremony(
    directory: &Path,
    channel: &Path,
    output_directory: &Path,
    has_run: Option<bool>,
) -> Result<FinishedCeremony> {
    let (mut member, participant) = MemberState::load_founder(directory)?;
    let messages = Channel::read(channel, &mut member.message_set)?;
    let genesis = (member
        .message_set
        .build_genesis()
        .filter(|_| member.message_set.is_complete()))
    .context("the ceremony is not complete; `morrow dkg step` says what it waits for")?;
    let index = member
        .message_set
        .get_roster()
        .find_identity(member.directory.load_card()?.identity)?;
    let output = std::path::absolute(output_directory)?;
    // The staged directory is complete before the marker exists, so a rerun can always resume.
    let staged = output.with_added_extension("partial");
    let mut needs_recovery = false;
    if let Some(participant) = participant {
        let record = FinishRecord::new(&participant, member.message_set.get_roster().get_id());
        if !member.directory.is_finished() {
            ensure!(
                !output.exists(),
                "{} already exists, and nothing is overwritten",
                output.display()
            );
            member.adopt_messages(messages.iter_messages(), index)?;
            needs_recovery = member.directory.is_restored()
                || record.is_published(channel)?
                || has_run == Some(true);
            ensure!(
                needs_recovery || has_run.is_some() || !member.directory.is_copy()?,
                "{} is a copy, so this member may have finished and voted before. Pass --validator-has-run true if its validator has ever been started, and otherwise --validator-has-run false",
                directory.display()
            );
            stage_validator_directory(
                &member.message_set,
                &participant,
                &genesis,
                &staged,
                needs_recovery,
            )?;
            member.directory.mark_finished(&output)?;
        }
        replace_file(channel, &record.file_name, &record.signature)?;
    }
    if !output.exists() && staged.exists() {
        fs::rename(&staged, &output)?;
        sync_parent(&output)?;
    }
    let written = Genesis::load(&output.join(GENESIS_FILE_NAME));
    ensure!(
        written.is_ok_and(|(written, _)| written == genesis),
        "this member has already finished into a directory other than {}. A second, empty vote log \
         could make it vote twice; after a lost disk, use `morrow validator --recover`",
        output.display()
    );
    // The secret and the public dealings yield the share, so only the key file may keep a copy.
    member.directory.erase_secret()?;
    Ok(FinishedCeremony {
        index,
        network_id: genesis.to_network().id,
        needs_recovery,
    })
}

fn stage_validator_directory(
    message_set: &MessageSet,
    participant: &Participant,
    genesis: &Genesis,
    staged: &Path,
    needs_recovery: bool,
) -> Result<()> {
    let keys = ValidatorKeys {
        identity: participant.get_identity().clone(),
        share: (participant.compute_share(message_set))
            .context("cannot compute the share; run `morrow dkg step` and exchange the files")?,
        ceremony_secret: Some(participant.get_secret().clone()),
    };
    ensure!(
        !staged.exists(),
        "{} remains from an interrupted run; delete it and repeat this command",
        staged.display()
    );
    let cards = &message_set
        .get_roster()
        .get_file()
        .context("the roster is for a change")?
        .members;
    let mut config = create_member_config(&cards[participant.get_index().as_usize()].address)?;
    config.peer.addresses = cards.iter().map(|card| card.address.clone()).collect();
    write_validator_directory(staged, genesis, &config, &keys)?;
    if needs_recovery {
        // An empty vote log would state that the member has never voted.
        fs::remove_dir_all(staged.join(&config.data_directory))?;
    }
    create_public_file(&staged.join(GENESIS_FILE_NAME), genesis.to_json())?;
    sync_parent(staged)
}
