//! What a validator measures about its load.

use std::time::Duration;

/// The input of the flow controller. An age is zero while nothing waits.
#[derive(Clone, Copy, Default)]
pub(crate) struct LoadSignals {
    /// The cost per second that this validator has recently received and verified, from all lanes.
    pub throughput: usize,
    /// How far the quorum round trip on the control connections exceeds 2Δ, without the time of
    /// jobs. No bulk data waits there, so this part of a delay is no sign of a queue.
    pub round_trip_excess: Duration,
    /// How long batches wait for a sync of the data log.
    pub data_sync_delay: Duration,
    /// The age of the oldest own batch that is not proposable.
    pub undelivered_age: Duration,
    /// The age of the oldest own batch that f + 1 peers have not reported. Faulty validators cannot
    /// raise it above the delay to the median honest one.
    pub unreported_age: Duration,
    /// For how long the next block to sequence has been final, unless peers have made it durable.
    pub sequencing_lag: Duration,
    /// For how long the oldest block that is not durable here has been final. A validator that
    /// downloads blocks does not count it.
    pub durability_lag: Duration,
}
