//! Replaces a proof with the user's word.
//!
//! Each override names what it overrides, and fails unless exactly that is the case. One that stays in
//! a script therefore fails at its next run, and cannot confirm something that nobody has checked.

use anyhow::{Context, Result, bail};
use morrow_crypto::Digest;
use morrow_types::TransferId;

use super::StateFile;
use super::blocking_condition::BlockingCondition;
use crate::spelling::{Resolution, name_entry, resolve_reference};
use crate::{Reference, Timestamp};

impl StateFile {
    /// Allows payments on this network, on the user's word that the state file has every payment of
    /// the network `previous_id`, which it used last, and of those before it.
    pub async fn switch_network(&self, previous_id: Digest) -> Result<()> {
        self.lift_condition(BlockingCondition::OtherNetwork(previous_id))
            .await
            .with_context(|| format!("cannot switch from network {previous_id}"))
    }

    /// Allows payments although the log has transfers of the key whose random ids the state file lacks,
    /// on the user's word that they pay no reference. `first_id` is that of the first one.
    pub async fn ignore_unknown_ids(&self, first_id: TransferId) -> Result<()> {
        self.lift_condition(BlockingCondition::UnknownId(first_id))
            .await
            .with_context(|| format!("cannot ignore id {first_id}"))
    }

    /// Forgets the attempt at `reference`, on the user's word that its id was not and will not be
    /// ordered. Fails if the reference is paid or has no attempt.
    pub async fn forget_attempt(&self, reference: Reference) -> Result<()> {
        let message = format!("reference {reference} has no attempt with an unknown result");
        let is_removed = self.execute(move |tables| match resolve_reference(tables, &reference)? {
            Resolution::Found(entry, _) if entry.settlement.is_none() => {
                tables.forget_attempt(entry).map(|()| true)
            }
            Resolution::OtherSpelling { other, .. } if other.settlement.is_none() => {
                let attempts = tables
                    .summary
                    .competing_attempts
                    .get_mut(other.id.as_bytes());
                Ok(attempts.is_some_and(|it| it.remove(reference.as_str()).is_some()))
            }
            _ => Ok(false),
        });
        is_removed.await?.then_some(()).context(message)
    }

    /// Names a payment of unknown spelling, on the user's word that it paid exactly `reference`.
    /// Fails if the reference has neither such a payment nor one of its own.
    pub async fn confirm_spelling(&self, reference: Reference) -> Result<()> {
        let message = format!("reference {reference} matches no payment of unknown spelling");
        let is_paid = self.execute(move |tables| match resolve_reference(tables, &reference)? {
            Resolution::UnknownSpelling(entry) => {
                name_entry(tables, entry, &reference, false).map(|()| true)
            }
            Resolution::Found(entry, _) => Ok(entry.settlement.is_some()),
            _ => Ok(false),
        });
        is_paid.await?.then_some(()).context(message)
    }

    /// Lets later files have rows that equal those of the unfinished file that was made at `created`,
    /// on the user's word that none of them is a rerun of it. Returns whether that file was unfinished.
    pub async fn abandon_file(&self, created: Timestamp) -> Result<bool> {
        self.execute(move |tables| Ok(tables.abandon_file(created)))
            .await
    }

    async fn lift_condition(&self, expected: BlockingCondition) -> Result<()> {
        let job = self.execute(move |tables| {
            let actual = tables.get_blocking_condition()?;
            match actual.filter(|condition| *condition == expected) {
                Some(BlockingCondition::OtherNetwork(_)) => {
                    tables.summary.current_network = Some(tables.network_number);
                }
                Some(BlockingCondition::UnknownId(_)) => tables.summary.may_lack_random_ids = false,
                None => {}
            }
            Ok(actual)
        });
        match job.await? {
            Some(actual) if actual == expected => Ok(()),
            Some(actual) => bail!(actual),
            None => bail!("the state file has nothing of that kind to confirm, so omit the flag"),
        }
    }
}
