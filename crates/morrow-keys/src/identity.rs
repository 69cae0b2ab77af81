//! The identity key of a member that lacks its current share.
//!
//! A key file holds an identity key together with a share. When a skipped member's only share
//! retires, the identity key must outlive it: the validator connects with it, and it may be the
//! member's admin key.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::MemberId;
use zeroize::Zeroizing;

use crate::{KeyDirectory, create_sealed_file, decode_secret, read_sealed_file};

const FILE_NAME: &str = "retained-identity.key";
const SEALING_LABEL: &str = "identity";
/// The file is one line: this prefix, the member id, a colon and the hexadecimal seed.
const FORMAT_PREFIX: &str = "morrow-identity-1:";

/// The contents of `retained-identity.key`.
pub struct StoredIdentity {
    pub(crate) member: MemberId,
    pub(crate) key: SigningKey,
}

impl StoredIdentity {
    /// Returns the path and the sealing label of the file.
    pub fn describe_file(key_directory: &KeyDirectory) -> (PathBuf, &'static str) {
        (
            key_directory.key_file.with_file_name(FILE_NAME),
            SEALING_LABEL,
        )
    }

    /// Returns the public key of the stored identity.
    pub fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    /// Reads the file, if it exists.
    pub fn load(key_directory: &KeyDirectory) -> Result<Option<Self>> {
        let (path, _) = Self::describe_file(key_directory);
        if !path.exists() {
            return Ok(None);
        }
        let bytes = read_sealed_file(&path, key_directory.sealing.as_ref())?;
        let parse = || {
            let fields = str::from_utf8(&bytes)
                .ok()?
                .trim()
                .strip_prefix(FORMAT_PREFIX)?;
            let (member, seed) = fields.split_once(':')?;
            Some(Self {
                member: MemberId(member.parse().ok()?),
                key: SigningKey::from_seed(*decode_secret("the seed", seed).ok()?),
            })
        };
        (parse().map(Some))
            .with_context(|| format!("{} is not {FORMAT_PREFIX}ID:SEED", path.display()))
    }

    /// Creates the file, or replaces it atomically.
    pub(crate) fn save(&self, key_directory: &KeyDirectory) -> Result<()> {
        let (path, label) = Self::describe_file(key_directory);
        let seed = Zeroizing::new(hex::encode(&Zeroizing::new(self.key.to_seed())[..]));
        let text =
            Zeroizing::new([FORMAT_PREFIX, &self.member.to_string(), ":", &seed, "\n"].concat());
        let staged = path.with_file_name(format!(".tmp{:x}", rand::random::<u64>()));
        create_sealed_file(
            &staged,
            key_directory.sealing.as_ref(),
            label,
            text.as_bytes(),
        )?;
        fs::rename(&staged, &path).with_context(|| format!("cannot replace {}", path.display()))?;
        Ok(File::open(key_directory.get_path()?)?.sync_all()?)
    }
}
