//! Passes links and messages to a mesh from other threads.

use std::sync::Arc;

use crossbeam_channel::Sender;
use morrow_types::{Configuration, Envelope, MemberId};
use prometheus::IntCounter;
use tokio::sync::Notify;

use super::Wakeup;
use super::link::Link;

/// Who receives a message.
#[derive(Clone, Debug)]
pub enum Destination {
    Peer(MemberId),
    All,
    AllExcept(Vec<MemberId>),
}

#[derive(Clone)]
pub struct MeshHandle {
    pub(super) links: Sender<(MemberId, Link)>,
    pub(super) messages: Sender<(Destination, Envelope)>,
    pub(super) epochs: Sender<Arc<Configuration>>,
    pub(super) wakeup: Arc<Wakeup>,
    pub(super) turn_ends: Arc<Notify>,
    pub(super) dropped_messages: IntCounter,
}

impl MeshHandle {
    /// Queues `message`, or drops it if the queue is full.
    pub fn send(&self, destination: Destination, message: Envelope) {
        if self.messages.try_send((destination, message)).is_err() {
            self.dropped_messages.inc();
        }
    }

    /// Wakes the mesh's thread if a message is queued.
    pub fn flush(&self) {
        if !self.messages.is_empty() {
            self.wakeup.notify();
        }
    }

    /// See [`super::Mesh::enter_epoch`].
    pub fn enter_epoch(&self, configuration: Arc<Configuration>) {
        if self.epochs.send(configuration).is_ok() {
            self.wakeup.notify();
        }
    }

    /// Waits until the mesh has made a whole turn, beyond the one in progress.
    pub(super) async fn wait_for_turn(&self) {
        for _ in 0..2 {
            let turn_end = self.turn_ends.notified();
            self.wakeup.notify();
            turn_end.await;
        }
    }

    pub(super) fn attach(&self, peer: MemberId, link: Link) {
        // A link that does not fit is closed, and the connector dials again.
        if self.links.try_send((peer, link)).is_ok() {
            self.wakeup.notify();
        }
    }
}
