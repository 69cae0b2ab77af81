//! A member's secrets on disk: the key file, sealing, and durable creation of files.

mod files;
mod sealing;
mod validator_keys;

pub use files::{create_file_atomically, create_public_file, create_secret_file};
pub use sealing::{SealingConfig, create_sealed_file, read_sealed_file};
pub use validator_keys::{GENESIS_SHARE_LABEL, ValidatorKeys, decode_secret};
