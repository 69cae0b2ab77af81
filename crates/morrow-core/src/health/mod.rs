//! What a validator can measure about its own health. Only the status depends on it.

mod duplicate_instance;
mod monitor;
mod timeliness;

pub use self::duplicate_instance::DUPLICATE_INSTANCE_REPORT_PERIOD;
pub(crate) use self::duplicate_instance::{
    DuplicateInstanceDetector, DuplicateInstanceOutcome, create_duplicate_instance_statement,
};
pub(crate) use self::monitor::{HealthMonitor, HealthPeriods, LocalState};
pub(crate) use self::timeliness::TimelinessMonitor;
