//! Turns messages into frames and back, with broadcast reports in their compressed form.

use std::io;
use std::time::Instant;

use bytes::Bytes;
use morrow_types::{
    Channel, Envelope, EnvelopeDecoder, Message, Report, ReportEncoder, STATEMENT_BYTES,
};

use super::frame::{HEADER_BYTES, encode_frame, wrap_payload};
use super::handle::Destination;
use super::link::Link;
use crate::metrics::TrafficMetrics;

/// One message on its way to the links. Each form of its frame is encoded at most once.
pub struct OutboundMessage<'a> {
    envelope: &'a Envelope,
    /// Present in a broadcast report, which is the only kind that all links share.
    report: Option<&'a Report>,
    encoder: &'a mut ReportEncoder,
    /// For links without the encoder's whole history, and for those with it.
    frames: [Option<Bytes>; 2],
}

impl<'a> OutboundMessage<'a> {
    pub fn new(
        destination: &Destination,
        envelope: &'a Envelope,
        encoder: &'a mut ReportEncoder,
    ) -> Self {
        let report = match (destination, &envelope.message) {
            (Destination::All, Message::Report(report)) => Some(&**report),
            _ => None,
        };
        Self {
            envelope,
            report,
            encoder,
            frames: [None, None],
        }
    }

    /// Queues the message on `link`, and returns its frame, unless the queue would exceed `limit`.
    pub fn try_enqueue(&mut self, now: Instant, link: &mut Link, limit: usize) -> Option<&Bytes> {
        let (encoder, epoch) = (&*self.encoder, self.envelope.epoch);
        let has_history = self.report.is_some() && encoder.has_history(&link.sent_ids);
        let frame =
            self.frames[usize::from(has_history)].get_or_insert_with(|| match self.report {
                Some(report) => wrap_payload(&encoder.encode_report(epoch, report, has_history)),
                None => encode_frame(self.envelope),
            });
        if !link.try_enqueue(now, frame, limit) {
            return None;
        }
        if let Some(report) = self.report {
            encoder.record_send(&mut link.sent_ids, report);
        }
        Some(frame)
    }

    /// Ends the message, and returns the size of its smallest frame.
    pub fn finish(self) -> usize {
        if let Some(report) = self.report {
            self.encoder.record_report(report);
        }
        (self.frames.iter().flatten().map(Bytes::len).min()).unwrap_or(0)
    }
}

/// Decodes a link's next message, and adds to `cost` the bytes that compression has saved.
pub fn decode_message(
    channel: Channel,
    decoder: &mut EnvelopeDecoder,
    payload: &[u8],
    metrics: &mut TrafficMetrics,
    cost: &mut usize,
) -> io::Result<Envelope> {
    let envelope = match channel {
        // The statements of a malformed report may have been expanded before its error was found.
        Channel::Control => (decoder.decode_envelope(payload)).inspect_err(|_| {
            *cost += (payload.len() * STATEMENT_BYTES).min(channel.get_max_message_bytes())
        })?,
        Channel::Bulk => borsh::from_slice(payload)?,
    };
    let message = &envelope.message;
    if let Message::Report(report) = message {
        let statement_count = report.held.len() + report.available.len();
        *cost += (statement_count * STATEMENT_BYTES).saturating_sub(payload.len());
    }
    if message.get_channel() != channel {
        let kind = message.get_kind_name();
        return Err(io::Error::other(format!("{kind} on channel {channel:?}")));
    }
    metrics
        .received
        .record(message, HEADER_BYTES + payload.len(), 1);
    Ok(envelope)
}
