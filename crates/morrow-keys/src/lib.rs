//! A member's secrets on disk: shares, cards, their sealing and erasure, and durable creation of files.

mod cards;
mod erasure;
mod files;
mod group_keys;
mod identity;
mod key_directory;
mod offline_change;
mod ownership;
mod sealing;
mod shares;
mod validator_keys;

pub use cards::{CardFile, CardRole, CardSecret, list_card_files};
pub use erasure::{
    check_write_access, erase_retired_secrets, erase_temporary_files, finish_erasures,
};
pub use files::{
    check_owner, create_file_atomically, create_large_file, create_public_file, create_secret_file,
    sync_path,
};
pub use group_keys::{load_group_keys, save_group_keys};
pub use identity::StoredIdentity;
use key_directory::list_directory;
pub use key_directory::{KeyDirectory, list_share_files, process_all, sync_key_files};
pub use offline_change::OfflineChange;
pub use sealing::{AccessDenied, SealingConfig, create_sealed_file, read_sealed_file};
pub use shares::{MemberKeys, StoredShare, get_share_label, save_epoch_keys};
pub use validator_keys::{GENESIS_SHARE_LABEL, ValidatorKeys, decode_secret};
