//! A block's transfers as a pure function of its batches and of the duplicate window.

mod builder;
mod window;

pub(crate) use self::builder::Placement;
pub use self::builder::{BodyInput, BodyOutput};
pub(crate) use self::window::DuplicateWindow;
