//! The file that holds one validator's secret keys.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use morrow_crypto::{SecretShare, SigningKey};
use morrow_dkg::MemberSecret;
use morrow_types::{Genesis, ValidatorIndex};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::sealing::{SealingConfig, create_sealed_file, read_sealed_file};

/// The sealing label of the share of epoch 0.
pub const GENESIS_SHARE_LABEL: &str = "share-0";
/// The format of a key file without a ceremony secret, which every release can read.
const BASE_FORMAT_VERSION: u32 = 1;
const CEREMONY_SECRET_FORMAT_VERSION: u32 = 2;
const SECRET_BYTES: usize = 32;

/// One validator's secrets.
#[derive(Clone)]
pub struct ValidatorKeys {
    /// Authenticates connections and votes.
    pub identity: SigningKey,
    /// The share of the threshold key.
    pub share: SecretShare,
    /// With it, a founder answers the complaint of a late founder. Together with the ceremony's
    /// public files it yields `share`, so it is sealed, moved and erased in the same file.
    pub ceremony_secret: Option<MemberSecret>,
}

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u32,
    identity_seed: String,
    threshold_share: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ceremony_secret: Option<String>,
}

impl ValidatorKeys {
    /// Returns keys without a ceremony secret.
    pub fn new(identity: SigningKey, share: SecretShare) -> Self {
        Self {
            identity,
            share,
            ceremony_secret: None,
        }
    }

    /// Creates the key file with mode 0600, sealed under `label`. Fails if `path` exists.
    pub fn save(&self, path: &Path, sealing: Option<&SealingConfig>, label: &str) -> Result<()> {
        let file = KeyFile {
            format_version: match self.ceremony_secret {
                Some(_) => CEREMONY_SECRET_FORMAT_VERSION,
                None => BASE_FORMAT_VERSION,
            },
            identity_seed: hex::encode(&Zeroizing::new(self.identity.to_seed())[..]),
            threshold_share: hex::encode(&Zeroizing::new(self.share.to_bytes())[..]),
            ceremony_secret: (self.ceremony_secret.as_ref())
                .map(|secret| hex::encode(secret.as_bytes())),
        };
        // The capacity prevents a reallocation, which would leave a copy of the secrets.
        let mut text = Zeroizing::new(Vec::with_capacity(512));
        serde_json::to_writer_pretty(&mut *text, &file)?;
        text.push(b'\n');
        create_sealed_file(path, sealing, label, &text)
    }

    /// Reads the key file at `path`.
    pub fn load(path: &Path, sealing: Option<&SealingConfig>) -> Result<Self> {
        Self::parse(&read_sealed_file(path, sealing)?)
            .with_context(|| format!("invalid key file {}", path.display()))
    }

    /// Returns the index of this identity in `genesis`.
    pub fn find_index(&self, genesis: &Genesis) -> Result<ValidatorIndex> {
        let identity = self.identity.public_key();
        let mut members = genesis.validators.iter();
        let index = members.position(|member| member.identity == identity);
        let index = index.with_context(|| {
            format!("identity {identity} is not in genesis: the key file is for another network")
        })?;
        Ok(ValidatorIndex(index as u16))
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        // The parser's own message can quote a secret value.
        let file: KeyFile = serde_json::from_slice(bytes).map_err(|error| {
            anyhow!(
                "expected JSON with format_version, identity_seed and threshold_share (line {})",
                error.line()
            )
        })?;
        ensure!(
            (BASE_FORMAT_VERSION..=CEREMONY_SECRET_FORMAT_VERSION).contains(&file.format_version),
            "format_version is {}, expected {BASE_FORMAT_VERSION} or {CEREMONY_SECRET_FORMAT_VERSION}",
            file.format_version
        );
        let seed = decode_secret("identity_seed", &file.identity_seed)?;
        let share = decode_secret("threshold_share", &file.threshold_share)?;
        Ok(Self {
            identity: SigningKey::from_seed(*seed),
            share: SecretShare::from_bytes(*share),
            ceremony_secret: (file.ceremony_secret.as_deref())
                .map(|text| decode_secret("ceremony_secret", text).map(MemberSecret::from_bytes))
                .transpose()?,
        })
    }
}

/// Decodes the hexadecimal secret `text`. An error names the field `name`, and never quotes `text`.
pub fn decode_secret(name: &str, text: &str) -> Result<Zeroizing<[u8; SECRET_BYTES]>> {
    let mut secret = Zeroizing::new([0; SECRET_BYTES]);
    hex::decode_to_slice(text, &mut *secret)
        .map_err(|_| anyhow!("{name} is not {} hexadecimal digits", 2 * SECRET_BYTES))?;
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn key_file_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("validator.key");
        let keys = ValidatorKeys::new(
            SigningKey::from_seed([1; 32]),
            SecretShare::from_bytes([2; 32]),
        );
        keys.save(&path, None, GENESIS_SHARE_LABEL).unwrap();
        assert!(keys.save(&path, None, GENESIS_SHARE_LABEL).is_err());
        let loaded = ValidatorKeys::load(&path, None).unwrap();
        assert_eq!(loaded.identity.to_seed(), [1; 32]);
        assert_eq!(loaded.share.to_bytes(), [2; 32]);

        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        let error = ValidatorKeys::load(&path, None).err().unwrap();
        assert!(error.to_string().contains("chmod 600"));
    }

    #[test]
    fn parse_error_does_not_quote_the_file() {
        let error = ValidatorKeys::parse(br#"{"format_version": "c0ffee"}"#);
        assert!(!format!("{:#}", error.err().unwrap()).contains("c0ffee"));
    }
}
