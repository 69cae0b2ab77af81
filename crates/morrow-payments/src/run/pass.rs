//! Decides a run's open orders in one job of a state file.

use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use morrow_types::Receipt;

use crate::decision::{Decision, decide_order, record_attempt};
use crate::engine::Engine;
use crate::file_payment::{FileGuard, SharedFileGuard};
use crate::id::get_tag;
use crate::state_file::Durability;
use crate::store::AttemptRecord;
use crate::{Order, PaymentPolicy, StateFile, Timestamp, UnknownResult};

/// What a pass over the open orders may conclude.
#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    /// The state file may be behind the log, so only payments and final refusals count.
    Offline,
    /// The state file is current, so every refusal counts.
    Check,
    /// It also records an attempt for each order that stays open.
    Send,
}

pub struct PassInput {
    pub pass: Pass,
    pub orders: Arc<[Order]>,
    /// Those of the orders to decide.
    pub indexes: Vec<usize>,
    pub returns_receipts: bool,
    /// `None` for the state file of a predecessor, which is only consulted.
    pub policy: Option<Arc<PaymentPolicy>>,
    pub file_guard: Option<SharedFileGuard>,
    /// While the state file has this many attempts, an order without one is not sent.
    pub max_attempt_count: Option<usize>,
}

/// Each item has the index of its order.
#[derive(Default)]
pub struct PassOutput {
    pub decisions: Vec<(usize, Decision)>,
    pub receipts: Vec<(usize, Receipt)>,
    /// Why no order may be sent. No attempt has been recorded then.
    pub blocking_cause: Option<UnknownResult>,
    /// The attempts to send, if the job has waited for no commit.
    unstored_attempts: Option<AttemptRecord>,
}

impl PassInput {
    pub async fn run_pass(self, state_file: &StateFile) -> Result<PassOutput> {
        // The job holds this weakly, so a cancelled call frees its orders and ends the job.
        let input = Arc::new(self);
        let weak_input = Arc::downgrade(&input);
        let job = |engine: &mut Engine| engine.run_cancellable(|it| run_job(it, weak_input));
        // The rule for files needs the attempts that are in flight after a crash.
        let durability = match (input.pass, &input.file_guard) {
            (Pass::Send, Some(_)) => Durability::Required,
            (Pass::Send, None) => Durability::DeferredInService,
            _ => Durability::Optional,
        };
        let output = state_file.submit_job(durability, job).await?;
        let mut output = output.context("the job was cancelled")?;
        if let Some(record) = output.unstored_attempts.take() {
            state_file.append_attempts(record).await?;
        }
        Ok(output)
    }
}

/// Returns `None` once the caller has dropped `input`.
fn run_job(engine: &mut Engine, input: Weak<PassInput>) -> Result<Option<PassOutput>> {
    let Some(input) = input.upgrade() else {
        return Ok(None);
    };
    match &input.file_guard {
        Some(guard) => (guard.lock_guard()).run_with_current_rule(engine, |guard, engine| {
            decide_all(engine, &input, Some(guard))
        }),
        None => decide_all(engine, &input, None),
    }
}

fn decide_all(
    engine: &mut Engine,
    input: &Arc<PassInput>,
    mut file_guard: Option<&mut FileGuard>,
) -> Result<Option<PassOutput>> {
    let mut output = PassOutput::default();
    if input.pass == Pass::Send {
        // The follower reports a blocking condition only after the commit that has moved the cursor.
        let condition = engine.find_blocking_condition()?;
        output.blocking_cause = condition.map(|it| UnknownResult::Blocked(it.to_string()));
    }
    if input.pass != Pass::Offline
        && input.policy.is_some()
        && let Some(cutover) = engine.find_passed_cutover(Timestamp(0))
    {
        output.blocking_cause = Some(UnknownResult::KeyRetired(cutover));
    }
    for &index in &input.indexes {
        if Arc::strong_count(input) == 1 {
            return Ok(None);
        }
        let order = &input.orders[index];
        let mut decision = decide_order(engine, order)?;
        if let Some(policy) = &input.policy {
            decision = decision.apply_policy(order, policy);
        }
        if input.pass == Pass::Send && output.blocking_cause.is_none() {
            decision = decision.apply_deadline(order, engine.get_cursor().timestamp_ms);
            if let (Decision::New(_), Some(max_count)) = (&decision, input.max_attempt_count)
                && engine.get_min_attempt_count() >= max_count
            {
                decision = Decision::Unknown(UnknownResult::AttemptLimit(max_count));
            }
            decision = match &mut file_guard {
                Some(guard) => guard.record_attempt(engine, order, decision)?,
                None => record_attempt(engine, order, decision)?,
            };
            // A repeat appends the attempt too, because its first write may fail or still be running.
            let sender = engine.account.sender;
            if engine.is_deferring
                && let Decision::Send(attempt) = decision
                && let Some(entry) = engine.defer_attempt(&get_tag(&attempt.id))
            {
                let record = output
                    .unstored_attempts
                    .get_or_insert_with(|| AttemptRecord::new(sender));
                record.add_attempt(entry)?;
            }
        }
        if let Decision::Paid(settlement) = decision
            && input.returns_receipts
            && let Some(stored) = engine.get_receipt(settlement)?
            && stored.has_valid_checksum
        {
            output.receipts.push((index, stored.receipt));
        }
        output.decisions.push((index, decision));
    }
    Ok(Some(output))
}
