//! One module per subcommand.

pub mod address;
pub mod archive;
mod archive_upload;
#[cfg(feature = "simulation")]
pub mod attack;
pub mod bench;
pub mod completions;
pub mod confirm_time;
pub mod demo;
pub mod devnet;
pub mod dkg;
pub mod evidence;
pub mod follow;
pub mod gateway;
pub mod genesis;
pub mod init;
pub mod keygen;
pub mod member;
mod member_export;
pub mod observe;
pub mod receipt;
pub mod reconcile;
pub mod reconfigure;
pub mod recover;
#[cfg(feature = "simulation")]
pub mod sim;
pub mod sink;
pub mod status;
pub mod submit;
pub mod validator;
pub mod verify;
