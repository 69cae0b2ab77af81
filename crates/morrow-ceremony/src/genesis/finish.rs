//! Writes a founder's validator directory.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_dkg::{MessageSet, Participant};
use morrow_node::{
    GENESIS_FILE_NAME, ValidatorKeys, create_public_file, write_validator_directory,
};
use morrow_types::{Genesis, ValidatorIndex};

use crate::channel::Channel;
use crate::files::sync_parent;
use crate::member_config::create_member_config;
use crate::member_directory::MemberState;

/// The result of [`finish_ceremony`].
pub struct FinishedCeremony {
    /// The member's position in genesis.
    pub index: ValidatorIndex,
    /// The digest of genesis.
    pub network_id: Digest,
}

/// Writes the genesis, configuration, key file and vote log of the member in `directory`.
pub fn finish_ceremony(
    directory: &Path,
    channel: &Path,
    output_directory: &Path,
) -> Result<FinishedCeremony> {
    let (mut member, participant) = MemberState::load_founder(directory)?;
    Channel::read(channel, &mut member.message_set)?;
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
    if let Some(participant) = participant.filter(|_| !member.directory.is_finished()) {
        ensure!(
            !output.exists(),
            "{} already exists, and nothing is overwritten",
            output.display()
        );
        stage_validator_directory(&member.message_set, &participant, &genesis, &staged)?;
        member.directory.mark_finished(&output)?;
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
    })
}

fn stage_validator_directory(
    message_set: &MessageSet,
    participant: &Participant,
    genesis: &Genesis,
    staged: &Path,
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
        .context("the roster is for a resharing")?
        .members;
    let mut config = create_member_config(&cards[participant.get_index().as_usize()].address)?;
    config.peer.addresses = cards.iter().map(|card| card.address.clone()).collect();
    write_validator_directory(staged, genesis, &config, &keys)?;
    create_public_file(&staged.join(GENESIS_FILE_NAME), genesis.to_json())?;
    sync_parent(staged)
}
