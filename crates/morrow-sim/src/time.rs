//! Virtual time.

/// Microseconds since the start of the run.
pub(crate) type Micros = u64;

/// One millisecond.
pub(crate) const MILLISECOND: Micros = 1_000;
/// One second.
pub(crate) const SECOND: Micros = 1_000_000;

/// The wall clock at the start of every run: 2030-01-01 00:00:00 UTC.
pub(crate) const START_UNIX_MS: u64 = 1_893_456_000_000;

/// Returns the reading of a correct wall clock.
pub(crate) fn to_unix_ms(time: Micros) -> u64 {
    START_UNIX_MS + time / MILLISECOND
}

/// Converts to milliseconds for reports.
pub(crate) fn to_milliseconds(time: Micros) -> f64 {
    time as f64 / MILLISECOND as f64
}

/// Rounds up, so that a tick is never early.
#[inline]
pub(crate) fn to_micros(deadline: std::time::Duration) -> Micros {
    let fraction = Micros::from(deadline.subsec_nanos().div_ceil(1_000));
    deadline
        .as_secs()
        .saturating_mul(1_000_000)
        .saturating_add(fraction)
}
