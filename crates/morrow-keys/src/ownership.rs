//! Keeps two networks from sharing one key directory.
//!
//! Paths decide what is erased, and they name no network. So one network's change would erase the
//! other's current keys.

use anyhow::{Result, ensure};
use morrow_crypto::Digest;

use crate::shares::{list_share_directories, read_configuration};
use crate::{KeyDirectory, MemberKeys, create_public_file, list_directory};

/// Followed by the network id, it names an empty file.
const NETWORK_FILE_PREFIX: &str = "network-";

impl MemberKeys {
    /// Fails if the key directory has shares or cards of another network than `expected`.
    pub fn check_network(key_directory: &KeyDirectory, expected: Digest) -> Result<()> {
        let paths = list_directory(&key_directory.get_path()?)?.into_iter();
        let markers = paths.filter_map(|path| {
            let name = path.file_name()?.to_str()?;
            Some((name.strip_prefix(NETWORK_FILE_PREFIX)?.parse().ok()?, path))
        });
        let shares = list_share_directories(key_directory)?
            .into_iter()
            .filter_map(|path| Some((read_configuration(&path).ok()??.change.network, path)));
        for (network, path) in shares.chain(markers) {
            ensure!(
                network == expected,
                "{} is for network {network}, expected {expected}; give each network's key_file a directory of its own",
                path.display()
            );
        }
        Ok(())
    }

    /// Reserves the key directory for `network`. Call it before storing a secret that names none.
    pub fn reserve_directory(key_directory: &KeyDirectory, network: Digest) -> Result<()> {
        Self::check_network(key_directory, network)?;
        let path = key_directory
            .key_file
            .with_file_name(format!("{NETWORK_FILE_PREFIX}{network}"));
        if path.exists() {
            Ok(())
        } else {
            create_public_file(&path, [])
        }
    }
}
