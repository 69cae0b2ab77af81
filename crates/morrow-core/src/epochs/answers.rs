//! Charges each message to its sender's budget, and paces the bulk answers.

use morrow_types::{Channel, Envelope, MemberId, Message};

use super::manager::EpochManager;
use crate::flow::cost::{MessageCost, get_message_cost};
use crate::flow::measure_answer;
use crate::io::{Output, Sender};

impl EpochManager {
    /// Handles `envelope`, unless its sender has exceeded its budget.
    #[inline]
    pub(super) fn admit_envelope(&mut self, sender: Sender, envelope: Envelope) {
        let (now, first_output) = (self.now.monotonic, self.outputs.len());
        let cost = get_message_cost(&envelope.message);
        self.budgets
            .observe_message(now, sender.member, &envelope.message);
        if !self.budgets.charge_message(now, sender.member, cost) {
            return;
        }
        // A probe is about the connection, so it is acknowledged whatever its epoch is.
        if let Message::Probe(sent_at_ns) = envelope.message {
            self.receive_envelope(sender, envelope);
            self.send_message(sender.member, Message::ProbeAcknowledgement(sent_at_ns));
        } else {
            self.receive_envelope(sender, envelope);
        }
        if matches!(cost, MessageCost::Request(_)) {
            self.charge_answers(sender.member, first_output);
        }
    }

    /// Charges `requester` for its answers from position `first_output` on, and queues the bulk ones.
    fn charge_answers(&mut self, requester: MemberId, first_output: usize) {
        let now = self.now.monotonic;
        for output in self.outputs.split_off(first_output) {
            if measure_answer(&output).is_some_and(|(to, _)| to == requester) {
                self.outputs.extend(self.budgets.queue_answer(now, output));
                continue;
            }
            if let Output::Send { to, message } = &output
                && *to == requester
                && message.message.get_channel() == Channel::Control
            {
                self.budgets
                    .charge_control_answer(now, requester, &message.message);
            }
            self.outputs.push_back(output);
        }
        self.send_bulk_answers();
    }

    pub(super) fn send_bulk_answers(&mut self) {
        while let Some((answer, probe)) = self.budgets.pop_answer(self.now.monotonic) {
            self.outputs.push_back(answer);
            self.outputs.extend(probe);
        }
    }

    pub(super) fn record_served_chunk(&mut self, to: MemberId, byte_count: usize) {
        let probe = (self.budgets).record_served_chunk(self.now.monotonic, to, byte_count);
        self.outputs.extend(probe);
        self.send_bulk_answers();
    }
}
