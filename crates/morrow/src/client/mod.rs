//! What the client commands share: connection flags, input files and result lines.

pub mod account;
pub mod archive_file;
pub mod connection;
pub mod currency_amount;
pub mod key_file;
mod pkcs11;
pub mod policy;
pub mod result;
pub mod rotation;
pub mod table;

use anyhow::Context;

/// Runs `future` on a new multi-threaded runtime with `thread_count` workers.
pub fn run_async<T>(
    thread_count: usize,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count).enable_all().build();
    runtime
        .context("cannot start the asynchronous runtime")?
        .block_on(future)
}
