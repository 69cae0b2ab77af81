//! Congestion control for the bulk channel.
//!
//! A timeout cannot tell lost data from queued data, and repeating queued data makes it later
//! still. So a *probe* follows the data on the bulk channel, and the peer echoes it on the control
//! channel. An echo shows that everything sent before the probe has arrived or is lost.

use std::time::Duration;

use morrow_types::{Message, ValidatorIndex};

use crate::context::Context;

/// A link is congested once a probe has had no echo for this long, in percent of Δ.
const MAX_ECHO_DELAY: u32 = 300;

#[derive(Clone, Copy, Default)]
struct Link {
    /// The send time of the latest echoed probe.
    echoed: Option<Duration>,
    /// The send time of the probe that follows an answer, until it is echoed.
    awaited: Option<Duration>,
}

/// The state of the bulk channel to each peer.
pub(crate) struct Probes(Vec<Link>);

impl Probes {
    pub fn new(validator_count: usize) -> Self {
        Self(vec![Link::default(); validator_count])
    }
}

fn to_micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl Context {
    pub fn broadcast_probe(&mut self) {
        self.broadcast(Message::Probe(to_micros(self.now)));
    }

    /// A false echo only makes this validator send its sender data that it could have requested.
    /// Returns whether a quorum has now echoed the probe.
    pub fn receive_echo(&mut self, from: ValidatorIndex, sent_at_micros: u64) -> bool {
        let link = &mut self.probes.0[from.as_usize()];
        let sent_at = Duration::from_micros(sent_at_micros.saturating_add(1)).min(self.now);
        link.echoed = link.echoed.max(Some(sent_at));
        link.awaited.take_if(|awaited| *awaited <= sent_at);
        self.is_drained(sent_at)
    }

    /// Returns whether a quorum has received or lost all that was sent before a probe at `time`.
    pub fn is_drained(&self, time: Duration) -> bool {
        let echoes = self
            .probes
            .0
            .iter()
            .filter(|link| link.echoed >= Some(time));
        echoes.count() + 1 >= self.network.quorum
    }

    /// Calls `send_answer` unless an earlier answer is still queued for `peer`, who then retries.
    pub fn answer_in_bulk(&mut self, peer: ValidatorIndex, send_answer: impl FnOnce(&mut Self)) {
        let awaited = self.probes.0[peer.as_usize()].awaited;
        let is_congested = awaited.is_some_and(|at| self.now > at + self.get_delay(MAX_ECHO_DELAY));
        if !is_congested {
            send_answer(self);
        }
        // The awaited probe may have been lost with its connection.
        if is_congested || awaited.is_none() {
            self.probes.0[peer.as_usize()].awaited = awaited.or(Some(self.now));
            self.send(peer, Message::Probe(to_micros(self.now)));
        }
    }
}
