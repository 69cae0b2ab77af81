//! The process's memory allocator.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// At mimalloc's 1,000 ms, a validator's freed pages scatter and its resident memory drifts upward
/// for an hour although its heap is flat (journal/storage-steady-state.md).
const PURGE_DELAY_MS: c_long = 100;

/// Returns freed pages to the operating system promptly, unless `MIMALLOC_PURGE_DELAY` is set.
/// Call it before any thread is spawned.
#[allow(unsafe_code, reason = "mimalloc has no safe interface to its options")]
pub fn shorten_purge_delay() {
    // SAFETY: the call takes no pointer, the option is in range, and no other thread reads it yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

#[test]
#[allow(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn option_number_is_that_of_the_purge_delay() {
    // SAFETY: the call takes no pointer, and no test changes an option.
    let default_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
    assert_eq!(default_ms, 1_000);
}
