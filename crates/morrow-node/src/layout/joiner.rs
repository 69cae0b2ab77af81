//! The files of a member that joins a development network.

use std::path::Path;

use anyhow::Result;
use morrow_api::Node;
use morrow_keys::create_public_file;
use morrow_storage::create_directory;
use morrow_types::MemberId;

use super::{CONFIG_FILE_NAME, Host, NetworkLayout, credentials, get_validator_directory};
use crate::ArchiveConfig;

/// Writes the configuration of `member`, with no peer addresses, and with a `host` its TLS
/// credentials. Returns its entry for the node list, and its peer address.
/// Its archive is a sibling of `member_archive`.
pub fn write_development_joiner(
    directory: &Path,
    base_port: u16,
    member: MemberId,
    host: Option<Host>,
    member_archive: Option<&ArchiveConfig>,
) -> Result<(Node, String)> {
    let index = usize::from(member.0);
    let layout = NetworkLayout::new(
        index + 1,
        base_port,
        host.clone().map(|host| vec![host; index + 1]),
    )?
    .with_archive_url(member_archive.map(|it| it.url.join("..")));
    let (mut config, mut node) = (layout.create_config(index), layout.create_node(index));
    let address = std::mem::take(&mut config.peer.addresses).swap_remove(index);
    let validator_directory = get_validator_directory(directory, index);
    create_directory(&validator_directory, 0o700)?;
    create_public_file(
        &validator_directory.join(CONFIG_FILE_NAME),
        config.to_toml()?,
    )?;
    if let Some(directory) = config.archive.and_then(|it| it.url.to_directory()) {
        create_directory(&directory, 0o700)?;
    }
    if let Some(host) = host {
        node.tls = Some(credentials::write_joiner_credentials(
            directory, index, &host,
        )?);
    }
    Ok((node, address))
}
