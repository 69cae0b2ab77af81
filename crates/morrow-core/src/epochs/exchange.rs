//! Distributes packages and handovers. A member announces what it has, and the others fetch it.

use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_types::{Channel, EpochStatus, Handover, MemberId, Message, Package};

use super::manager::{EpochManager, ManagerOutcome};
use crate::io::{Output, Priority};
use crate::policy::delays::{EPOCH_STEP_PERIOD, FETCH_TIMEOUT, get_heartbeat_period};

/// The limit on one peer's messages that wait for this validator to enter their epoch.
const MAX_EARLY_BYTES: usize = 256 << 10;

impl EpochManager {
    fn send(&mut self, to: MemberId, message: Message) {
        self.outputs.push_back(Output::Send {
            to: to.to_address(),
            message,
        });
    }

    /// Sends `message` unless `to` has just had an answer of the same kind.
    pub(super) fn send_answer(&mut self, to: MemberId, message: Option<Message>) {
        let Some(message) = message else {
            return;
        };
        let next_at = self
            .epoch
            .exchange
            .next_answer_at
            .entry((to, message.get_kind_name()))
            .or_default();
        if self.now.monotonic >= *next_at {
            *next_at = self.now.monotonic
                + match message.get_channel() {
                    Channel::Control => self.epoch.network.get_delay(FETCH_TIMEOUT.0),
                    Channel::Bulk => get_heartbeat_period(&self.epoch.network),
                };
            self.send(to, message);
        }
    }

    /// Sends `status` to members and guests if it has changed, and repeats it during a change.
    pub(super) fn announce_status(&mut self, status: Arc<EpochStatus>) {
        let (epoch, now) = (&mut self.epoch, self.now.monotonic);
        let is_repeated = (!status.packages.is_empty() || !epoch.departed.is_empty())
            && now >= epoch.exchange.announced_at + get_heartbeat_period(&epoch.network);
        if status == epoch.exchange.announced && !is_repeated {
            return;
        }
        (epoch.exchange.announced, epoch.exchange.announced_at) = (Arc::clone(&status), now);
        let message = Message::EpochStatus(status);
        let guests = self.peers.iter().flat_map(|peers| &peers.guests);
        for guest in BTreeSet::from_iter(guests.map(|(id, _)| *id)) {
            if guest != self.get_member() {
                self.send(guest, message.clone());
            }
        }
        self.outputs.push_back(Output::Broadcast(message));
    }

    /// Reacts to a message that shows `from` to be in another `epoch`.
    pub(super) fn observe_epoch(&mut self, from: MemberId, epoch: u64) {
        let own_epoch = self.epoch.network.get_epoch();
        if epoch < own_epoch {
            let status = Arc::clone(&self.epoch.exchange.announced);
            self.send_answer(from, Some(Message::EpochStatus(status)));
        } else {
            self.epoch.exchange.sources.insert(from, true);
            self.step_at = self.step_at.min(self.epoch.exchange.next_request_at);
        }
    }

    /// Keeps a message of a later epoch, because peers cross a boundary at slightly different times.
    pub(super) fn keep_early_message(&mut self, from: MemberId, epoch: u64, message: Message) {
        if self.transition.is_none() && self.epoch.packages.pending.is_empty() {
            return;
        }
        let exchange = &mut self.epoch.exchange;
        let total_bytes = exchange.early_bytes.entry(from).or_default();
        let byte_count =
            borsh::object_length(&message).unwrap_or(MAX_EARLY_BYTES) + size_of::<Message>();
        if *total_bytes + byte_count <= MAX_EARLY_BYTES {
            *total_bytes += byte_count;
            exchange.early_messages.push((from, epoch, message));
        }
    }

    pub(super) fn receive_status(&mut self, from: MemberId, status: Arc<EpochStatus>) {
        if status.epoch != self.epoch.network.get_epoch() {
            return self.observe_epoch(from, status.epoch);
        }
        let epoch = &mut self.epoch;
        epoch
            .packages
            .record_status(from, status, self.now.monotonic);
        if epoch.packages.find_missing(from).is_some() {
            epoch.exchange.sources.entry(from).or_insert(false);
        }
        self.step_at = self.now.monotonic;
    }

    pub(super) fn send_request(&mut self) {
        while self.now.monotonic >= self.epoch.exchange.next_request_at
            && let Some((source, is_ahead)) = self.epoch.exchange.pop_source()
        {
            let request = match is_ahead {
                true => Some(Message::GetHandover),
                false => self
                    .epoch
                    .packages
                    .find_missing(source)
                    .map(Message::GetPackage),
            };
            if let Some(request) = request {
                self.epoch.exchange.next_request_at =
                    self.now.monotonic + self.epoch.network.get_delay(EPOCH_STEP_PERIOD.0);
                self.epoch.exchange.asked.insert(source);
                self.send(source, request);
            }
        }
    }

    pub(super) fn receive_package(&mut self, from: MemberId, package: Arc<Package>) {
        if from != self.get_member() && !self.epoch.exchange.asked.remove(&from) {
            return;
        }
        let current = Arc::clone(&self.epoch.configuration);
        self.start_job(Priority::Bulk, move |worker| {
            worker.work.signature_count = package.approvals.len() + package.readiness.len();
            ManagerOutcome::Package(package.verify(&current).is_ok().then_some(package))
        });
    }

    pub(super) fn receive_handover(&mut self, from: MemberId, handover: Arc<Handover>) {
        if self.epoch.exchange.asked.remove(&from) && self.transition.is_none() {
            self.start_job(Priority::Block, move |worker| {
                worker.work.certificate_count = 1;
                ManagerOutcome::Handover(
                    handover
                        .verify(worker.network, worker.verifier)
                        .is_ok()
                        .then_some(handover),
                )
            });
        }
    }
}
