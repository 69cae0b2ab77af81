//! The model curve, the weakenings and the forger. None belongs in a production build.

mod forger;
mod model;
mod weakening;

pub use forger::Forger;
pub use model::Model;
pub use weakening::Weakening;
