//! The limits on work in progress. A request above one is refused at once, and never queued.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode};

const MAX_TOTAL_BODY_BYTES: usize = 256 * 1024 * 1024;
const MAX_STREAM_COUNT: usize = 16;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Limit {
    semaphore: Arc<Semaphore>,
    max_count: usize,
    unit: &'static str,
}

impl Limit {
    fn new(max_count: usize, unit: &'static str) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(max_count)),
            max_count,
            unit,
        }
    }

    pub fn acquire_permit(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let Self {
            max_count, unit, ..
        } = self;
        if count > *max_count {
            return Err(ErrorCode::TooLarge.with_message(format_args!(
                "the request has {count} {unit}, above the limit of {max_count}"
            )));
        }
        let permit = self.semaphore.clone().try_acquire_many_owned(count as u32);
        permit.map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the request would exceed the limit of {max_count} {unit} in progress"
            ))
        })
    }

    pub fn get_used_count(&self) -> usize {
        self.max_count - self.semaphore.available_permits()
    }
}

pub struct Capacity {
    pub payments: Limit,
    pub streams: Limit,
    body_bytes: Limit,
}

impl Capacity {
    pub fn new(max_pending_count: usize) -> Self {
        Self {
            payments: Limit::new(max_pending_count, "payments"),
            streams: Limit::new(MAX_STREAM_COUNT, "block streams"),
            body_bytes: Limit::new(MAX_TOTAL_BODY_BYTES, "body bytes"),
        }
    }

    /// Reads at most `max_bytes`. The permit also accounts for what the caller parses from them.
    pub async fn read_body(
        &self,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        let create_size_error =
            || ErrorCode::TooLarge.with_message(format_args!("the body exceeds {max_bytes} bytes"));
        let declared_bytes = body.size_hint().upper().unwrap_or(max_bytes as u64);
        if declared_bytes > max_bytes as u64 {
            return Err(create_size_error());
        }
        let mut permit = self.body_bytes.acquire_permit(declared_bytes as usize)?;
        let bytes = match timeout(BODY_TIMEOUT, Limited::new(body, max_bytes).collect()).await {
            Ok(Ok(collected)) => collected.to_bytes(),
            Ok(Err(error)) if error.is::<LengthLimitError>() => return Err(create_size_error()),
            Ok(Err(error)) => return Err(ErrorCode::InvalidRequest.with_message(error)),
            Err(_) => {
                let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
                return Err(ErrorCode::RequestTimeout.with_message(message));
            }
        };
        drop(permit.split(permit.num_permits().saturating_sub(bytes.len())));
        Ok((bytes, permit))
    }
}
