//! Waits for what a start needs and a boot may provide late, such as a port or a key service.

use std::fmt;
use std::time::Duration;

use anyhow::{Error, Result};
use tokio::time::{Instant, sleep};

/// After this long the service exits, so that its supervisor shows the failure and starts it again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// An error that may end without an operator. It prints as its cause.
#[derive(Debug)]
pub struct Unavailable(Error);

impl Unavailable {
    /// Returns an error for which `is::<Unavailable>()` holds, under any later context.
    pub fn wrap_error(cause: Error) -> Error {
        Error::new(Self(cause))
    }
}

impl fmt::Display for Unavailable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:#}", self.0)
    }
}

impl std::error::Error for Unavailable {}

/// The context of a start that has given up on an [`Unavailable`] dependency.
#[derive(Debug)]
pub struct RetriesExhausted;

impl fmt::Display for RetriesExhausted {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "a dependency is still unavailable after {RETRY_TIMEOUT:?}"
        )
    }
}

/// Repeats `attempt` while it fails with [`Unavailable`], until [`RetriesExhausted`].
pub async fn retry_while_unavailable<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let mut deadline = None;
    loop {
        let error = match attempt().await {
            Err(error) if error.is::<Unavailable>() => error,
            result => return result,
        };
        let deadline = *deadline.get_or_insert_with(|| {
            tracing::warn!(
                error = format!("{error:#}"),
                "a dependency is unavailable; retrying"
            );
            Instant::now() + RETRY_TIMEOUT
        });
        if Instant::now() >= deadline {
            return Err(error.context(RetriesExhausted));
        }
        sleep(RETRY_DELAY).await;
    }
}
