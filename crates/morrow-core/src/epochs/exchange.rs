//! Distributes packages and handovers. A member announces what it has, and the others fetch it.

use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_types::{
    Channel, Envelope, EpochRecord, EpochStatus, Handover, Inventory, LogVerifier, MemberId,
    Message, Package,
};

use super::manager::EpochManager;
use crate::io::{Output, Priority, Sender};
use crate::outcome::ChangeOutcome;
use crate::pacemaker::delays::{EPOCH_STEP_PERIOD, FETCH_TIMEOUT, get_heartbeat_period};

/// The limit on one peer's messages that wait for this validator to enter their epoch.
const MAX_EARLY_BYTES: usize = 256 << 10;

impl EpochManager {
    /// Sends `message` unless `to` has just had an answer of the same kind.
    pub(super) fn send_answer(&mut self, to: MemberId, message: Option<Message>) {
        let Some(message) = message else {
            return;
        };
        let (exchange, network) = (&mut self.epoch.exchange, &self.epoch.network);
        let next_at = exchange
            .next_answer_at
            .entry((to, message.get_kind_name()))
            .or_default();
        if self.now.monotonic >= *next_at {
            *next_at = self.now.monotonic
                + match message.get_channel() {
                    Channel::Control => network.get_delay(FETCH_TIMEOUT.0),
                    Channel::Bulk => get_heartbeat_period(network),
                };
            self.send_message(to, message);
        }
    }

    /// Sends `status` to members and non-member peers if it has changed, and repeats it during a change.
    pub(super) fn announce_status(&mut self, status: EpochStatus) {
        let (epoch, now) = (&mut self.epoch, self.now.monotonic);
        let is_changing =
            !status.packages.is_empty() || !epoch.departed.is_empty() || status.expects_answer;
        let is_due = match epoch.exchange.announced.as_deref() {
            None => is_changing || epoch.handover.is_some(),
            Some(announced) => {
                let repeat_at = epoch.exchange.announced_at + get_heartbeat_period(&epoch.network);
                status != *announced || (is_changing && now >= repeat_at)
            }
        };
        if !is_due {
            return;
        }
        let status = Arc::new(status);
        (epoch.exchange.announced, epoch.exchange.announced_at) = (Some(Arc::clone(&status)), now);
        let message = Message::EpochStatus(status);
        let non_member_peers = self.peers.iter().flat_map(|peers| &peers.non_member_peers);
        for non_member in BTreeSet::from_iter(non_member_peers.map(|(id, _)| *id)) {
            if non_member != self.setup.member {
                self.send_message(non_member, message.clone());
            }
        }
        let envelope = self.create_envelope(message);
        self.outputs.push_back(Output::Broadcast(envelope));
    }

    /// Asks `from` for its handover, and keeps its `envelope` of a later epoch, because peers cross
    /// a boundary at slightly different times.
    pub(super) fn receive_early_message(&mut self, from: Sender, envelope: Envelope) {
        let exchange = &mut self.epoch.exchange;
        exchange.sources.insert(from, true);
        self.step_at = self.step_at.min(exchange.next_round_at);
        if self.transition.is_none() && self.epoch.packages.pending.is_empty() {
            return;
        }
        let total_bytes = exchange.early_bytes.entry(from).or_default();
        let byte_count = borsh::object_length(&envelope).unwrap_or(MAX_EARLY_BYTES)
            + size_of::<(Sender, Envelope)>();
        if *total_bytes + byte_count <= MAX_EARLY_BYTES {
            *total_bytes += byte_count;
            exchange.early_messages.push((from, envelope));
        }
    }

    /// `from` must be a member or a joiner in this epoch.
    pub(super) fn receive_status(&mut self, from: Sender, status: Arc<EpochStatus>) {
        if status.expects_answer {
            // A status that expects an answer itself is repeated anyway.
            let own_status =
                (self.epoch.exchange.announced.clone()).filter(|it| !it.expects_answer);
            self.send_answer(from.member, own_status.map(Message::EpochStatus));
        }
        let epoch = &mut self.epoch;
        epoch
            .packages
            .record_status(from, status, self.now.monotonic);
        if epoch.packages.find_missing(&from).is_some() {
            epoch.exchange.sources.entry(from).or_insert(false);
        }
        self.step_at = self.now.monotonic;
    }

