//! Ceremonies in one process, with members that cheat and a channel that hides messages.

mod agreement;
mod changes;
mod complaints;
mod dealings;
mod fixture;
mod formats;
mod key_binding;
pub mod random;
mod scale;
mod verifiable_encryption;
mod version_1;
