//! The interface between consensus and the list of proposers whose turns end at once.
//!
//! A listed proposer is still elected, but validators vote to end its turn without waiting for it.
//! The list only moves a nullify or close vote earlier, so a wrong entry cannot affect safety.

use std::time::Duration;

use morrow_types::{Accusation, ValidatorIndex, View};

/// Decides from failed turns which proposers are skipped.
///
/// A validator always uses the list that all validators agree on. The simulator replaces it to show
/// what that agreement prevents. The default methods are those of a list that never changes.
pub trait SkipPolicy: Send {
    /// Makes `view` the current view.
    fn enter_view(&mut self, _now: Duration, _view: View) {}

    /// Returns whether `proposer` is on the list.
    fn is_listed(&self, proposer: ValidatorIndex) -> bool;

    /// Returns whether the listing of `proposer` applies to the current view.
    fn is_skipped(&self, proposer: ValidatorIndex) -> bool {
        self.is_listed(proposer)
    }

    /// Records that `turn` has failed at this validator.
    fn record_failure(&mut self, _now: Duration, _turn: Accusation) {}

    /// Takes a peer's accusations, whose proposers are members and ascend. Returns whether the
    /// list, its outputs or its deadline may have changed.
    fn receive_accusations(
        &mut self,
        _now: Duration,
        _from: ValidatorIndex,
        _: &[Accusation],
    ) -> bool {
        false
    }

    /// Returns the accusations that a restarted peer must learn.
    fn list_sent_accusations(&self) -> Vec<Accusation> {
        Vec::new()
    }

    /// Returns the accusations that list their proposers.
    fn list_listings(&self) -> Vec<Accusation> {
        Vec::new()
    }

    /// Takes the result of [`Self::list_listings`] from an earlier run.
    fn restore_listings(&mut self, _: &[Accusation]) {}

    /// Returns the next output that is due.
    fn poll_output(&mut self, _now: Duration) -> Option<SkipOutput> {
        None
    }

    /// Returns when the next output can become due.
    fn get_deadline(&self) -> Duration {
        Duration::MAX
    }
}

/// What a [`SkipPolicy`] asks of its validator.
#[derive(Debug, PartialEq, Eq)]
pub enum SkipOutput {
    /// Report that this validator accuses a proposer of a failure that it has seen itself.
    Accused(Accusation),
    /// Report that the accusation lists its proposer until this view at the latest.
    Listed(Accusation, View),
    /// Send these accusations to every peer.
    Broadcast(Vec<Accusation>),
}
