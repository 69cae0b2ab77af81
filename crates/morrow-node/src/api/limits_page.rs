//! The API's rows of `docs/reference/limits.md`.

use morrow_api::{MAX_MESSAGE_ENTRIES, MAX_REQUEST_BYTES};
use morrow_service::http2::MAX_SETTINGS_PER_SECOND;

use super::client::{INVALID_SIGNATURE_DEBT, MAX_LARGE_CONNECTIONS};
use super::connection::{Capacity, LARGE, MAX_HEADER_BYTES, SMALL};
use super::lookup::{MAX_QUEUED_LOOKUPS_PER_CLIENT, QUEUE_TIMEOUT};
use super::response_body::MAX_UNREAD_BYTES;
use crate::limits_page::format_bytes;

fn describe_capacity(capacity: &Capacity) -> String {
    format!(
        "{} calls, with a window of {}. It reserves {}.",
        capacity.max_call_count,
        format_bytes(capacity.window_bytes as usize),
        format_bytes(capacity.reserved_bytes)
    )
}

pub fn render_rows() -> String {
    let [request_size, header_size, unread_size] = [
        MAX_REQUEST_BYTES,
        MAX_HEADER_BYTES as usize,
        MAX_UNREAD_BYTES,
    ]
    .map(format_bytes);
    let [large, small] = [&LARGE, &SMALL].map(describe_capacity);
    let invalid_rate = 1000 / INVALID_SIGNATURE_DEBT.as_millis();
    format!(
        "\
| gRPC request | {request_size}, {MAX_MESSAGE_ENTRIES} submissions and {header_size} of headers | `OUT_OF_RANGE`, `INVALID_ARGUMENT` |
| Each of a client's first {MAX_LARGE_CONNECTIONS} connections | {large} | The client queues. |
| Each further connection | {small} | The same, so submit on few connections. |
| Cancelled calls per connection | As many as may be open | The client is asked to reconnect. With grpcio, set `grpc.enable_retries` to 0, or a queued call can lose its deadline. |
| HTTP/2 SETTINGS frames | {MAX_SETTINGS_PER_SECOND} a second | The connection is closed. |
| Invalid signatures per client | {invalid_rate} a second | `busy` |
| Submissions in no batch | What the [lane](../internals/lanes.md) sends in 3 delay bounds | `busy`, last for the validator's own bank |
| Queued lookups per client | {MAX_QUEUED_LOOKUPS_PER_CLIENT}, for {QUEUE_TIMEOUT:?} each | `busy` |
| Unread results of a stream | {unread_size} | `UNAVAILABLE` |"
    )
}
