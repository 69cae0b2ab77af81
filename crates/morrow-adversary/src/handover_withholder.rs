//! Gives a handover's certificate to a few members only, so that an upgrade leaves neither protocol
//! version with a quorum.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{EpochMachine, Event, Input, NextEpoch, Now, Output, Validator};
use morrow_types::{Height, Message, Subject, ValidatorIndex};

enum Phase {
    /// No handover is final, and the wrapped machine is unrestricted.
    Waiting,
    /// The handover is final at this height. Only colluders get this member's stored vote for it.
    Withholding(Height),
    /// The recipients were sent the certificate at this time. Nothing else leaves.
    Delivered(Duration),
}

/// Wraps the machine of a hostile member.
pub struct HandoverWithholder {
    machine: Box<dyn EpochMachine>,
    colluders: Vec<ValidatorIndex>,
    recipients: Vec<ValidatorIndex>,
    wait_before_delivery: fn(),
    silence_member: Option<Box<dyn FnOnce() + Send>>,
    phase: Phase,
    now: Duration,
    outputs: VecDeque<Output>,
}

impl HandoverWithholder {
    /// `colluders` excludes this member. `silence_member` is called once the certificate has left,
    /// and must keep the epoch manager and the driver from disclosing it to anyone else.
    pub fn new(
        machine: Box<dyn EpochMachine>,
        colluders: Vec<ValidatorIndex>,
        recipients: Vec<ValidatorIndex>,
        silence_member: impl FnOnce() + Send + 'static,
    ) -> Self {
        Self {
            machine,
            colluders,
            recipients,
            wait_before_delivery: || {},
            silence_member: Some(Box::new(silence_member)),
            phase: Phase::Waiting,
            now: Duration::ZERO,
            outputs: VecDeque::new(),
        }
    }

    /// Calls `wait` when the member holds the certificate, and has not yet sent it.
    pub fn with_wait_before_delivery(mut self, wait: fn()) -> Self {
        self.wait_before_delivery = wait;
        self
    }

    fn filter_output(&mut self, output: Output) {
        match (&self.phase, &output) {
            (Phase::Delivered(_), _) => return,
            (_, Output::Event(Event::Sequenced { header, .. }))
                if header.view.get_offset() == 0 =>
            {
                self.phase = Phase::Withholding(header.height);
            }
            (&Phase::Withholding(height), Output::Event(Event::Certified(certificate)))
                if is_stored_subject(certificate.subject, height) =>
            {
                (self.wait_before_delivery)();
                let message = Message::Certificate(Arc::clone(certificate));
                self.outputs
                    .extend(address_copies(&self.recipients, &message));
                self.phase = Phase::Delivered(self.now);
            }
            (
                &Phase::Withholding(height),
                Output::Send { message, .. }
                | Output::Broadcast(message)
                | Output::BroadcastExcept { message, .. },
            ) if get_subject(message).is_some_and(|it| is_stored_subject(it, height)) => {
                return self
                    .outputs
                    .extend(address_copies(&self.colluders, message));
            }
            _ => {}
        }
        self.outputs.push_back(output);
    }
}

fn get_subject(message: &Message) -> Option<Subject> {
    match message {
        Message::Vote(vote) => Some(vote.subject),
        Message::Certificate(certificate) => Some(certificate.subject),
        _ => None,
    }
}

fn is_stored_subject(subject: Subject, expected: Height) -> bool {
    matches!(subject, Subject::Stored { height, .. } if height == expected)
}

fn address_copies(peers: &[ValidatorIndex], message: &Message) -> impl Iterator<Item = Output> {
    peers.iter().map(|&to| Output::Send {
        to,
        message: message.clone(),
    })
}

impl EpochMachine for HandoverWithholder {
    fn handle(&mut self, now: Now, input: Input) {
        self.now = now.monotonic;
        let Phase::Delivered(delivered_at) = self.phase else {
            return self.machine.handle(now, input);
        };
        // A driver sends the outputs of one instant before it reads its clock again.
        if let Some(silence_member) = self.silence_member.take_if(|_| self.now > delivered_at) {
            silence_member();
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        while let Some(output) = self.machine.poll_output() {
            self.filter_output(output);
        }
        self.outputs.pop_front()
    }

    fn get_deadline(&self) -> Duration {
        match (&self.phase, &self.silence_member) {
            (Phase::Delivered(time), Some(_)) => *time,
            (Phase::Delivered(_), None) => Duration::MAX,
            _ => self.machine.get_deadline(),
        }
    }

    fn set_next_epochs(&mut self, next_epochs: Vec<NextEpoch>) {
        self.machine.set_next_epochs(next_epochs);
    }

    fn get_validator(&self) -> &Validator {
        self.machine.get_validator()
    }

    fn get_validator_mut(&mut self) -> &mut Validator {
        self.machine.get_validator_mut()
    }

    fn into_validator(self: Box<Self>) -> Validator {
        self.machine.into_validator()
    }
}
