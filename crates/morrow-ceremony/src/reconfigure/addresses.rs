//! The peer addresses that a change brings.
//!
//! A joiner downloads the log from the current members, but departing and absent ones have no card.
//! Each `step` therefore copies their addresses to the channel. They need no signature, because a peer
//! must prove its identity key wherever it is reached.

use std::fs;
use std::path::Path;

use anyhow::Result;
use morrow_dkg::ProposedChange;
use morrow_node::Config;
use morrow_types::{EpochMember, read_text_file};

use super::KeyStore;
use crate::files::{read_untrusted_file, replace_file};
use crate::member_config::parse_address;

/// The line that `reconfigure join` writes.
const EMPTY_ADDRESSES: &str = "addresses = []";
const MAX_ADDRESS_FILE_BYTES: usize = 512;

/// Writes to `channel` the address of each current member that has no card.
pub fn publish_addresses(config: &Config, channel: &Path, proposed: &ProposedChange) {
    for member in list_members_without_card(proposed) {
        let id = member.id.as_usize();
        if let Some(address) = config
            .peer
            .addresses
            .get(id)
            .filter(|address| !address.is_empty())
            && read_address(channel, id).is_err()
            && let Err(error) = replace_file(
                channel,
                &get_file_name(id),
                format!("{address}\n").as_bytes(),
            )
        {
            tracing::warn!("{error:#}");
        }
    }
}

/// Fills a joiner's empty `peer.addresses`. Returns what the operator must edit instead.
pub fn update_addresses(
    store: &KeyStore,
    proposed: &ProposedChange,
    find_address: impl Fn(&EpochMember) -> Result<String>,
) -> Result<Vec<String>> {
    let (mut addresses, configured) = (list_card_addresses(proposed), &store.config.peer.addresses);
    let text = read_text_file(&store.config_path)?;
    if configured.is_empty() && text.contains(EMPTY_ADDRESSES) {
        for member in list_members_without_card(proposed) {
            let id = member.id.as_usize();
            match find_address(member) {
                Ok(address) => addresses[id] = address,
                Err(error) => {
                    tracing::warn!(%error, "the address of member {id} is unknown; set peer.addresses[{id}]")
                }
            }
        }
        let line = format!("addresses = {}", serde_json::to_string(&addresses)?);
        let path = fs::canonicalize(&store.config_path)?;
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // The validator's user may not be allowed to edit its own configuration.
        let result = replace_file(
            &path.with_file_name(""),
            &name,
            text.replace(EMPTY_ADDRESSES, &line).as_bytes(),
        );
        return Ok(Vec::from_iter(
            result
                .err()
                .map(|error| format!("Set peer.{line} ({error:#}).")),
        ));
    }
    Ok(Vec::new())
}

/// Returns how a current member must edit `peer.addresses` to reach the addresses in the cards.
pub fn list_address_edits(config: &Config, proposed: &ProposedChange) -> Vec<String> {
    let configured = &config.peer.addresses;
    (list_card_addresses(proposed).iter().enumerate())
        .filter(|(id, address)| {
            !configured.is_empty() && !address.is_empty() && configured.get(*id) != Some(address)
        })
        .map(|(id, address)| {
            format!("Set peer.addresses[{id}] to {address:?}, and send the validator SIGHUP.")
        })
        .collect()
}

/// Returns the addresses by member id. A member without a card has an empty one.
fn list_card_addresses(proposed: &ProposedChange) -> Vec<String> {
    let mut addresses = vec![String::new(); usize::from(proposed.change.next_member_id.0)];
    for (member, card) in proposed.iter_cards() {
        addresses[member.as_usize()].clone_from(&card.keys.address);
    }
    addresses
}

fn list_members_without_card(proposed: &ProposedChange) -> Vec<&EpochMember> {
    let members = proposed.current.change.members.iter();
    members
        .filter(|member| proposed.find_card(member.id).is_none())
        .collect()
}

fn get_file_name(id: usize) -> String {
    format!("address-{id}.txt")
}

pub fn read_address(channel: &Path, id: usize) -> Result<String> {
    let bytes = read_untrusted_file(&channel.join(get_file_name(id)), MAX_ADDRESS_FILE_BYTES)?;
    let address = str::from_utf8(&bytes)?.trim();
    parse_address(address)?;
    Ok(address.to_owned())
}
