//! Replaces a proof with the user's word.
//!
//! Each override names what it overrides, and fails unless exactly that is the case. One that stays in
//! a script therefore fails at its next run, and cannot confirm something that nobody has checked.

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::Digest;
use morrow_types::TransferId;

use super::StateFile;
use crate::engine::{BlockingCondition, Engine};
use crate::rotation::LateTransfers;
use crate::spelling::{Resolution, name_entry, resolve_reference};
use crate::{Reference, Timestamp};

impl StateFile {
    /// Allows payments on this network, on the user's word that the state file has every payment of
    /// the network `previous_id`, which it used last, and of those before it.
    ///
    /// Unless the user `ignores_unrecorded_attempts`, it fails if the file may lack an attempt there.
    pub async fn switch_network(
        &self,
        previous_id: Digest,
        ignores_unrecorded_attempts: bool,
    ) -> Result<()> {
        let confirm_attempts = move |engine: &mut Engine| {
            ensure!(
                ignores_unrecorded_attempts || !engine.may_lack_attempts(),
                "a gateway may have sent payments there that the state file lacks, because it is running, or its attempt log is missing or damaged. Stop it, and run `morrow reconcile` for that network once a slot has passed. Or check its last requests against your ledger, and add --ignore-unrecorded-attempts"
            );
            match ignores_unrecorded_attempts {
                true => ignore_unrecorded_attempts(engine),
                false => Ok(()),
            }
        };
        self.lift_condition(
            BlockingCondition::OtherNetwork(previous_id),
            confirm_attempts,
        )
        .await
        .with_context(|| format!("cannot switch from network {previous_id}"))
    }

    /// Allows payments although the log has transfers of the key whose random ids the state file lacks,
    /// on the user's word that they pay no reference. `first_id` is that of the first one.
    pub async fn ignore_unknown_ids(&self, first_id: TransferId) -> Result<()> {
        self.lift_condition(
            BlockingCondition::from_unknown_id(&self.account, first_id),
            |_| Ok(()),
        )
        .await
        .with_context(|| format!("cannot ignore id {first_id}"))
    }

    /// Lets the key's successor pay although the key has paid after its cutover, on the user's word that
    /// no copy of it pays any more. `first_id` is that of the first such transfer.
    pub async fn ignore_late_ids(&self, first_id: TransferId) -> Result<()> {
        self.lift_condition(BlockingCondition::LateId(first_id), |_| Ok(()))
            .await
            .with_context(|| format!("cannot ignore id {first_id}"))
    }

    /// Forgets the attempt at `reference`, on the user's word that its id was not and will not be
    /// ordered. Fails if the reference is paid or has no attempt.
    pub async fn forget_attempt(&self, reference: Reference) -> Result<()> {
        let message = format!("reference {reference} has no attempt with an unknown result");
        let is_removed = self.execute(move |engine| match resolve_reference(engine, &reference)? {
            Resolution::Found(entry, _) | Resolution::Suspended(entry)
                if entry.settlement.is_none() =>
            {
                engine.forget_attempt(entry);
                Ok(true)
            }
            Resolution::OtherSpelling { other, .. } if other.settlement.is_none() => {
                let has_competed = other.competitors.contains_key(reference.as_str());
                engine.replace_entry(other, |it| _ = it.competitors.remove(reference.as_str()));
                Ok(has_competed)
            }
            _ => Ok(false),
        });
        is_removed.await?.then_some(()).context(message)
    }

    /// Names a payment of unknown spelling, on the user's word that it paid exactly `reference`.
    /// Fails if the reference has no such payment.
    pub async fn confirm_spelling(&self, reference: Reference) -> Result<()> {
        let message = format!(
            "reference {reference} matches no payment of unknown spelling, so omit --assume-paid"
        );
        let is_paid = self.execute(move |engine| match resolve_reference(engine, &reference)? {
            Resolution::UnknownSpelling(entry) => {
                name_entry(engine, entry, &reference, false);
                Ok(true)
            }
            _ => Ok(false),
        });
        is_paid.await?.then_some(()).context(message)
    }

    /// Lets later files have rows that equal those of the unfinished file that was made at `created`,
    /// on the user's word that none of them is a rerun of it. Returns whether that file was unfinished.
    pub async fn abandon_file(&self, created: Timestamp) -> Result<bool> {
        self.execute(move |engine| Ok(engine.abandon_file(created)))
            .await
    }

    /// Allows blocks to be skipped although a gateway has not stored its last attempts, on the user's word
    /// that none of their references is submitted again unless the user's ledger lacks it.
    pub async fn ignore_unrecorded_attempts(&self) -> Result<()> {
        self.execute(|it| Ok(ignore_unrecorded_attempts(it)))
            .await?
    }

    /// If `prepare` fails, it must have changed nothing, and the condition stays.
    async fn lift_condition(
        &self,
        expected: BlockingCondition,
        prepare: impl FnOnce(&mut Engine) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let lift = move |engine: &mut Engine, actual: Option<BlockingCondition>| {
            match actual {
                Some(actual) if actual == expected => prepare(engine)?,
                Some(actual) => bail!(actual),
                None => {
                    bail!("the state file has nothing of that kind to confirm, so omit the flag")
                }
            }
            match expected {
                BlockingCondition::OtherNetwork(_) => {
                    engine.summary.current_network = Some(engine.network_number);
                }
                BlockingCondition::LateId(_) => {
                    engine.summary.late_transfers = LateTransfers::Confirmed;
                }
                _ => {
                    engine.summary.may_lack_random_ids = false;
                    engine.restore_token_guard();
                }
            }
            Ok(())
        };
        let job = self.execute(|engine| {
            let actual = engine.get_blocking_condition()?;
            Ok(lift(engine, actual))
        });
        job.await?
    }
}

fn ignore_unrecorded_attempts(engine: &mut Engine) -> Result<()> {
    ensure!(
        engine.may_lack_attempts(),
        "the state file has every attempt, so omit --ignore-unrecorded-attempts"
    );
    engine.ignore_unrecorded_attempts();
    Ok(())
}
