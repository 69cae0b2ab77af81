//! Records each transmission of a transfer and its answer, to explain a slow receipt.

use std::collections::HashMap;
use std::time::Instant;

use morrow_api::{Answer, BusyReason};
use morrow_types::ValidatorIndex;

use crate::Input;

/// One transmission of a transfer.
#[derive(Clone, Copy, Debug)]
pub struct AttemptRecord {
    /// The recipient.
    pub validator: ValidatorIndex,
    /// When the client queued it on the validator's stream.
    pub sent_at: Instant,
    /// The time and the name of the validator's unverified answer, or `disconnected`. It is `None`
    /// if the submission ended first.
    pub answer: Option<(Instant, &'static str)>,
}

/// The attempts of the traced submissions, by tag.
#[derive(Default)]
pub struct AttemptLog(HashMap<u64, Vec<AttemptRecord>>);

impl AttemptLog {
    pub fn start_trace(&mut self, tag: u64) {
        self.0.insert(tag, Vec::with_capacity(1));
    }

    pub fn finish_trace(&mut self, tag: u64) -> Vec<AttemptRecord> {
        self.0.remove(&tag).unwrap_or_default()
    }

    pub fn record_send(&mut self, sent_at: Instant, tag: u64, validator: ValidatorIndex) {
        if let Some(attempts) = self.0.get_mut(&tag) {
            attempts.push(AttemptRecord {
                validator,
                sent_at,
                answer: None,
            });
        }
    }

    pub fn record_input(&mut self, now: Instant, input: &Input) {
        let mut record = |tag, from, name| {
            if let Some(attempts) = self.0.get_mut(tag) {
                record_answer(attempts, from, (now, name));
            }
        };
        match input {
            Input::Answer { from, tag, answer } => record(tag, *from, get_answer_name(answer)),
            Input::Unsent { to, tag } => record(
                tag,
                *to,
                get_answer_name(&Answer::Busy(morrow_api::BusyReason::Overloaded)),
            ),
            Input::Expiry { from, tag, .. } => {
                record(tag, *from, get_answer_name(&Answer::Expired))
            }
            Input::Receipts {
                from, inclusions, ..
            } => {
                for (tag, _) in inclusions {
                    record(tag, *from, "receipt");
                }
            }
            Input::Heartbeat { .. }
            | Input::DelayEstimate { .. }
            | Input::Disconnected(_)
            | Input::Epoch(_)
            | Input::Credit { .. }
            | Input::Tick => {}
        }
    }

    pub fn record_disconnection(&mut self, now: Instant, validator: ValidatorIndex) {
        for attempts in self.0.values_mut() {
            record_answer(attempts, validator, (now, "disconnected"));
        }
    }
}

fn record_answer(
    attempts: &mut [AttemptRecord],
    from: ValidatorIndex,
    answer: (Instant, &'static str),
) {
    let mut unanswered = attempts.iter_mut().filter(|it| it.answer.is_none());
    if let Some(attempt) = unanswered.find(|attempt| attempt.validator == from) {
        attempt.answer = Some(answer);
    }
}

fn get_answer_name(answer: &Answer) -> &'static str {
    match answer {
        Answer::Receipt(_) => "receipt",
        Answer::Conflict(_) => "conflict",
        Answer::Expired => "expired",
        Answer::Invalid(_) => "invalid",
        Answer::Busy(BusyReason::Overloaded) => "busy_overloaded",
        Answer::Busy(BusyReason::Behind) => "busy_behind",
        Answer::Busy(BusyReason::TooEarly) => "busy_too_early",
        Answer::Busy(BusyReason::PastDeadline) => "busy_past_deadline",
        Answer::Busy(BusyReason::RateLimited) => "busy_rate_limited",
        Answer::Pruned => "pruned",
        Answer::NotYetKnown => "not_yet_known",
    }
}
