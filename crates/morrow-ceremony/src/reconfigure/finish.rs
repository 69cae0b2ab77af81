//! Stores a member's new share.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_dkg::{MessageSet, Participant};
use morrow_keys::{StoredShare, ValidatorKeys, get_share_label, save_epoch_keys, save_group_keys};
use morrow_types::Configuration;

use super::addresses::{list_address_edits, read_address, update_addresses};
use super::card_secret::OwnCard;
use super::change_file::INCOMPLETE_MESSAGE;
use super::joiner::create_vote_log;
use super::key_store::LocalChange;
use super::step::Session;
use super::{KeyStore, RunningNetwork};
use crate::files::{format_json, replace_file};

/// Stores this member's share from the ceremony in `channel`, where its validator finds it, and
/// returns the lines to show the operator. A joiner asks the validators in `nodes_path`, or else
/// those that its card was written with, whether the change is active.
pub fn finish_ceremony(
    store: &KeyStore,
    channel: &Path,
    nodes_path: Option<&Path>,
) -> Result<Vec<String>> {
    let change = store.load_change(channel)?;
    let Session {
        state, recipient, ..
    } = Session::open(store, channel, &change)?;
    let (card, participant) = recipient.with_context(|| {
        store.describe_missing_card(
            "the change removes this member or has none of its cards, so it gets no share",
        )
    })?;
    let mut lines = store_share(
        store,
        &change,
        &state.message_set,
        (&card, &participant),
        nodes_path,
        None,
    )?;
    lines.extend(update_addresses(store, &change.proposed, |member| {
        read_address(channel, member.id.as_usize())
    })?);
    lines.extend(list_address_edits(&store.config, &change.proposed));
    Ok(lines)
}

/// Computes the share of the decided ceremony, and stores it. It can be repeated.
pub(super) fn store_share(
    store: &KeyStore,
    change: &LocalChange,
    message_set: &MessageSet,
    (card, participant): (&OwnCard, &Participant),
    nodes_path: Option<&Path>,
    network: Option<&RunningNetwork>,
) -> Result<Vec<String>> {
    // After the handover, another member's open complaint must not keep this one from voting.
    let next = if change.is_active() {
        message_set.get_decided_configuration()
    } else {
        message_set.build_configuration()
    };
    let next = next.context(INCOMPLETE_MESSAGE)?;
    let share = (participant.compute_share(message_set)).context(
        "cannot compute the share; run `morrow reconfigure step` and exchange the files",
    )?;
    let keys = ValidatorKeys::new(card.secret.identity.clone(), share);
    let (member, previous_id) = (card.member, store.keys.get_member().unwrap_or(card.member));
    ensure!(
        previous_id == member,
        "this change assigns id {member}, but an earlier attempt assigned {previous_id}; stop the validator, delete `epochs` in {} and the data directory, and repeat this command",
        store.directory.display()
    );

    let mut lines = Vec::new();
    let current = &change.proposed.current;
    let is_joiner = current.change.find_member(member).is_none();
    if is_joiner {
        check_single_identity(store, &next, &keys)?;
        lines.extend(create_vote_log(store, change, member, nodes_path, network)?);
    }
    // The member has lost its key directory. Without a current share, it could not recover its votes.
    if !is_joiner && store.keys.get_member().is_none() && !change.is_active() {
        morrow_node::adopt_data_directory(&store.config, &store.genesis.to_network(), member)?;
    }
    store.keys.mark_genesis_share(&store.key_directory)?;
    save_group_keys(&store.key_directory, &store.verifier.get_table())?;
    // A member that has missed an upgrade still starts the earlier binary, which cannot read this share.
    morrow_node::record_protocol_version(&store.config, current.change.protocol_version);
    let directory = save_epoch_keys(&store.key_directory, &next, &keys)?;
    if is_joiner {
        replace_file(
            &directory,
            StoredShare::PARENT_FILE_NAME,
            format_json(current)?.as_bytes(),
        )?;
    }
    lines.push(format!(
        "Wrote the share of member {member} for epoch {} to {}",
        next.change.epoch,
        directory.display()
    ));
    if let Some(sealing) = &store.config.sealing {
        // The files may be from an earlier run, without sealing or with another release's label.
        let label = get_share_label(&next);
        for entry in directory.read_dir()? {
            let path = entry?.path();
            if path.extension() == Some("key".as_ref()) {
                (sealing.seal_file(&path, &label))
                    .with_context(|| format!("cannot seal {}", path.display()))?;
            }
        }
        lines.push(format!("Its sealing label is {label}"));
    }
    Ok(lines)
}

/// Fails if a joiner has a share of a rival attempt under another identity key than that of `keys`.
/// Peers would admit that identity, and ignore its claim to be prepared for `next`.
fn check_single_identity(
    store: &KeyStore,
    next: &Configuration,
    keys: &ValidatorKeys,
) -> Result<()> {
    for share in &store.keys.shares {
        ensure!(
            share.configuration.change.epoch != next.change.epoch
                || share.keys.identity.public_key() == keys.identity.public_key(),
            "another attempt gave this joiner a different identity key; to abandon that attempt, stop the validator, delete {}, and repeat this command",
            share.path.with_file_name("").display()
        );
    }
    Ok(())
}
