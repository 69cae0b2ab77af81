//! Where an archive is, and who signs it.

use std::fmt;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use morrow_crypto::{Digest, PublicKey, SigningKey, hash_parts};
use morrow_keys::{SealingConfig, create_sealed_file, read_sealed_file};
use morrow_types::encode;
use serde::{Deserialize, Serialize};
use url::Url;
use zeroize::Zeroizing;

/// The `[archive]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A prefix to which only one node writes.
    pub url: ArchiveUrl,
    /// The key that signs the catalog. A validator's default is `archive.key` in its key directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_file: Option<PathBuf>,
    /// Instead of uploading, read the archive that this key signs, and trust its proofs of absence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signer: Option<PublicKey>,
    /// Lower blocks are not uploaded, served or repaired. The default is 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_height: Option<NonZeroU64>,
}

impl ArchiveConfig {
    /// Names the wrapping key of `key_file`.
    pub const SEALING_LABEL: &str = "archive";

    /// Returns the default settings for `url`.
    pub fn new(url: ArchiveUrl) -> Self {
        Self {
            url,
            key_file: None,
            signer: None,
            first_height: None,
        }
    }

    pub(super) fn needs_new_key(&self) -> Result<bool> {
        let path = self.key_file.as_ref().filter(|_| self.signer.is_none());
        Ok(!path.map_or(Ok(true), |it| it.try_exists())?)
    }

    pub(super) fn load_key(
        &self,
        sealing: Option<&SealingConfig>,
    ) -> Result<(PublicKey, Option<SigningKey>)> {
        if let Some(signer) = self.signer {
            return Ok((signer, None));
        }
        let path = self
            .key_file
            .as_ref()
            .context("the archive needs a key file or a signer")?;
        if self.needs_new_key()? {
            let text = Zeroizing::new(hex::encode(rand::random::<[u8; 32]>()) + "\n");
            create_sealed_file(path, sealing, Self::SEALING_LABEL, text.as_bytes())?;
        }
        let seed = <[u8; 32]>::from_hex(read_sealed_file(path, sealing)?.trim_ascii()).ok();
        let seed = seed.with_context(|| {
            format!(
                "{} is not an archive key, expected 64 hex digits",
                path.display()
            )
        })?;
        let key = SigningKey::from_seed(seed);
        Ok((key.public_key(), Some(key)))
    }
}

/// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ArchiveUrl(pub(super) Url);

impl ArchiveUrl {
    /// Returns the URL of the child `name`.
    pub fn join(&self, name: &str) -> Self {
        let mut url = self.0.clone();
        url.set_path(&format!("{}/{name}", self.0.path().trim_end_matches('/')));
        Self(url)
    }

    /// Returns the directory of a `file` URL.
    pub fn to_directory(&self) -> Option<PathBuf> {
        self.0
            .to_file_path()
            .ok()
            .filter(|_| self.0.scheme() == "file")
    }

    /// A directory's parent stands for its bucket. A bucket's endpoint is left out, because it has
    /// many spellings, and one bucket must never count twice.
    pub(super) fn compute_store_id(&self) -> Digest {
        let location = match self.to_directory() {
            Some(directory) => (None, directory.parent().map(|it| it.display().to_string())),
            None => (self.0.host_str(), None),
        };
        hash_parts(&[&encode(&("morrow/v1/object-store", location))])
    }
}

impl FromStr for ArchiveUrl {
    type Err = anyhow::Error;

    /// The error omits `text`, which may have a password.
    fn from_str(text: &str) -> Result<Self> {
        const EXPECTED: &str =
            "expected s3://BUCKET/PREFIX or file:///DIRECTORY, without credentials, port or query";
        let url = Url::parse(text).context(EXPECTED)?;
        let has_extras = !url.username().is_empty()
            || url.password().is_some()
            || url.port().is_some()
            || url.query().or(url.fragment()).is_some();
        let is_known = (url.scheme() == "s3" && url.has_host()) || text.starts_with("file:///");
        ensure!(is_known && !has_extras, EXPECTED);
        Ok(Self(url))
    }
}

impl TryFrom<String> for ArchiveUrl {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for ArchiveUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The id is that of release 0.5.0 without `AWS_ENDPOINT_URL`, so mixed releases agree on it.
    #[test]
    fn store_id_of_a_bucket_depends_only_on_its_name() {
        // A process cannot safely change its own environment, so the test repeats itself in a child.
        if std::env::var_os("AWS_ENDPOINT_URL").is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command
                .arg("store_id_of_a_bucket")
                .env("AWS_ENDPOINT_URL", "http://127.0.0.1:9/");
            assert!(command.status().unwrap().success());
        }
        let compute_id = |url: &str| url.parse::<ArchiveUrl>().unwrap().compute_store_id();
        let location = (Some("history"), None::<String>);
        let expected = hash_parts(&[&encode(&("morrow/v1/object-store", location))]);
        assert_eq!(compute_id("s3://history/a"), expected);
        assert_eq!(compute_id("s3://history/b/"), expected);
        assert_ne!(compute_id("s3://other/a"), expected);
    }
}
