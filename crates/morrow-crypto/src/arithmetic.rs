//! The process-wide choice of the arithmetic back end.

use std::sync::OnceLock;

/// Fixed at the first use, because one back end cannot read the other's key tables.
pub(crate) static IS_PORTABLE: OnceLock<bool> = OnceLock::new();

/// Makes the process use the portable arithmetic on any CPU. Returns false, and changes nothing, if
/// it has already detected the CPU's features.
#[must_use]
pub fn select_portable_arithmetic() -> bool {
    *IS_PORTABLE.get_or_init(|| true)
}
