//! The file that holds an account's signing key, and its links to earlier and later keys.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_keys::create_secret_file;
use morrow_node::read_secret_file;
use morrow_types::{Address, AddressError, Network, TransferId};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u32,
    #[zeroize(skip)]
    public_key: PublicKey,
    /// The RFC 8032 seed.
    #[serde(with = "hex")]
    secret_key: [u8; 32],
    #[zeroize(skip)]
    #[serde(default, skip_serializing_if = "Rotation::is_empty")]
    rotation: Rotation,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    pub predecessors: Vec<PredecessorLink>,
    pub successor: Option<SuccessorLink>,
}

/// A relative path starts at the directory of the successor's key file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PredecessorLink {
    pub public_key: PublicKey,
    pub cutover_ms: u64,
    pub key_file: PathBuf,
    pub state_file: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SuccessorLink {
    pub public_key: PublicKey,
    pub cutover_ms: u64,
}

impl Rotation {
    /// Lets exactly one key of a rotation sign a user's own `id`, so that a retry cannot pay under both.
    ///
    /// The old key may have signed any id that is valid before the cutover while its key file still
    /// lacked that time. No state file records such an id, so the successor must not sign it.
    pub fn check_id(&self, network: &Network, id: TransferId) -> Result<()> {
        let first_ms = *network.get_id_range(id.get_created_ms()).start();
        if let Some(link) = self.successor.filter(|link| first_ms >= link.cutover_ms) {
            bail!(
                "id {id} becomes valid after the key has been replaced, so only its successor {} signs it",
                link.public_key
            );
        }
        if let Some(link) = self
            .predecessors
            .iter()
            .find(|link| first_ms < link.cutover_ms)
        {
            bail!(
                "id {id} is valid before the cutover, so only the predecessor {} signs it",
                link.public_key
            );
        }
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.predecessors.is_empty() && self.successor.is_none()
    }

    /// Releases up to 0.4.0 refuse version 2, and so cannot pay past a cutover.
    fn get_format_version(&self) -> u32 {
        if self.is_empty() { 1 } else { 2 }
    }
}

/// The contents of the key file at `path`.
pub struct AccountKey {
    pub path: PathBuf,
    pub signing_key: SigningKey,
    pub rotation: Rotation,
}

impl AccountKey {
    pub fn new(path: PathBuf, signing_key: SigningKey) -> Self {
        Self {
            path,
            signing_key,
            rotation: Rotation::default(),
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let (signing_key, rotation) =
            parse_key_file(&read_secret_file(path)?).with_context(|| {
                format!("{} is not a key file from `morrow keygen`", path.display())
            })?;
        Ok(Self {
            path: path.into(),
            signing_key,
            rotation,
        })
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.signing_key.public_key()
    }

    /// Creates a file that only its owner can read. Fails if it exists.
    pub fn create_file(&self) -> Result<()> {
        create_secret_file(&self.path, &*self.encode_file()?)
    }

    /// Atomically replaces the file, or the one that it links to, and keeps its owner.
    pub fn replace_file(&self) -> Result<()> {
        let replace = || {
            let path = self.path.canonicalize()?;
            let (metadata, directory) = (path.metadata()?, path.with_file_name(""));
            let mut file = tempfile::Builder::new()
                .permissions(metadata.permissions())
                .tempfile_in(&directory)?;
            fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
            file.write_all(&self.encode_file()?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            anyhow::Ok(File::open(directory)?.sync_all()?)
        };
        replace().with_context(|| format!("cannot update {}", self.path.display()))
    }

    fn encode_file(&self) -> Result<Zeroizing<Vec<u8>>> {
        let mut file = KeyFile {
            format_version: self.rotation.get_format_version(),
            public_key: self.get_public_key(),
            secret_key: [0; 32],
            rotation: self.rotation.clone(),
        };
        // The buffer must never be reallocated with the secret in it.
        let length = serde_json::to_vec_pretty(&file)?.len() + 1;
        let mut bytes = Zeroizing::new(Vec::with_capacity(length));
        file.secret_key = self.signing_key.to_seed();
        serde_json::to_writer_pretty(&mut *bytes, &file)?;
        bytes.push(b'\n');
        Ok(bytes)
    }
}

/// Reads a key that signs something other than payments.
pub fn read_key_file(path: &Path) -> Result<SigningKey> {
    Ok(AccountKey::read_file(path)?.signing_key)
}

/// Parses a flag's public key, also in the form that `morrow keygen` prints.
pub fn parse_public_key(text: &str) -> Result<PublicKey, AddressError> {
    text.parse().map(|Address(key)| key)
}

fn parse_key_file(bytes: &[u8]) -> Result<(SigningKey, Rotation)> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // The parser's own message can quote the secret.
    let file: KeyFile = serde_json::from_slice(bytes).map_err(|error| {
        anyhow!(
            "unexpected content at line {}, column {}",
            error.line(),
            error.column()
        )
    })?;
    let (version, expected) = (file.format_version, file.rotation.get_format_version());
    ensure!(
        version == expected,
        "format_version is {version}, expected {expected}"
    );
    let key = SigningKey::from_seed(file.secret_key);
    ensure!(
        key.public_key() == file.public_key,
        "public_key does not match secret_key"
    );
    Ok((key, file.rotation.clone()))
}
