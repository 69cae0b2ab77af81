//! Notices gaps and restarts in the numbered statements of each peer.
//!
//! A statement is broadcast once. A validator that misses a message asks for a snapshot, so nothing
//! is repeated on a timer.

use std::time::Duration;

use morrow_types::{Message, ValidatorIndex, ValidatorSet};

use crate::io::Context;
use crate::pacemaker::delays::RESEND_PERIOD;

/// Numbers start at a random value, so one that is further away is from another process.
const MAX_NUMBER_DISTANCE: u64 = 1 << 40;

fn is_same_process(left: u64, right: u64) -> bool {
    left.wrapping_sub(right).cast_signed().unsigned_abs() <= MAX_NUMBER_DISTANCE
}

/// The numbered messages from one peer.
#[derive(Clone, Copy, Default)]
struct Stream {
    /// The number of the latest snapshot.
    snapshot_number: Option<u64>,
    /// The first and the last number of the latest run of consecutive messages that all still count.
    run: Option<(u64, u64)>,
    is_snapshot_requested: bool,
    next_request_at: Duration,
    next_answer_at: Duration,
}

impl Stream {
    fn has_gap(&self) -> bool {
        self.run.is_some_and(|(first, _)| {
            let overlap =
                (self.snapshot_number).map(|number| number.wrapping_sub(first).wrapping_add(1));
            overlap.is_none_or(|overlap| overlap > MAX_NUMBER_DISTANCE)
        })
    }
}

pub(super) struct StatementStreams {
    streams: Vec<Stream>,
    /// The peers whose earlier process may still have statements counted.
    restarted: ValidatorSet,
}

impl StatementStreams {
    pub fn new(validator_count: usize) -> Self {
        Self {
            streams: vec![Stream::default(); validator_count],
            restarted: ValidatorSet::default(),
        }
    }

    pub fn record_message(&mut self, io: &mut Context, from: ValidatorIndex, number: u64) {
        let run = &mut self.streams[from.as_usize()].run;
        if run.is_some_and(|(_, last)| !is_same_process(number, last)) {
            self.restarted.insert(from);
        }
        *run = match *run {
            Some((first, last)) if number.wrapping_sub(last) <= 1 => Some((first, number)),
            _ => Some((number, number)),
        };
        self.request_snapshot(io, from);
    }

    /// Returns whether the snapshot was requested from the process that sent it.
    pub fn record_snapshot(&mut self, from: ValidatorIndex, number: u64) -> bool {
        let stream = &mut self.streams[from.as_usize()];
        let is_expected = stream.is_snapshot_requested
            && stream
                .run
                .is_some_and(|(_, last)| is_same_process(number, last));
        if is_expected {
            (stream.snapshot_number, stream.is_snapshot_requested) = (Some(number), false);
        }
        is_expected
    }

    /// Call when statements of `peer` were dropped here, so that a snapshot must restore them.
    pub fn record_loss(&mut self, peer: ValidatorIndex) {
        let stream = &mut self.streams[peer.as_usize()];
        stream.run = stream.run.map(|(_, last)| (last.wrapping_add(1), last));
        stream.snapshot_number = None;
    }

    /// Returns the peers that have restarted since the last call. The caller drops their statements.
    pub fn take_restarted(&mut self) -> ValidatorSet {
        let restarted = std::mem::take(&mut self.restarted);
        for peer in restarted.iter() {
            self.record_loss(peer);
        }
        restarted
    }

    /// Returns whether `peer` gets a snapshot. It may ask twice as often as an honest peer does.
    pub fn record_request(&mut self, io: &Context, peer: ValidatorIndex) -> bool {
        let next_answer_at = &mut self.streams[peer.as_usize()].next_answer_at;
        let is_allowed = io.now >= *next_answer_at;
        if is_allowed {
            *next_answer_at = io.now + io.get_delay(RESEND_PERIOD) / 2;
        }
        is_allowed
    }

    /// Asks `peer` for a snapshot if it has a gap, at most once per resend period.
    pub fn request_snapshot(&mut self, io: &mut Context, peer: ValidatorIndex) {
        let stream = &mut self.streams[peer.as_usize()];
        if stream.has_gap()
            && io.now >= stream.next_request_at
            && !io.is_inactive(peer)
            && !self.restarted.contains(peer)
        {
            stream.next_request_at = io.now + io.get_delay(RESEND_PERIOD);
            stream.is_snapshot_requested = true;
            io.send(peer, Message::GetReports);
        }
    }
}
