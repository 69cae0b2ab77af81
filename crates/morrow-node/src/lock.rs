//! The mutex for state that threads of different priorities share.
//!
//! `parking_lot` yields while it spins, and hands a contended lock to a thread that is not running.
//! With busy cores, a low-priority thread then blocks the others for seconds. The standard mutex
//! does neither.

use std::sync::MutexGuard;

/// A panic in any thread stops the validator.
pub const POISONED: &str = "no thread panics while it holds a lock";

#[derive(Default)]
pub struct Mutex<T>(std::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect(POISONED)
    }
}
