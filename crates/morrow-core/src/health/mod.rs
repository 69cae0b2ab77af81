//! What a validator can measure about its own health. Only the status depends on it.

mod monitor;
mod timeliness;
mod twin;

pub(crate) use self::monitor::{HealthMonitor, HealthPeriods, LocalState};
pub(crate) use self::timeliness::TimelinessMonitor;
pub use self::twin::TWIN_REPORT_PERIOD;
pub(crate) use self::twin::{TwinDetector, TwinOutcome, create_twin_statement};
