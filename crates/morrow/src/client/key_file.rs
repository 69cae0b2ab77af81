//! The file that holds an account's signing key, and its links to earlier and later keys.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use morrow_crypto::{PublicKey, Signature, SigningKey};
use morrow_keys::create_secret_file;
use morrow_node::read_secret_file;
use morrow_payments::{ExternalSigner, PaymentKey, ReadOnlySigner, create_tag_signature};
use morrow_types::{Address, AddressError, Network, TransferId};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::pkcs11::{TOKEN_TIMEOUT, TokenSigner};

const MAX_SEED_FIELD_BYTES: usize = 128;

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u32,
    #[zeroize(skip)]
    public_key: PublicKey,
    /// Exactly one of these three is set.
    #[serde(skip_serializing_if = "Option::is_none")]
    secret_key: Option<Seed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    master_key: Option<Seed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pkcs11_uri: Option<String>,
    #[zeroize(skip)]
    #[serde(default, skip_serializing_if = "Rotation::is_empty")]
    rotation: Rotation,
}

/// That of RFC 8032.
#[derive(Serialize, Deserialize, Zeroize)]
struct Seed(#[serde(with = "hex")] [u8; 32]);

impl KeyFile {
    /// Releases up to 0.4.0 refuse version 2, and so cannot pay past a cutover.
    fn get_required_version(&self) -> u32 {
        if !self.rotation.tag_signatures.is_empty() {
            3
        } else if self.rotation.is_empty() && self.secret_key.is_some() {
            1
        } else {
            2
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rotation {
    pub predecessors: Vec<PredecessorLink>,
    pub successor: Option<SuccessorLink>,
    /// One for each direct or indirect predecessor in a token, which is then not needed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tag_signatures: Vec<TagSignature>,
}

/// The result of [`create_tag_signature`].
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TagSignature {
    public_key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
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
}

pub enum Secret {
    Local(SigningKey),
    Master(SigningKey),
    Token { uri: String, public_key: PublicKey },
}

impl Secret {
    pub fn from_token(uri: &str) -> Result<Self> {
        Ok(Self::Token {
            public_key: TokenSigner::open(uri, TOKEN_TIMEOUT)?.get_public_key(),
            uri: uri.to_owned(),
        })
    }
}

/// The contents of the key file at `path`.
pub struct AccountKey {
    pub path: PathBuf,
    pub secret: Secret,
    pub rotation: Rotation,
    /// Limits each call to the key's token, or to that of a predecessor.
    pub token_timeout: Duration,
}

impl AccountKey {
    pub fn new(path: PathBuf, secret: Secret) -> Self {
        Self {
            path,
            secret,
            rotation: Rotation::default(),
            token_timeout: TOKEN_TIMEOUT,
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let (secret, rotation) = parse_key_file(&read_secret_file(path)?).with_context(|| {
            format!("{} is not a key file from `morrow keygen`", path.display())
        })?;
        Ok(Self {
            rotation,
            ..Self::new(path.into(), secret)
        })
    }

    pub fn get_public_key(&self) -> PublicKey {
        match &self.secret {
            Secret::Local(key) | Secret::Master(key) => key.public_key(),
            Secret::Token { public_key, .. } => *public_key,
        }
    }

    pub fn is_master(&self) -> bool {
        matches!(self.secret, Secret::Master(_))
    }

    /// Logs in to the key's token, if any.
    pub fn open_payment_key(&self) -> Result<PaymentKey> {
        Ok(match &self.secret {
            Secret::Local(key) => PaymentKey::Local(key.clone()),
            Secret::Master(key) => PaymentKey::Master(key.clone()),
            Secret::Token { uri, public_key } => {
                let signer = TokenSigner::open(uri, self.token_timeout)
                    .with_context(|| format!("cannot use the token of {}", self.path.display()))?;
                ensure!(
                    signer.get_public_key() == *public_key,
                    "the token has the key {}, expected {public_key}",
                    signer.get_public_key()
                );
                PaymentKey::External(Arc::new(signer))
            }
        })
    }

    /// Returns a key that opens the state file, and never calls a token. It needs the key's token only
    /// if `tag_signatures` lacks the key, and then verifies the token's signature and adds it.
    pub fn open_read_only_key(&self, tag_signatures: &mut Vec<TagSignature>) -> Result<PaymentKey> {
        let public_key = self.get_public_key();
        let signature = match tag_signatures.iter().find(|it| it.public_key == public_key) {
            Some(stored) => stored.signature,
            None => match self.open_payment_key()? {
                PaymentKey::External(signer) => {
                    let signature = create_tag_signature(&*signer)?.0;
                    tag_signatures.push(TagSignature {
                        public_key,
                        signature,
                    });
                    signature
                }
                key => return Ok(key),
            },
        };
        Ok(PaymentKey::External(Arc::new(ReadOnlySigner {
            public_key,
            tag_signature: Signature(signature),
        })))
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
            format_version: 0,
            public_key: self.get_public_key(),
            secret_key: None,
            master_key: None,
            pkcs11_uri: None,
            rotation: self.rotation.clone(),
        };
        // The buffer must never be reallocated with the secret in it.
        let length = serde_json::to_vec_pretty(&file)?.len() + MAX_SEED_FIELD_BYTES;
        let mut bytes = Zeroizing::new(Vec::with_capacity(length));
        match &self.secret {
            Secret::Local(key) => file.secret_key = Some(Seed(key.to_seed())),
            Secret::Master(key) => file.master_key = Some(Seed(key.to_seed())),
            Secret::Token { uri, .. } => file.pkcs11_uri = Some(uri.clone()),
        }
        file.format_version = file.get_required_version();
        serde_json::to_writer_pretty(&mut *bytes, &file)?;
        bytes.push(b'\n');
        Ok(bytes)
    }
}

/// Reads a key that signs something other than payments.
pub fn read_key_file(path: &Path) -> Result<SigningKey> {
    match AccountKey::read_file(path)?.secret {
        Secret::Local(key) => Ok(key),
        _ => bail!("{} is a key only for payments", path.display()),
    }
}

/// Parses a flag's public key, also in the form that `morrow keygen` prints.
pub fn parse_public_key(text: &str) -> Result<PublicKey, AddressError> {
    text.parse().map(|Address(key)| key)
}

fn parse_key_file(bytes: &[u8]) -> Result<(Secret, Rotation)> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // The parser's own message can quote the secret.
    let file: KeyFile = serde_json::from_slice(bytes).map_err(|error| {
        anyhow!(
            "unexpected content at line {}, column {}",
            error.line(),
            error.column()
        )
    })?;
    let (version, expected) = (file.format_version, file.get_required_version());
    ensure!(
        version == expected,
        "format_version is {version}, expected {expected}"
    );
    let check_seed = |seed: &Seed| {
        Some(SigningKey::from_seed(seed.0)).filter(|it| it.public_key() == file.public_key)
    };
    let secret = match (&file.secret_key, &file.master_key, &file.pkcs11_uri) {
        (Some(seed), None, None) => {
            Secret::Local(check_seed(seed).context("public_key does not match secret_key")?)
        }
        (None, Some(seed), None) => {
            Secret::Master(check_seed(seed).context("public_key does not match master_key")?)
        }
        (None, None, Some(uri)) => Secret::Token {
            uri: uri.clone(),
            public_key: file.public_key,
        },
        _ => bail!("expected exactly one of secret_key, master_key and pkcs11_uri"),
    };
    Ok((secret, file.rotation.clone()))
}
