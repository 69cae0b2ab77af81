//! What a validator does by itself in a change: its card, the key ceremony, the backup, its
//! readiness and the package. It deals only for a change that a quorum and its own admin approved.

mod attempt;
mod backup;
mod card;
mod ceremony;
mod document_copies;
mod package;
mod receive;
mod round_timer;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_node::{ApiConfig, DocumentSet, LocalValidator};
use morrow_types::{Document, Topic, encode};

use self::attempt::Attempt;
pub(super) use self::card::{find_published_card, is_card_reusable};
use self::document_copies::DocumentCopies;
pub use self::receive::receive_share;
use super::DocumentAccess;

const STEP_INTERVAL: Duration = Duration::from_millis(500);
/// A failed step can involve a key service or a backup system.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl DocumentAccess for LocalValidator {
    fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T {
        LocalValidator::read_documents(self, read)
    }

    fn publish_document(&self, document: Document) -> Result<()> {
        LocalValidator::publish_document(self, document)
    }

    fn get_loaded_api_config(&self) -> Option<ApiConfig> {
        Some(self.get_api_config())
    }
}

/// Delays the repetition of a failed task, and logs each of its errors once.
#[derive(Default)]
struct RetryState(Option<(Instant, String)>);

impl RetryState {
    fn run_task(&mut self, description: &str, task: impl FnOnce() -> Result<()>) {
        if self
            .0
            .as_ref()
            .is_some_and(|(time, _)| time.elapsed() < RETRY_INTERVAL)
        {
            return;
        }
        let previous = self.0.take().map(|(_, error)| error);
        if let Err(error) = task() {
            let error = format!("{error:#}");
            if previous.as_ref() != Some(&error) {
                tracing::error!(error, "{description}");
            }
            self.0 = Some((Instant::now(), error));
        }
    }
}

/// Carries out the part of `validator` in every change.
pub fn run_changes(validator: &LocalValidator) -> ! {
    std::thread::scope(|scope| {
        // A hung backup must not delay a change that needs none.
        scope.spawn(|| update_backups(validator));
        advance_changes(validator)
    })
}

fn update_backups(validator: &LocalValidator) {
    let (mut backup, mut retry) = (backup::BackupMonitor::default(), RetryState::default());
    loop {
        std::thread::sleep(STEP_INTERVAL);
        let current = validator.read_documents(|set| set.get_scope().get_current().clone());
        retry.run_task("cannot update the backup of the key directory", || {
            backup.update_backup(validator, &current)
        });
    }
}

fn advance_changes(validator: &LocalValidator) -> ! {
    let mut attempts = BTreeMap::<Digest, (Attempt, RetryState)>::new();
    let (mut card_retry, mut cleanup_retry) = (RetryState::default(), RetryState::default());
    let (mut card_writer, mut cleaned_epoch) = (card::CardWriter::default(), 0);
    let (mut copies, mut copy_retry) = (DocumentCopies::default(), RetryState::default());
    loop {
        std::thread::sleep(STEP_INTERVAL);
        let (scope, approved) = validator.read_documents(|set| {
            let approved = set.iter_changes().filter(|it| it.is_approved());
            (set.get_scope().clone(), Vec::from_iter(approved.cloned()))
        });
        let current = &scope.get_current().change;
        card_retry.run_task("cannot write a card", || {
            card_writer.answer_requests(validator)
        });

        attempts.retain(|digest, (attempt, _)| {
            approved.iter().any(|it| it.digest == *digest) || restore_proposal(validator, attempt)
        });
        for change in approved {
            // Another joiner can have this id in a rival change.
            let is_member = change
                .parent
                .change
                .find_member(validator.get_member())
                .is_some();
            let member = (change.proposal.change.find_member(validator.get_member()))
                .filter(|it| is_member || validator.find_identity(it.identity).is_some());
            if let Some(member) = member.cloned() {
                let path = &validator.get_setup().config_path;
                (attempts.entry(change.digest)).or_insert_with(|| {
                    (
                        Attempt::new(path, change, member, validator),
                        RetryState::default(),
                    )
                });
            }
        }
        for (attempt, retry) in attempts.values_mut() {
            retry.run_task("cannot carry out an approved change", || {
                attempt.advance(validator)
            });
            attempt
                .take_due_packages(validator)
                .into_iter()
                .for_each(|it| validator.submit_package(it));
        }
        copy_retry.run_task("cannot use the copy of a ceremony's documents", || {
            copies.restore_documents(validator, &scope)?;
            (attempts.values().filter(|(it, _)| it.is_ready()))
                .try_for_each(|(it, _)| copies.save_documents(validator, it.get_change()))
        });
        if cleaned_epoch < current.epoch {
            cleanup_retry.run_task("cannot delete a superseded ceremony", || {
                super::key_store::delete_superseded_ceremonies(
                    &validator.get_setup().config,
                    current,
                )?;
                cleaned_epoch = current.epoch;
                Ok(())
            });
        }
    }
}

/// Publishes a withdrawn proposal again if this member is ready for it, and returns whether it did.
/// That change can still activate, and a skipped member then needs its documents.
fn restore_proposal(validator: &LocalValidator, attempt: &Attempt) -> bool {
    let change = attempt.get_change();
    let (next, member) = (
        &change.proposal.change,
        change.parent.change.find_member(validator.get_member()),
    );
    let topic = Topic::Proposal { epoch: next.epoch };
    let Some(identity) = member
        .filter(|_| attempt.is_ready())
        .and_then(|it| validator.find_identity(it.identity))
    else {
        return false;
    };
    // Version 0 never replaces this member's own proposal.
    validator
        .publish_document(Document::sign(
            next.network,
            topic,
            &identity,
            0,
            encode(&change.proposal),
        ))
        .is_ok()
}
