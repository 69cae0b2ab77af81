//! Turns a frame's payload into a message.

use std::io;

use morrow_types::{Channel, Envelope};

use super::frame::HEADER_BYTES;
use crate::metrics::TrafficMetrics;

/// Decodes a message, which must belong on `channel`.
pub fn decode_message(
    channel: Channel,
    payload: &[u8],
    metrics: &mut TrafficMetrics,
) -> io::Result<Envelope> {
    let envelope: Envelope = borsh::from_slice(payload)?;
    let message = &envelope.message;
    if message.get_channel() != channel {
        let kind = message.get_kind_name();
        return Err(io::Error::other(format!("{kind} on channel {channel:?}")));
    }
    metrics
        .received
        .record(message, HEADER_BYTES + payload.len(), 1);
    Ok(envelope)
}
