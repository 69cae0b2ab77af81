//! `morrow reconfigure finish`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_dkg::ProposedChange;
use morrow_node::{
    ValidatorKeys, get_sharing_directory, initialize_data_directory, save_epoch_keys,
};
use morrow_types::read_text_file;

use super::change_file::INCOMPLETE_MESSAGE;
use super::key_store::{KeyStore, USED_CARD_FILE_NAME};
use crate::commands::dkg::channel::{Channel, replace_file};
use crate::commands::dkg::finish::sync_parent;
use crate::output::print_line;

/// The line that `reconfigure join` writes.
const EMPTY_ADDRESSES: &str = "addresses = []";

/// Store this member's new share, where its validator finds it without a restart
///
/// A joiner also gets its data directory and its peers' addresses, and can then start its validator.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let store = KeyStore::open(&arguments.config)?;
    let proposed = store.load_change(&arguments.channel)?;
    let mut member = store.join_ceremony(&arguments.channel, &proposed)?;
    Channel::read(&arguments.channel, &mut member.board)?;
    let recipient = (member.participant.as_ref())
        .context("the change removes this member or has none of its cards, so it gets no share")?;
    let next = member
        .board
        .build_configuration()
        .context(INCOMPLETE_MESSAGE)?;
    let keys = ValidatorKeys {
        identity: recipient.secret.identity.clone(),
        share: (recipient.participant.compute_share(&member.board)).context(
            "cannot compute the share; run `morrow reconfigure step` and exchange the files",
        )?,
    };

    // An empty vote log states that the member has never voted, which holds only before its first share.
    if proposed.current.change.find_member(recipient.id).is_none()
        && !member.directory.is_finished()
    {
        if store.get_member_id().is_none()
            && !store
                .config
                .data_directory
                .read_dir()
                .is_ok_and(|mut entries| entries.next().is_some())
        {
            initialize_data_directory(
                &store.config.data_directory,
                &store.genesis.to_network(),
                recipient.id.to_address(),
            )?;
        }
        member.directory.mark_finished()?;
    }
    if store.find_sharing(&next).is_none() {
        save_epoch_keys(&store.config, &next, &keys)?;
    }
    // The card's secret and the public dealings yield the share, so it must be erased with the share.
    let directory = get_sharing_directory(&store.config, &next);
    let label = ValidatorKeys::get_sealing_label(next.change.epoch);
    store.save_secret(
        &directory.join(USED_CARD_FILE_NAME),
        &label,
        &recipient.secret,
    )?;
    if recipient
        .secret_path
        .starts_with(store.get_card_directory())
    {
        fs::remove_file(&recipient.secret_path)?;
        sync_parent(&recipient.secret_path)?;
    }
    update_addresses(&arguments.config, &store.config.peer.addresses, &proposed)?;
    print_line(format_args!(
        "Wrote the share of member {} for epoch {} to {}",
        recipient.id,
        next.change.epoch,
        directory.display()
    ))
}

/// Fills a joiner's empty `peer.addresses`. A list that the operator maintains is only compared.
fn update_addresses(
    config_path: &Path,
    configured: &[String],
    proposed: &ProposedChange,
) -> Result<()> {
    let mut addresses = vec![""; usize::from(proposed.change.next_member_id.0)];
    for (member, card) in proposed
        .resharing
        .iter()
        .flat_map(|resharing| resharing.iter_cards())
    {
        addresses[usize::from(member.id.0)] = card.map_or("", |card| &card.keys.address);
    }
    let text = read_text_file(config_path)?;
    if configured.is_empty() && text.contains(EMPTY_ADDRESSES) {
        let text = text.replace(
            EMPTY_ADDRESSES,
            &format!("addresses = {}", serde_json::to_string(&addresses)?),
        );
        let path = fs::canonicalize(config_path)?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        return replace_file(&path.with_file_name(""), &name, text.as_bytes());
    }
    for (id, address) in addresses.into_iter().enumerate() {
        if !address.is_empty() && configured.get(id).is_none_or(|entry| entry != address) {
            print_line(format_args!(
                "Set peer.addresses[{id}] to {address:?}, and send the validator SIGHUP."
            ))?;
        }
    }
    Ok(())
}
