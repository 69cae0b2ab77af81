//! Wakes the thread of a mesh when another thread has queued work for it.

use std::io;
use std::sync::Condvar;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crate::lock::{Mutex, POISONED};

pub struct Wakeup {
    waker: mio::Waker,
    /// Set from the first notification until the thread has polled, to save system calls.
    is_notified: AtomicBool,
    /// Whether the next or current pause must end.
    is_urgent: Mutex<bool>,
    urgent_condition: Condvar,
}

impl Wakeup {
    pub fn new(registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        Ok(Self {
            waker: mio::Waker::new(registry, token)?,
            is_notified: AtomicBool::new(false),
            is_urgent: Mutex::new(false),
            urgent_condition: Condvar::new(),
        })
    }

    /// Ends a poll, but not the short pause that batches input.
    pub fn notify(&self) {
        if !self.is_notified.swap(true, Ordering::AcqRel) {
            let result = self.waker.wake();
            result.expect("an open eventfd accepts a write");
        }
    }

    /// Ends a poll or a pause.
    pub fn notify_urgently(&self) {
        *self.is_urgent.lock() = true;
        self.notify();
        self.urgent_condition.notify_one();
    }

    /// Sleeps until `deadline` or an urgent notification.
    pub(super) fn pause_until(&self, deadline: Instant) {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let is_urgent = self.is_urgent.lock();
        let result = (self.urgent_condition).wait_timeout_while(is_urgent, timeout, |it| !*it);
        drop(result.expect(POISONED));
    }

    /// Called after a poll and before the thread reads its queues.
    pub(super) fn reset(&self) {
        *self.is_urgent.lock() = false;
        self.is_notified.swap(false, Ordering::AcqRel);
    }
}
