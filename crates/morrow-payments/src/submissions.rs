//! Lets the repeats of a payment share one submission.
//!
//! A submission stays in the client after its request is cancelled. If a hub's retries during an
//! outage each added one, their number would grow with the square of the outage's length, and
//! answering them all could make the next retries time out too.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use morrow_client::{Client, Outcome};
use morrow_types::Transfer;

use crate::account::{SignaturePrefix, get_signature_prefix};
use crate::backlog::Backlog;

type Callback = Box<dyn FnOnce(Outcome) + Send>;
type Repeats = HashMap<SignaturePrefix, Vec<Callback>>;

/// The transfers that a client is sending, each with the callbacks of its repeats.
#[derive(Clone, Default)]
pub struct Submissions {
    repeats: Arc<Mutex<Repeats>>,
    /// The orders that have not reached the client yet.
    pub backlog: Arc<Backlog>,
}

/// Ends a submission when it is dropped, which also happens if it is cancelled before it starts.
struct Registration {
    submissions: Submissions,
    prefix: SignaturePrefix,
    is_removed: bool,
}

impl Submissions {
    /// Like [`Client::start_submission`]. For a repeat, `callback` is dropped without a call if the
    /// shared submission ends with no result, because the repeat has time left to send it again.
    pub async fn start_or_join(
        &self,
        client: &Client,
        transfer: Transfer,
        callback: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let prefix = get_signature_prefix(transfer.to_ref());
        match self.lock_repeats().entry(prefix) {
            Entry::Occupied(entry) => return entry.into_mut().push(Box::new(callback)),
            Entry::Vacant(entry) => entry.insert(Vec::new()),
        };
        let mut registration = Registration {
            submissions: self.clone(),
            prefix,
            is_removed: false,
        };
        let share_outcome = move |outcome: Outcome| {
            let repeats = registration.take_repeats();
            if !matches!(outcome, Outcome::Unknown(_)) {
                repeats.into_iter().for_each(|it| it(outcome.clone()));
            }
            callback(outcome);
        };
        client.start_submission(transfer, None, share_outcome).await;
    }

    fn lock_repeats(&self) -> MutexGuard<'_, Repeats> {
        self.repeats.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Registration {
    fn take_repeats(&mut self) -> Vec<Callback> {
        self.is_removed = true;
        (self.submissions.lock_repeats().remove(&self.prefix)).unwrap_or_default()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if !self.is_removed {
            self.take_repeats();
        }
    }
}
