//! The fixed delays of the protocol. `timing` has those that the simulator can vary.
//!
//! Most are a [`DeltaPercent`], a percentage of Δ. Δ is the network's bound on one message delay,
//! including its signature checks and a disk sync. It is 100 ms by default.

use std::time::Duration;

use morrow_types::Network;

use super::flow::MAX_POOLING_DELAY;
use crate::io::DeltaPercent;

/// Δ itself.
pub const DELAY_BOUND: DeltaPercent = DeltaPercent(100);
/// How often a validator checks whether it is stalled. If it is, it repeats its votes and
/// certificates, because a broken connection may have lost them.
pub const RESEND_PERIOD: DeltaPercent = DeltaPercent(500);
/// The time for a message and its answer. A finalization also follows its notarization within this
/// time: the notarization is forwarded to all, and then the finalize votes arrive.
pub const ROUND_TRIP: DeltaPercent = DeltaPercent(200);
/// How long the forwarding of a finalization may wait for another broadcast, so that both share a
/// packet. It applies only if no peer's timeout depends on that finalization.
pub const FINALIZATION_HOLD: DeltaPercent = DeltaPercent(50);
/// A validator refuses submissions once no block has become durable for two block intervals plus
/// this time. Its clients then try another validator.
pub const MAX_ADMISSION_STALL: DeltaPercent = DeltaPercent(6000);
/// A proposal that arrives up to this long before a tick still counts as that tick's block, because
/// the leader's clock may be ahead.
pub const TICK_TOLERANCE: DeltaPercent = DeltaPercent(50);

/// The least time between two broadcasts of a validator's accusations.
pub const ACCUSATION_GAP: DeltaPercent = DeltaPercent(300);
/// The time after which unchanged accusations are broadcast again, in case a message was lost.
pub const ACCUSATION_RESEND_PERIOD: DeltaPercent = DeltaPercent(2000);
/// How long after an accusation is effective at one validator another can enter a view without it. The
/// accusation arrives within Δ, is sent on within the gap, and arrives after another Δ. Validators also
/// enter a view up to Δ apart.
pub const ACCUSATION_SPREAD: DeltaPercent = DeltaPercent(ACCUSATION_GAP.0 + 300);

/// A validator is overloaded if checking a quorum of votes takes it longer than this on average. It
/// then does not ask for the short block interval, which would add work.
pub const OVERLOADED_JOB_TIME: DeltaPercent = DeltaPercent(33);
/// The longest time for which one late block shortens the interval.
pub const MAX_SHORT_INTERVAL_DURATION: Duration = Duration::from_secs(300);

/// How long a validator waits before it requests data that it lacks. The data is usually on its way
/// already.
pub const FETCH_DELAY: DeltaPercent = DeltaPercent(50);
/// How long the first request for missing data waits for its answer before it is repeated.
pub const FETCH_TIMEOUT: DeltaPercent = DeltaPercent(150);
/// The limit to which `FETCH_TIMEOUT` grows while requests stay unanswered.
pub const MAX_FETCH_TIMEOUT: DeltaPercent = DeltaPercent(1000);
/// The limit to which the timeouts of block downloads grow with the measured response time.
pub const MAX_DOWNLOAD_TIMEOUT: DeltaPercent = DeltaPercent(16_000);
/// The unit of the backoff after every source of a block has failed.
pub const DOWNLOAD_RETRY_DELAY: DeltaPercent = DeltaPercent(20);

/// The time between the steps of a reconfiguration, and so between its requests.
pub const EPOCH_STEP_PERIOD: DeltaPercent = DeltaPercent(25);
/// How long a validator still votes for a handover whose reports were withdrawn. Without it, a
/// hostile member could withdraw its claim while an honest leader proposes, and so fail that view.
pub const HANDOVER_GRACE_PERIOD: DeltaPercent = DeltaPercent(500);
/// How long after an epoch's first block a departed member may connect, to learn that it has left.
pub const DEPARTURE_PERIOD: DeltaPercent = DeltaPercent(5000);

/// A disk is stalled while a write has waited this long for its sync, unless Δ allows longer.
pub const MAX_SYNC_WAIT: Duration = Duration::from_secs(5);

/// The time between repetitions of a query that is not urgent, in heartbeat periods.
pub const POLL_HEARTBEATS: u32 = 5;
/// The time between health queries while blocks are on time, in heartbeat periods.
pub const HEALTH_POLL_HEARTBEATS: u32 = 2;
/// For how many heartbeat periods after a health query its answers show the network's height. It
/// outlasts two queries, so one lost answer changes nothing. Delayed blocks can arrive at regular
/// intervals, so only this limits the lag of a validator that reports itself caught up.
pub const NETWORK_HEIGHT_HEARTBEATS: u32 = 5;
/// For how many heartbeat periods after a health query the sync of the answered heights counts,
/// while blocks are on time. It leaves time for a slow disk.
pub const ANSWER_HEARTBEATS: u32 = 12;
/// Once a block is this many heartbeat periods late, an answer to a health query stays valid for
/// only as long. A validator that is cut off then stops reporting itself caught up.
pub const STALLED_ANSWER_HEARTBEATS: u32 = 3;

/// Returns the limit of the delay estimate and of the backoff. It does not shrink with Δ, because only
/// a block can correct a Δ that is far too small.
pub fn get_max_delay_estimate(network: &Network) -> Duration {
    network.get_delay(2000).max(Duration::from_secs(2))
}

/// Returns the wait for a sync at which a disk is stalled. A write can wait for two syncs.
pub fn get_max_sync_wait(delay_bound: Duration) -> Duration {
    MAX_SYNC_WAIT.max(delay_bound * 2)
}

/// Returns how much longer blocks may be apart at `delay_estimate` before they count as stalled.
pub fn get_stall_allowance(delay_bound: Duration, delay_estimate: Duration) -> Duration {
    delay_estimate.saturating_sub(delay_bound) * 10
}

/// Returns how long a validator may broadcast nothing before it sends a heartbeat. At the default
/// block interval, its votes make heartbeats unnecessary.
pub fn get_heartbeat_period(network: &Network) -> Duration {
    (network.get_delay(RESEND_PERIOD.0) * 2).max(Duration::from_secs(1))
}

/// Returns the time without a message after which a peer counts as inactive: two missed heartbeats
/// and a margin. The turn of an inactive proposer ends at once.
pub fn get_inactivity_timeout(network: &Network) -> Duration {
    get_heartbeat_period(network) * 2 + network.get_delay(RESEND_PERIOD.0)
}

/// Returns how long a request for a block may wait in a queue. A later answer could arrive after
/// the requester's timeout.
pub fn get_max_request_wait(network: &Network) -> Duration {
    network.get_delay(MAX_FETCH_TIMEOUT.0) / 2
}

/// Returns how long an owner waits before it sends a batch again.
pub fn get_retransmission_timeout(network: &Network, retransmission_count: u32) -> Duration {
    network.get_delay(RESEND_PERIOD.0 + MAX_POOLING_DELAY.0) * (1 << retransmission_count.min(3))
}
