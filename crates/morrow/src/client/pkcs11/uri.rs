//! The part of RFC 7512 that names one key.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use cryptoki::slot::TokenInfo;
use percent_encoding::percent_decode_str;

const ATTRIBUTES: [&str; 11] = [
    "token",
    "model",
    "manufacturer",
    "serial",
    "object",
    "id",
    "type",
    "module-path",
    "pin-source",
    "pin-value",
    "x-sessions",
];
const DEFAULT_SESSION_COUNT: usize = 16;
const MAX_SESSION_COUNT: usize = 1024;

pub struct KeyUri {
    pub module_path: PathBuf,
    pub pin_path: PathBuf,
    pub token_label: String,
    token_model: Option<Vec<u8>>,
    token_manufacturer: Option<Vec<u8>>,
    token_serial: Option<Vec<u8>>,
    pub object_label: Option<Vec<u8>>,
    pub object_id: Option<Vec<u8>>,
    pub session_count: usize,
}

impl KeyUri {
    /// An attribute that the URI omits matches every token.
    pub fn matches_token(&self, token: &TokenInfo) -> bool {
        let is_match = |expected: &Option<Vec<u8>>, actual: &str| {
            expected.as_ref().is_none_or(|it| it == actual.as_bytes())
        };
        token.label() == self.token_label
            && is_match(&self.token_model, token.model())
            && is_match(&self.token_manufacturer, token.manufacturer_id())
            && is_match(&self.token_serial, token.serial_number())
    }
}

/// No error quotes a value, because the text may have a PIN.
impl FromStr for KeyUri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let pairs = (text.strip_prefix("pkcs11:")).context("the URI must start with pkcs11:")?;
        let mut values = BTreeMap::new();
        for pair in pairs.split([';', '?', '&']) {
            let (name, value) = (pair.split_once('=').filter(|(name, _)| ATTRIBUTES.contains(name)))
                .context("the URI may have only token, model, manufacturer, serial, object, id, type, module-path, pin-source and x-sessions")?;
            let previous = values.insert(name, Vec::from_iter(percent_decode_str(value)));
            ensure!(previous.is_none(), "the URI has {name} twice");
        }
        ensure!(
            !values.contains_key("pin-value"),
            "the key file must not hold the PIN; name its file with pin-source instead of pin-value"
        );
        ensure!(
            values.contains_key("object") || values.contains_key("id"),
            "the URI needs object or id"
        );
        let get_text = |name| {
            let bytes = values
                .get(name)
                .with_context(|| format!("the URI needs {name}"))?;
            str::from_utf8(bytes).with_context(|| format!("{name} is not UTF-8"))
        };
        let get_path = |name| {
            let path = PathBuf::from(get_text(name)?.trim_start_matches("file:"));
            ensure!(path.is_absolute(), "{name} must be an absolute path");
            Ok(path)
        };
        let session_count =
            get_text("x-sessions").map_or(Some(DEFAULT_SESSION_COUNT), |it| it.parse().ok());
        Ok(Self {
            module_path: get_path("module-path")?,
            pin_path: get_path("pin-source")?,
            token_label: get_text("token")?.to_owned(),
            token_model: values.get("model").cloned(),
            token_manufacturer: values.get("manufacturer").cloned(),
            token_serial: values.get("serial").cloned(),
            object_label: values.get("object").cloned(),
            object_id: values.get("id").cloned(),
            session_count: (session_count.filter(|it| (1..=MAX_SESSION_COUNT).contains(it)))
                .with_context(|| format!("x-sessions must be from 1 to {MAX_SESSION_COUNT}"))?,
        })
    }
}
