//! Reads the text files that people edit and exchange, genesis above all.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use morrow_crypto::{GroupVerifier, KeyError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{Genesis, GenesisError, LogVerifier, TrustError};

/// The limit on a file that is read whole. A genesis of 300 validators has about 120 KiB.
pub const MAX_TEXT_FILE_BYTES: u64 = 16 * 1024 * 1024;

/// A file that cannot be used. The source names the cause.
#[derive(Debug, thiserror::Error)]
#[error("cannot load {}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// Why it was refused.
    #[source]
    pub cause: FileErrorCause,
}

/// Why a file was refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum FileErrorCause {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file is larger than the limit of {MAX_TEXT_FILE_BYTES} bytes")]
    TooLarge,
    #[error("the file is not UTF-8 text")]
    NotUtf8,
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Trust(#[from] TrustError),
}

/// Reads UTF-8 text without its byte order mark. Line ends are left to the parser.
pub fn read_text_file(path: &Path) -> Result<String, FileError> {
    add_path(path, read_text(path))
}

/// Reads concatenated PEM files, and starts a line with each section, because parsers skip any
/// other. A boundary that follows other text, such as a comment sign, stays disabled.
pub fn read_pem_text(path: &Path) -> Result<String, FileError> {
    const BOUNDARY: &str = "-----BEGIN ";
    let text = read_text_file(path)?;
    let parts = text.split(BOUNDARY).map(|part| {
        let part = part.trim_end_matches([' ', '\t', '\u{feff}']);
        let last_line = part.rsplit('\n').next().unwrap_or_default();
        let follows_section = last_line.starts_with("-----END ") && last_line.ends_with("-----");
        [part, if follows_section { "\n" } else { "" }].concat()
    });
    Ok(Vec::from_iter(parts).join(BOUNDARY))
}

/// Like `serde_json::from_str`, but each array and object must be one in the result's own JSON too.
/// A derived `Deserialize` also takes an array for a struct, and an object for a unit variant.
pub fn parse_strict_json<T: Serialize + DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let value = serde_json::from_str(text)?;
    check_json_types(
        "$",
        &serde_json::from_str(text)?,
        &serde_json::to_value(&value)?,
    )?;
    Ok(value)
}

fn check_json_types(path: &str, actual: &Value, expected: &Value) -> serde_json::Result<()> {
    match (actual, expected) {
        (Value::Object(fields), Value::Object(_)) => {
            (fields.iter()).try_for_each(|(name, field)| {
                check_json_types(&format!("{path}.{name}"), field, &expected[name])
            })
        }
        (Value::Array(items), Value::Array(_)) => {
            (items.iter().enumerate()).try_for_each(|(index, item)| {
                check_json_types(&format!("{path}[{index}]"), item, &expected[index])
            })
        }
        (Value::Object(_) | Value::Array(_), _) => Err(serde::de::Error::custom(format!(
            "{path} has the wrong JSON type"
        ))),
        _ => Ok(()),
    }
}

impl Genesis {
    /// Reads and validates a genesis file. Also returns the verifier of its certificates.
    pub fn load(path: &Path) -> Result<(Self, LogVerifier), FileError> {
        add_path(path, read_text(path).and_then(|text| Self::parse(&text)))
    }

    /// Parses and validates the text of a genesis file.
    pub fn parse(text: &str) -> Result<(Self, LogVerifier), FileErrorCause> {
        let genesis: Self = parse_strict_json(text)?;
        genesis.validate(&GroupVerifier::new(&genesis.threshold.get_group_key())?)?;
        let verifier = genesis.create_verifier()?;
        Ok((genesis, verifier))
    }

    /// Returns the verifier of the keys and generations that this genesis lists.
    pub fn create_verifier(&self) -> Result<LogVerifier, TrustError> {
        let mut verifier = LogVerifier::new(self.to_trust_table()?)?;
        verifier.generation = self.get_latest_generation().cloned().map(Into::into);
        Ok(verifier)
    }

    /// Returns the text of the genesis file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a genesis has only string keys") + "\n"
    }
}

fn read_text(path: &Path) -> Result<String, FileErrorCause> {
    let mut bytes = Vec::new();
    let mut file = std::fs::File::open(path)?.take(MAX_TEXT_FILE_BYTES + 1);
    if file.read_to_end(&mut bytes)? as u64 > MAX_TEXT_FILE_BYTES {
        return Err(FileErrorCause::TooLarge);
    }
    let mut text = String::from_utf8(bytes).map_err(|_| FileErrorCause::NotUtf8)?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

fn add_path<T>(path: &Path, result: Result<T, FileErrorCause>) -> Result<T, FileError> {
    result.map_err(|cause| FileError {
        path: path.to_owned(),
        cause,
    })
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;

    use super::*;
    use crate::Parameters;

    fn load_bytes(bytes: &[u8]) -> Result<Genesis, FileErrorCause> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let result = Genesis::load(file.path());
        result.map(|(genesis, _)| genesis).map_err(|e| e.cause)
    }

    #[test]
    fn load_accepts_byte_order_mark_and_crlf() {
        let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let text = format!("\u{feff}{}\r\n", genesis.to_json().replace('\n', "\r\n"));
        assert_eq!(load_bytes(text.as_bytes()).unwrap(), genesis);
    }

    #[test]
    fn pem_boundary_after_a_comment_stays_disabled() {
        let (file, text) = (
            tempfile::NamedTempFile::new().unwrap(),
            "#----------BEGIN CERTIFICATE-----",
        );
        std::fs::write(&file, text).unwrap();
        assert_eq!(read_pem_text(file.path()).unwrap(), text);
    }

    #[test]
    fn load_refuses_unsafe_quorum_and_utf16() {
        let (genesis, _) = Genesis::deal::<Bls>(6, 3, Parameters::default(), [1; 32]);
        let result = load_bytes(genesis.to_json().as_bytes());
        assert!(matches!(result, Err(FileErrorCause::Genesis(_))));
        let result = load_bytes(b"\xff\xfe{\0}\0");
        assert!(matches!(result, Err(FileErrorCause::NotUtf8)));
    }
}
