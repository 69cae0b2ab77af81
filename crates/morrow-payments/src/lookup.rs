//! Finds out whether a reference is paid, without paying it.

use anyhow::{Context, Result, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::get_unix_ms;
use tokio::time::timeout;

use crate::decision::find_state;
use crate::log::{LogReader, MAX_FRESHNESS_WAIT};
use crate::{Origin, Reference, ReferenceState, Timestamp, UnknownResult};

/// `logs` are `own_log` and those of the key's predecessors.
pub async fn look_up_reference<'a>(
    own_log: &LogReader,
    logs: impl Iterator<Item = &'a LogReader>,
    reference: &Reference,
    origin: Origin,
) -> Result<ReferenceState> {
    own_log.state_file.check_account(reference)?;
    let mut lookups = FuturesUnordered::new();
    for log in logs {
        lookups.push(look_up_in_log(log, reference, origin));
    }
    let mut combined = Ok(ReferenceState::Absent);
    while let Some(result) = lookups.next().await {
        match result {
            Ok(ReferenceState::Paid(_)) => return result,
            Ok(ReferenceState::Absent) => {}
            result => combined = combined.and(result),
        }
    }
    // A hostile source can withhold the time of the cursor's block, so the local clock counts too.
    let job = (own_log.state_file).query(|it| Ok(it.find_passed_cutover(Timestamp(get_unix_ms()))));
    if let Some(cutover) = job.await? {
        bail!(
            "reference {reference} may or may not be paid: {}",
            UnknownResult::KeyRetired(cutover)
        );
    }
    combined
}

async fn look_up_in_log(
    log: &LogReader,
    reference: &Reference,
    origin: Origin,
) -> Result<ReferenceState> {
    let read_state = || {
        let reference = reference.clone();
        log.state_file
            .query(move |engine| find_state(engine, &reference, origin))
    };
    if let Some(state @ ReferenceState::Paid(_)) = read_state().await? {
        let check = timeout(MAX_FRESHNESS_WAIT, log.check_recorded_payments());
        check.await.with_context(|| {
            format!("no validator confirms the recorded payment of reference {reference}")
        })??;
        return Ok(state);
    }
    let freshness = log.wait_until_fresh().await;
    let state = match read_state().await? {
        Some(state @ ReferenceState::Paid(_)) => Ok(state),
        state => {
            freshness.and(state.context("its attempt is in skipped blocks; run `morrow reconcile`"))
        }
    };
    state.with_context(|| format!("reference {reference} may or may not be paid"))
}
