//! The file that holds an account's signing key.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_keys::create_secret_file;
use morrow_node::read_secret_file;
use morrow_types::{Address, AddressError};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

const KEY_FORMAT_VERSION: u32 = 1;
/// Above the file's length, so that the buffer is never reallocated with the secret in it.
const KEY_FILE_CAPACITY: usize = 512;

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: u32,
    #[zeroize(skip)]
    public_key: PublicKey,
    /// The RFC 8032 seed.
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn create_key_file(path: &Path, key: &SigningKey) -> Result<()> {
    let file = KeyFile {
        format_version: KEY_FORMAT_VERSION,
        public_key: key.public_key(),
        secret_key: key.to_seed(),
    };
    let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_CAPACITY));
    serde_json::to_writer_pretty(&mut *bytes, &file)?;
    bytes.push(b'\n');
    create_secret_file(path, &*bytes)
}

/// Reads a file from [`create_key_file`].
pub fn read_key_file(path: &Path) -> Result<SigningKey> {
    parse_key_file(&read_secret_file(path)?)
        .with_context(|| format!("{} is not a key file from `morrow keygen`", path.display()))
}

/// Parses a flag's public key, also in the form that `morrow keygen` prints.
pub fn parse_public_key(text: &str) -> Result<PublicKey, AddressError> {
    text.parse().map(|Address(key)| key)
}

fn parse_key_file(bytes: &[u8]) -> Result<SigningKey> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // The parser's own message can quote the secret.
    let file: KeyFile = serde_json::from_slice(bytes).map_err(|error| {
        anyhow!(
            "unexpected content at line {}, column {}",
            error.line(),
            error.column()
        )
    })?;
    let version = file.format_version;
    ensure!(
        version == KEY_FORMAT_VERSION,
        "format_version is {version}, expected {KEY_FORMAT_VERSION}"
    );
    let key = SigningKey::from_seed(file.secret_key);
    ensure!(
        key.public_key() == file.public_key,
        "public_key does not match secret_key"
    );
    Ok(key)
}