    pub(super) fn send_requests(&mut self) {
        let (now, network, exchange) = (
            self.now.monotonic,
            self.epoch.network,
            &mut self.epoch.exchange,
        );
        if now < exchange.next_round_at || !exchange.has_sources() {
            return;
        }
        exchange.next_round_at = now + network.get_delay(EPOCH_STEP_PERIOD.0);
        let packages = &self.epoch.packages;
        (exchange.sources)
            .retain(|source, is_ahead| *is_ahead || packages.find_missing(source).is_some());
        for (source, is_ahead) in exchange.take_round(now, get_heartbeat_period(&network)) {
            let request = if is_ahead {
                Some(Message::GetHandover)
            } else {
                self.epoch
                    .packages
                    .find_missing(&source)
                    .map(Message::GetPackage)
            };
            if let Some(request) = request {
                self.epoch.exchange.asked.insert(source);
                self.send_message(source.member, request);
            }
        }
    }

    pub(super) fn receive_package(&mut self, from: Sender, package: Arc<Package>) {
        if from.member != self.setup.member && !self.epoch.exchange.asked.remove(&from) {
            return;
        }
        let current = Arc::clone(&self.epoch.configuration);
        self.start_job(Priority::Bulk, move |worker| {
            worker.work.signature_count = package.approvals.len()
                + package.readiness.len()
                + package.skip_list.signatures.len();
            ChangeOutcome::Package(package.verify(&current).is_ok().then_some(package))
        });
    }

    /// `package` must be verified.
    pub(super) fn add_package(&mut self, package: Arc<Package>) {
        if package.configuration.change.parent == self.epoch.digest
            && self
                .epoch
                .packages
                .find_package(&package.compute_digest())
                .is_none()
        {
            let write_count = self.write_epoch_record(EpochRecord::Package(Arc::clone(&package)));
            self.epoch.packages.insert_package(package, write_count);
        }
    }

    /// Asks `from` for an earlier handover that its `inventory` lists, if storage lacks one.
    pub(super) fn request_earlier_handover(&mut self, from: Sender, inventory: &Inventory) {
        let (network, now) = (&self.epoch.network, self.now.monotonic);
        let (epoch, interval) = (network.get_epoch(), get_heartbeat_period(network));
        let source = (from.member, inventory);
        if let Some(request) = self.handovers.poll_request(source, epoch, now, interval) {
            self.epoch.exchange.asked.insert(from);
            self.send_message(from.member, request);
        }
    }

    /// A member that its peers refuse, or that knows none of their identities, cannot ask them,
    /// and gets their notices from the driver. Returns whether `handover` is the first notice of `from`.
    fn add_departure_notice(&mut self, from: Sender, handover: &Handover) -> bool {
        let epoch = &mut self.epoch;
        ((handover.configuration.change).has_departed(self.setup.member)
            || handover.get_epoch() > epoch.network.get_epoch())
            && epoch.configuration.change.find_index(from.member).is_some()
            && epoch.removal_senders.insert(from.member)
    }

    pub(super) fn receive_handover(&mut self, from: Sender, handover: Arc<Handover>) {
        self.admit_upgrade_notice(from, &handover);
        let is_accepted =
            self.epoch.exchange.asked.remove(&from) || self.add_departure_notice(from, &handover);
        if is_accepted
            && self.transition.is_none()
            && self.handovers.get(handover.get_epoch()).is_none()
        {
            let verifier = Arc::clone(&self.setup.log_verifier);
            let has_complete_links = self.rules.has_complete_links;
            self.start_job(Priority::Block, move |worker| {
                worker.work.certificate_count = handover.earlier_links.len() + 1;
                // A job changes no state, so a copy learns the keys of the links.
                let verifier = LogVerifier::clone(&verifier);
                let is_valid = verifier.add_handover(&handover).is_ok()
                    && has_complete_links(&verifier, &handover);
                ChangeOutcome::Handover(is_valid.then(|| handover.remove_extra_links()))
            });
        }
    }
}
