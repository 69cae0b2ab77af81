//! What the node does at an upgrade: it restarts with the next binary, connects only to peers of
//! its own protocol version, and sends upgrade notices to those of earlier ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use morrow_adversary::HandoverWithholder;
use morrow_core::{MachineFactory, ProtocolSupport};
use morrow_types::{Envelope, Handover, MemberId, Message, WIRE_FORMAT_VERSION};

use super::{Action, World};
use crate::scenario::Role;
use crate::time::{MILLISECOND, Micros};

/// The time from entering an epoch of a later version until the process stops.
const SWITCH_DELAY: Micros = 10 * MILLISECOND;
/// The range of times that the next binary takes to start.
const MIN_START_TIME: Micros = 300 * MILLISECOND;
const MAX_START_TIME: Micros = 1_500 * MILLISECOND;
/// The time after a handover in which a first member switches, and another one after its notice.
pub(super) const MAX_UPGRADE_TIME: Micros = 2 * MAX_START_TIME + 1_000 * MILLISECOND;

/// The binary that a process runs. Like the key directory that records it, it survives a wipe.
pub(super) struct Binary {
    protocol_version: u32,
    /// Set once a hostile member has delivered the certificate that it withheld.
    is_silent: Arc<AtomicBool>,
}

impl Default for Binary {
    fn default() -> Self {
        Self {
            protocol_version: WIRE_FORMAT_VERSION,
            is_silent: Arc::default(),
        }
    }
}

impl Binary {
    pub fn to_protocol_support(&self) -> ProtocolSupport {
        ProtocolSupport {
            version: self.protocol_version,
            can_switch_to: Box::new(|_| true),
        }
    }
}

impl World<'_, '_> {
    fn get_binary(&self, process: u16) -> &Binary {
        &self.processes[usize::from(process)].binary
    }

    /// Returns the protocol version of the epoch that `process` is in, if its binary lacks it.
    fn find_required_version(&self, process: u16) -> Option<u32> {
        let table = self.processes[usize::from(process)].peers.as_ref()?;
        let version = table.configuration.change.protocol_version;
        (version > self.get_binary(process).protocol_version).then_some(version)
    }

    pub(super) fn schedule_switch(&mut self, process: u16) {
        if self.find_required_version(process).is_some() {
            (self.queue).push(self.now + SWITCH_DELAY, Action::SwitchBinary { process });
        }
    }

    pub(super) fn switch_binary(&mut self, process: u16) {
        let Some(version) = self.find_required_version(process) else {
            return;
        };
        self.stop_process(process, "upgrade");
        self.get_process(process).binary.protocol_version = version;
        let start_at = self.now + self.random.u64(MIN_START_TIME..=MAX_START_TIME);
        self.queue.push(start_at, Action::StartBinary { process });
    }

    /// Returns whether the binaries of the two processes let `message` pass.
    pub(super) fn are_binaries_compatible(
        &self,
        sender: u16,
        receiver: u16,
        message: &Message,
    ) -> bool {
        let [sender, receiver] = [sender, receiver].map(|process| self.get_binary(process));
        let is_notice = matches!(message, Message::Handover(handover)
            if handover.configuration.change.protocol_version > receiver.protocol_version);
        !sender.is_silent.load(Ordering::Relaxed)
            && (sender.protocol_version == receiver.protocol_version || is_notice)
    }

    /// Models one round of handshakes between honest processes and peers of earlier versions.
    pub(super) fn send_upgrade_notices(&mut self) {
        if self.epochs.handovers.is_empty() {
            return;
        }
        for sender in 0..self.processes.len() as u16 {
            for receiver in 0..self.processes.len() as u16 {
                if let Some(notice) = self.create_upgrade_notice(sender, receiver) {
                    let to = self.get_process(receiver).validator;
                    self.send_message(sender, Some(to), notice);
                }
            }
        }
    }

    fn create_upgrade_notice(&self, sender: u16, receiver: u16) -> Option<Envelope> {
        let [sender, receiver] = [sender, receiver].map(|it| &self.processes[usize::from(it)]);
        let version = receiver.binary.protocol_version;
        if sender.binary.protocol_version <= version
            || sender.role != Role::Honest
            || sender.pause_count > 0
        {
            return None;
        }
        let sender_epoch = sender.peers.as_ref()?.configuration.change.epoch;
        let handovers = &self.epochs.handovers;
        let known_count = handovers.partition_point(|it| it.get_epoch() <= sender_epoch);
        let handover = Handover::find_upgrade(&handovers[..known_count], version)?;
        let epoch = receiver.peers.as_ref()?.configuration.change.epoch;
        Some(Envelope::new(epoch, Message::Handover(handover.clone())))
    }

    /// Makes a hostile `process` withhold each handover whose change has `certificate_recipients`.
    pub(super) fn withhold_handovers(
        &self,
        process: u16,
        mut create_machine: MachineFactory,
    ) -> MachineFactory {
        if self.processes[usize::from(process)].role != Role::Byzantine {
            return create_machine;
        }
        let (changes, mut colluders) = (
            self.scenario.changes.clone(),
            self.scenario.byzantine.clone(),
        );
        colluders.retain(|id| *id != process);
        let is_silent = self.get_binary(process).is_silent.clone();
        Box::new(move |start| {
            let current = &start.configuration.change;
            let next = changes.get(current.epoch as usize);
            let Some(next) = next.filter(|next| !next.certificate_recipients.is_empty()) else {
                return create_machine(start);
            };
            let [colluders, recipients] = [&colluders, &next.certificate_recipients].map(|ids| {
                ids.iter()
                    .filter_map(|id| current.find_index(MemberId(*id)))
                    .collect()
            });
            let is_silent = is_silent.clone();
            let silence_member = move || is_silent.store(true, Ordering::Relaxed);
            Box::new(HandoverWithholder::new(
                create_machine(start),
                colluders,
                recipients,
                silence_member,
            ))
        })
    }
}
