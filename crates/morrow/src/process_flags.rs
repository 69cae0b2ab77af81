//! The Linux process attributes that every command runs with.

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use rustix::thread::disable_transparent_huge_pages;

pub fn set_process_flags() {
    // A core dump would hold keys and payments, and RLIMIT_CORE does not limit a piped one.
    if let Err(error) = set_dumpable_behavior(DumpableBehavior::NotDumpable) {
        tracing::warn!(%error, "cannot disable core dumps");
    }
    // With the system setting `always`, each thread and size class would hold a page of 2 MiB.
    // mimalloc's `no_thp` only stops it from asking for them.
    if let Err(error) = disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}
