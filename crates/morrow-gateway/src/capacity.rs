//! The limits on work in progress. A request above one is refused at once, and never queued.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::bodies::BODY_TIMEOUT;
use crate::error::{ApiError, ErrorCode};

const MAX_TOTAL_BODY_BYTES: usize = 256 * 1024 * 1024;
const MAX_STREAM_COUNT: usize = 16;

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

    pub fn is_exhausted(&self) -> bool {
        self.semaphore.available_permits() == 0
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
    ) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
        let result = timeout(BODY_TIMEOUT, self.collect_body(body, max_bytes)).await;
        result.map_err(|_| {
            ErrorCode::RequestTimeout.with_message(format_args!(
                "the body did not arrive within {BODY_TIMEOUT:?}"
            ))
        })?
    }

    /// Counts bytes as they arrive, so that a slow upload holds no capacity that it does not use.
    async fn collect_body(
        &self,
        mut body: Body,
        max_bytes: usize,
    ) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
        let (mut bytes, mut permit) = (Vec::new(), self.body_bytes.acquire_permit(0)?);
        while body.size_hint().lower().saturating_add(bytes.len() as u64) <= max_bytes as u64 {
            let Some(frame) = body.frame().await else {
                return Ok((bytes, permit));
            };
            let frame = frame.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
            let data = frame.into_data().unwrap_or_default();
            permit.merge(self.body_bytes.acquire_permit(data.len())?);
            bytes.extend_from_slice(&data);
        }
        Err(ErrorCode::TooLarge.with_message(format_args!("the body exceeds {max_bytes} bytes")))
    }
}
