//! The Linux process attributes that every command runs with.

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use rustix::thread::disable_transparent_huge_pages;

pub fn set_process_flags() {
    // A core dump would hold keys and payments, and RLIMIT_CORE does not limit a piped one.
    if let Err(error) = set_dumpable_behavior(DumpableBehavior::NotDumpable) {
        tracing::warn!(%error, "cannot disable core dumps");
    }
}

/// Huge pages must be off before the first allocation: each thread and size class would hold 2 MiB,
/// which doubles a validator's resident memory. The simulator turns them on again, because the
/// states of 150 validators exceed the processor's cache of page addresses.
pub fn set_huge_pages(is_enabled: bool) {
    if let Err(error) = disable_transparent_huge_pages(!is_enabled) {
        tracing::debug!(%error, is_enabled, "cannot set transparent huge pages");
    }
}
