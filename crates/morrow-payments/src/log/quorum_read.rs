//! Lets concurrent lookups share one quorum read of the log's height.

use std::pin::pin;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use morrow_client::Client;
use morrow_types::Height;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A read calls every validator, so one process starts at most ten a second.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(100);

type Bounds = watch::Receiver<Option<Height>>;

pub struct QuorumReader {
    client: Client,
    /// The latest read, and the time before which it sends no request.
    latest: Mutex<Option<(Bounds, Instant)>>,
}

impl QuorumReader {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            latest: Mutex::default(),
        }
    }

    /// Returns the results of [`Client::stream_height_bounds`] for a read that starts after this call.
    pub fn join_next_read(&self) -> Bounds {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        let starts_at = match &*latest {
            Some((bounds, starts_at)) if *starts_at > now => return bounds.clone(),
            Some((_, started_at)) => now.max(*started_at + MIN_READ_INTERVAL),
            None => now,
        };
        let ((sender, bounds), client) = (watch::channel(None), self.client.clone());
        tokio::spawn(async move {
            sleep_until(starts_at).await;
            let mut heights = pin!(client.stream_height_bounds());
            while let Some(height) = heights.next().await {
                sender.send_if_modified(|bound| bound.replace(height) != Some(height));
            }
        });
        *latest = Some((bounds.clone(), starts_at));
        bounds
    }
}
