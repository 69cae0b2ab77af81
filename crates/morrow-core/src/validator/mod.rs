//! The honest validator: it routes each input to a component, then lets all of them advance.

mod epoch;
mod health;
mod inputs;
mod messages;
mod report;
mod state;

pub use self::state::{Config, Validator};
