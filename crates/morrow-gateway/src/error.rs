//! The body and the status code of every failure.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{AppendHeaders, IntoResponse, Response};
use morrow_payments::{Conflict, NextAction, Reference, Refusal, Timestamp, UnknownResult};
use serde::Serialize;

/// A parser's message can quote its whole input.
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    Pending,
    InvalidRequest,
    Unauthorized,
    NotFound,
    UnknownPath,
    MethodNotAllowed,
    RequestTimeout,
    Conflict,
    Gone,
    TooLarge,
    DeadlinePassed,
    Overloaded,
    Unavailable,
    ReceiptUnavailable,
    UnknownResult,
}

/// Why a request, or one payment of a batch, has no receipt.
#[derive(Debug, Serialize)]
pub struct ApiError {
    #[serde(rename = "error")]
    pub(crate) code: ErrorCode,
    pub(crate) message: String,
    #[serde(flatten)]
    conflict: Option<Box<Conflict>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    slot_end_ms: Option<u64>,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Display) -> ApiError {
        let mut message = format!("{message:#}");
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        ApiError {
            code: self,
            message,
            conflict: None,
            slot_end_ms: None,
        }
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::Pending => StatusCode::ACCEPTED,
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound | Self::UnknownPath => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::Conflict => StatusCode::CONFLICT,
            Self::Gone => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::DeadlinePassed => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable | Self::ReceiptUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::UnknownResult => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

impl ApiError {
    pub(crate) fn from_refusal(
        reference: &Reference,
        refusal: &Refusal,
        conflict: Conflict,
    ) -> Self {
        let advice = describe_next_action(refusal.get_next_action());
        Self {
            conflict: Some(conflict.into()),
            ..ErrorCode::Conflict
                .with_message(format_args!("reference {reference} {refusal}{advice}"))
        }
    }

    /// The log has no payment of `reference` before the slot that ends at `slot_end`.
    pub(crate) fn from_absence(reference: &Reference, slot_end: Option<Timestamp>) -> Self {
        Self {
            slot_end_ms: slot_end.map(|it| it.0),
            ..ErrorCode::NotFound
                .with_message(format_args!("reference {reference} is not paid so far"))
        }
    }

    pub(crate) fn from_unknown_result(reference: &Reference, cause: &UnknownResult) -> Self {
        let advice = describe_next_action(cause.get_next_action());
        if let UnknownResult::AttemptLimit(_) = cause {
            return ErrorCode::Overloaded
                .with_message(format_args!("reference {reference}: {cause}{advice}"));
        }
        ErrorCode::UnknownResult.with_message(format_args!(
            "reference {reference} may or may not be paid: {cause}{advice}"
        ))
    }
}

fn describe_next_action(action: Option<NextAction>) -> &'static str {
    match action {
        Some(NextAction::Retry) => ". Send the same request again",
        Some(NextAction::ConfirmRepeat) => ". If it is a further payment, set allow_repeat",
        None => "",
    }
}

/// A failure of the state file or of the validators.
impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        ErrorCode::Unavailable.with_message(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.code.get_status();
        let header = match status.as_u16() {
            401 => Some((WWW_AUTHENTICATE, "Bearer")),
            202 | 429 | 500.. => Some((RETRY_AFTER, "1")),
            _ => None,
        };
        (status, AppendHeaders(header), Json(self)).into_response()
    }
}
