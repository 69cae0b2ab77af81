//! One module per subcommand.

pub mod bench;
pub mod completions;
pub mod follow;
pub mod receipt;
pub mod status;
pub mod verify;
#[cfg(feature = "simulation")]
pub mod sim;
