//! What the submitter believes, one answer at a time. With 7 validators, f + 1 is 3.

use std::time::Duration;

use morrow_client::{
    Answer, BusyReason, Input, Outcome, Output, Submitter, SubmitterConfig, UnknownCause,
};
use morrow_crypto::Signature;
use morrow_types::{Parameters, Receipt, Transfer, ValidatorIndex};

use crate::support::{
    START_UNIX_MS, TestLog, create_fields, get_key, sign_transfer, sign_transfers,
};

const HOUR_MS: u64 = 3_600_000;

struct Script {
    log: TestLog,
    submitter: Submitter<()>,
    now: Duration,
    recipients: Vec<u16>,
    outcome: Option<Outcome>,
}

impl Script {
    fn new(configure: impl FnOnce(&mut SubmitterConfig)) -> Self {
        let log = TestLog::new(7, Parameters::default());
        let mut config = SubmitterConfig::new(&log.network);
        config.silence_timeout = Duration::MAX;
        configure(&mut config);
        let submitter = Submitter::new(log.network, log.verifier.clone(), config, Duration::ZERO);
        Self {
            log,
            submitter,
            now: Duration::ZERO,
            recipients: Vec::new(),
            outcome: None,
        }
    }

    fn submit(&mut self, transfer: Transfer) {
        self.submitter
            .submit(self.now, START_UNIX_MS, transfer, ValidatorIndex(0), ());
        self.handle(Input::Tick);
    }

    fn submit_signed(&mut self, created_ms: u64) -> Transfer {
        let transfer = sign_transfer(&self.log.network, created_ms, 0);
        self.submit(transfer.clone());
        transfer
    }

    fn handle(&mut self, input: Input) {
        self.submitter.handle(self.now, input);
        while let Some(output) = self.submitter.poll_output(self.now) {
            match output {
                Output::Send { to, .. } => self.recipients.push(to.0),
                Output::Done { outcome, .. } => assert_eq!(self.outcome.replace(outcome), None),
            }
        }
    }

    fn answer(&mut self, from: u16, answer: Answer) {
        self.handle(Input::Answer {
            from: ValidatorIndex(from),
            tag: 0,
            answer,
        });
    }

    fn run_until_done(&mut self) {
        while let Some(deadline) = self.submitter.get_deadline() {
            self.now = deadline;
            self.handle(Input::Tick);
        }
    }

    /// Orders `transfer` first in a block of five.
    fn order(&mut self, transfer: Transfer) -> Receipt {
        let transfers = [vec![transfer], sign_transfers(&self.log.network, 1..5)].concat();
        self.log
            .append_block(START_UNIX_MS, &transfers)
            .get_receipt(0)
            .unwrap()
    }
}

#[test]
fn altered_receipt_is_refused_and_causes_failover() {
    let alterations: [fn(&mut Receipt, &TestLog); 7] = [
        |receipt, _| receipt.position += 1,
        |receipt, _| receipt.path[0].0[0] ^= 1,
        |receipt, _| receipt.path.truncate(1),
        |receipt, _| receipt.certified.header.first_sequence += 1,
        |receipt, _| receipt.certified.header.height.0 += 1,
        |receipt, log| receipt.certified.certificate = log.network.initial_seed,
        |receipt, log| *receipt = log.blocks[0].get_receipt(1).unwrap(),
    ];
    for alter in alterations {
        let mut script = Script::new(|_| {});
        let transfer = script.submit_signed(START_UNIX_MS);
        let receipt = script.order(transfer);
        let mut altered = receipt.clone();
        alter(&mut altered, &script.log);
        script.answer(0, Answer::Conflict(altered));
        assert_eq!(
            (&script.outcome, &script.recipients[..]),
            (&None, &[0, 1][..])
        );
        script.answer(1, Answer::Receipt(receipt.clone()));
        assert_eq!(script.outcome, Some(Outcome::Acknowledged(receipt)));
    }
}

#[test]
fn cached_certificate_does_not_cover_another_header_of_its_height() {
    let mut script = Script::new(|_| {});
    let mut receipt = script.order(sign_transfer(&script.log.network, START_UNIX_MS, 0));
    let mut verifier =
        morrow_client::ReceiptVerifier::new(script.log.network, script.log.verifier.clone());
    assert!(verifier.verify(&receipt).is_ok());
    receipt.certified.header.first_sequence += 1;
    assert!(verifier.verify(&receipt).is_err());
}

#[test]
fn contents_decide_between_receipt_and_conflict() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    let mut fields = create_fields(START_UNIX_MS, 0);
    fields.amount += 1;
    let receipt = script.order(fields.sign(&script.log.network, get_key()).unwrap());
    script.answer(0, Answer::Receipt(receipt.clone()));
    assert_eq!(script.outcome, Some(Outcome::Conflict(receipt)));

    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    let resigned =
        create_fields(START_UNIX_MS, 0).sign_with(&script.log.network, |_| Signature([9; 64]));
    let receipt = script.order(resigned.unwrap());
    script.answer(0, Answer::Conflict(receipt.clone()));
    assert_eq!(script.outcome, Some(Outcome::Acknowledged(receipt)));
}

#[test]
fn expired_needs_three_distinct_validators() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS - HOUR_MS);
    for from in [0, 0, 1, 1, 0] {
        script.answer(from, Answer::Expired);
    }
    assert_eq!(script.outcome, None);
    assert_eq!(
        script.recipients,
        [0, 1, 2],
        "the confirmations are requested at once"
    );
    script.answer(2, Answer::Expired);
    assert_eq!(script.outcome, Some(Outcome::Expired));
}

#[test]
fn earlier_refusals_do_not_delay_the_confirmation_of_an_expiry() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS - HOUR_MS);
    for _ in 0..10 {
        let (attempt_count, from) = (script.recipients.len(), *script.recipients.last().unwrap());
        script.answer(from, Answer::Busy(BusyReason::Behind));
        while script.recipients.len() == attempt_count {
            script.now = script.submitter.get_deadline().unwrap();
            script.handle(Input::Tick);
        }
    }
    for _ in 0..3 {
        script.answer(*script.recipients.last().unwrap(), Answer::Expired);
    }
    assert_eq!(script.outcome, Some(Outcome::Expired));
}

#[test]
fn receipt_overrides_false_expired_from_f_validators() {
    let mut script = Script::new(|_| {});
    let transfer = script.submit_signed(START_UNIX_MS - HOUR_MS);
    let receipt = script.order(transfer);
    script.answer(0, Answer::Expired);
    script.answer(1, Answer::Expired);
    script.answer(2, Answer::Receipt(receipt.clone()));
    assert_eq!(script.outcome, Some(Outcome::Acknowledged(receipt)));
}

#[test]
fn premature_expired_does_not_multiply_traffic() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    script.answer(0, Answer::Expired);
    assert_eq!(script.recipients, [0, 1]);
}

#[test]
fn only_the_trusted_validator_is_believed_alone() {
    let mut script = Script::new(|config| config.trusted = Some(ValidatorIndex(1)));
    script.submit_signed(START_UNIX_MS - HOUR_MS);
    script.answer(0, Answer::Expired);
    assert_eq!(script.outcome, None);
    script.answer(1, Answer::Expired);
    assert_eq!(script.outcome, Some(Outcome::Expired));
}

#[test]
fn expired_from_a_short_node_list_is_unknown() {
    let mut script = Script::new(|config| config.validators.truncate(2));
    script.submit_signed(START_UNIX_MS - HOUR_MS);
    script.answer(0, Answer::Expired);
    script.answer(1, Answer::Expired);
    assert_eq!(
        script.outcome,
        Some(Outcome::Unknown(UnknownCause::UnconfirmedExpiry))
    );
}

#[test]
fn invalid_is_checked_locally() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    script.answer(0, Answer::Invalid(String::new()));
    assert_eq!(
        (&script.outcome, &script.recipients[..]),
        (&None, &[0, 1][..])
    );

    let mut script = Script::new(|_| {});
    let unsigned =
        create_fields(START_UNIX_MS, 0).sign_with(&script.log.network, |_| Signature([0; 64]));
    script.submit(unsigned.unwrap());
    script.answer(0, Answer::Invalid(String::new()));
    assert_eq!(script.outcome, Some(Outcome::Invalid));
}

#[test]
fn invalid_counts_after_the_attempt_has_moved_to_another_validator() {
    let mut script = Script::new(|_| {});
    let unsigned =
        create_fields(START_UNIX_MS, 0).sign_with(&script.log.network, |_| Signature([0; 64]));
    script.submit(unsigned.unwrap());
    while script.recipients.len() < 2 {
        script.now = script.submitter.get_deadline().unwrap();
        script.handle(Input::Tick);
    }
    // An unrequested answer must not cost a signature check.
    script.answer(6, Answer::Invalid(String::new()));
    assert_eq!(script.outcome, None);
    script.answer(0, Answer::Invalid(String::new()));
    assert_eq!(script.outcome, Some(Outcome::Invalid));
}

#[test]
fn timeout_is_unknown_and_names_the_last_failure() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    script.run_until_done();
    assert_eq!(
        script.outcome,
        Some(Outcome::Unknown(UnknownCause::NoAnswer))
    );
    assert_eq!(script.now, Duration::from_secs(60));
    assert_eq!(script.recipients[..7], [0, 1, 2, 3, 4, 5, 6]);

    let mut script = Script::new(|config| config.timeout = Duration::from_secs(1));
    script.submit_signed(START_UNIX_MS + HOUR_MS);
    script.answer(0, Answer::Busy(BusyReason::TooEarly));
    script.run_until_done();
    assert_eq!(
        script.outcome,
        Some(Outcome::Unknown(UnknownCause::Busy(BusyReason::TooEarly)))
    );
}

#[test]
fn transfer_waits_for_a_reconnection() {
    let mut script = Script::new(|_| {});
    for validator in script.log.network.iter_validators() {
        script.handle(Input::Disconnected(validator));
    }
    script.submit_signed(START_UNIX_MS);
    assert!(script.recipients.is_empty());
    script.handle(Input::Heartbeat {
        from: ValidatorIndex(5),
        is_ready: true,
    });
    assert_eq!(script.recipients, [5]);
}

/// Returns when a transfer goes to a second validator, if the first `slow_count` estimate 1 s.
fn measure_failover_time(slow_count: u16) -> Duration {
    let mut script = Script::new(|_| {});
    for from in (0..slow_count).map(ValidatorIndex) {
        script.handle(Input::DelayEstimate {
            from,
            estimate: Duration::from_secs(1),
        });
    }
    script.submit_signed(START_UNIX_MS);
    while script.recipients.len() == 1 {
        script.now = script.submitter.get_deadline().unwrap();
        script.handle(Input::Tick);
    }
    script.now
}

#[test]
fn attempt_timeout_follows_the_delay_estimate_of_a_majority() {
    let times = [0, 3, 4].map(measure_failover_time);
    assert!(
        times[0] == times[1]
            && times[1] < Duration::from_secs(4)
            && times[2] >= Duration::from_secs(9),
        "times={times:?}"
    );
}

#[test]
fn unready_validator_is_avoided() {
    let mut script = Script::new(|_| {});
    script.handle(Input::Heartbeat {
        from: ValidatorIndex(0),
        is_ready: false,
    });
    script.submit_signed(START_UNIX_MS);
    assert_eq!(script.recipients, [1]);
}

#[test]
fn stall_of_the_client_is_not_silence_of_a_validator() {
    let mut script = Script::new(|config| config.silence_timeout = Duration::from_millis(800));
    script.submit_signed(START_UNIX_MS);
    script.now = Duration::from_millis(1500);
    script.handle(Input::Heartbeat {
        from: ValidatorIndex(3),
        is_ready: true,
    });
    script.handle(Input::Tick);
    assert_eq!(script.recipients, [0]);
}

#[test]
fn remembered_hashes_do_not_cover_an_altered_neighbor() {
    let mut log = TestLog::new(4, Parameters::default());
    let block = log.append_block(START_UNIX_MS, &sign_transfers(&log.network, 0..21));
    let mut verifier = morrow_client::ReceiptVerifier::new(log.network, log.verifier.clone());
    for position in 0..21 {
        let receipt = block.get_receipt(position).unwrap();
        for level in 0..receipt.path.len() {
            assert_eq!(verifier.verify(&receipt), Ok(()));
            let mut altered = receipt.clone();
            altered.path[level].0[0] ^= 1;
            assert!(verifier.verify(&altered).is_err());
        }
        let transfer = block.get_receipt((position + 1) % 21).unwrap().transfer;
        assert!(
            verifier
                .verify(&Receipt {
                    transfer,
                    ..receipt
                })
                .is_err()
        );
    }
}

/// The client's clock says that the id is new, and the validators' that it has expired.
#[test]
fn slow_client_clock_confirms_an_expiry_and_suspends_nobody() {
    let mut script = Script::new(|_| {});
    script.submit_signed(START_UNIX_MS);
    script.answer(0, Answer::Expired);
    script.answer(1, Answer::Expired);
    assert_eq!(script.recipients, [0, 1, 2, 3], "validator 2 may be silent");
    script.answer(3, Answer::Expired);
    assert_eq!(script.outcome, Some(Outcome::Expired));
    assert_eq!(script.submitter.get_statistics().suspension_count, 0);
}

impl Script {
    /// Submits `transfers` at once, and returns their outcomes. `create_answer` gets the validator,
    /// the time and the transfer of each attempt.
    fn run_backlog(
        &mut self,
        transfers: &[Transfer],
        create_answer: impl Fn(u16, Duration, &Transfer) -> Option<Answer>,
    ) -> Vec<Outcome> {
        for transfer in transfers.iter().cloned() {
            (self.submitter).submit(self.now, START_UNIX_MS, transfer, ValidatorIndex(0), ());
        }
        let mut outcomes = Vec::new();
        while let Some(now) = self.submitter.get_deadline() {
            self.now = now;
            self.submitter.handle(now, Input::Tick);
            while let Some(output) = self.submitter.poll_output(now) {
                match output {
                    Output::Send {
                        to: from,
                        tag,
                        transfer,
                    } => {
                        if let Some(answer) = create_answer(from.0, now, &transfer) {
                            self.submitter
                                .handle(now, Input::Answer { from, tag, answer });
                        }
                    }
                    Output::Done { outcome, .. } => outcomes.push(outcome),
                }
            }
        }
        outcomes
    }
}

/// Submits 4,000 transfers that expire after 5 s, and returns when the last one has that outcome.
fn measure_expiry_time(create_answer: fn(u16, Duration) -> Option<Answer>) -> Duration {
    let mut script = Script::new(|_| {});
    let network = script.log.network;
    let created_ms = START_UNIX_MS - network.parameters.transfer_lifetime_ms + 5_000;
    let transfers =
        Vec::from_iter((0..4_000).map(|number| sign_transfer(&network, created_ms, number)));
    let outcomes = script.run_backlog(&transfers, |validator, now, _| {
        create_answer(validator, now)
    });
    assert_eq!(
        outcomes
            .iter()
            .filter(|outcome| **outcome == Outcome::Expired)
            .count(),
        4_000
    );
    script.now
}

#[test]
fn backlog_of_a_silent_validator_ends_promptly_after_a_jump_of_block_time() {
    let mut script = Script::new(|_| {});
    let network = script.log.network;
    let transfers =
        Vec::from_iter((0..4_000).map(|number| sign_transfer(&network, START_UNIX_MS, number)));
    let outcomes = script.run_backlog(&transfers, |validator, _, _| {
        (validator != 0).then_some(Answer::Expired)
    });
    assert!(outcomes == vec![Outcome::Expired; 4_000]);
    assert!(script.now < Duration::from_secs(10), "{:?}", script.now);
}

#[test]
fn timeouts_at_an_unresponsive_validator_do_not_starve_the_probes_of_a_stall() {
    let time = measure_expiry_time(|validator, now| match (validator, now.as_secs()) {
        (0, _) => None,
        (_, 0..20) => Some(Answer::Busy(BusyReason::Behind)),
        _ => Some(Answer::Expired),
    });
    assert!(time < Duration::from_secs(30), "{time:?}");
}

#[test]
fn resend_avoids_a_second_validator_that_holds_stale_transfers() {
    let mut script = Script::new(|_| {});
    // A disconnection suspends every other validator, so only 0 and 1 stay healthy.
    for (number, validator) in (0..).zip([2, 3, 4, 5, 6].into_iter().chain([0, 1].repeat(500))) {
        let (transfer, from) = (
            sign_transfer(&script.log.network, START_UNIX_MS, number),
            ValidatorIndex(validator),
        );
        (script.submitter).submit(script.now, START_UNIX_MS, transfer, from, ());
        script.handle(Input::Tick);
        if validator > 1 {
            script.handle(Input::Disconnected(from));
        }
    }
    for from in (2..7).map(ValidatorIndex) {
        script.handle(Input::Heartbeat {
            from,
            is_ready: true,
        });
    }
    let mut late_recipients = Vec::new();
    while let Some(now) = (script.submitter.get_deadline()).filter(|now| now.as_secs() < 20) {
        script.submitter.handle(now, Input::Tick);
        while let Some(Output::Send { to, .. }) = script.submitter.poll_output(now) {
            late_recipients.extend((now.as_secs() >= 4).then_some(to.0));
        }
    }
    assert!(
        late_recipients[..5].iter().all(|validator| *validator > 1),
        "{late_recipients:?}"
    );
}

#[test]
fn ordered_backlog_of_an_unresponsive_validator_ends_within_seconds() {
    let mut script = Script::new(|_| {});
    let transfers = sign_transfers(&script.log.network, 0..1_000);
    let block = script.log.append_block(START_UNIX_MS, &transfers);
    let create_receipt = |transfer: &Transfer| {
        let position = transfers.iter().position(|other| other == transfer)?;
        block.get_receipt(position as u32).map(Answer::Receipt)
    };
    // Later receipts of this block show the speed of no validator.
    script.run_backlog(&transfers[..1], |_, _, transfer| create_receipt(transfer));
    let outcomes = script.run_backlog(&transfers[1..], |validator, _, transfer| {
        create_receipt(transfer).filter(|_| validator != 0)
    });
    assert!(
        outcomes
            .iter()
            .all(|outcome| matches!(outcome, Outcome::Acknowledged(_)))
    );
    assert!(script.now < Duration::from_secs(10), "{:?}", script.now);
}

#[test]
fn expired_backlog_of_an_unresponsive_validator_ends_within_seconds() {
    let time = measure_expiry_time(|validator, _| (validator != 0).then_some(Answer::Expired));
    assert!(time < Duration::from_secs(10), "{time:?}");
}

#[test]
fn backlog_that_expired_in_a_stall_ends_within_seconds() {
    let time = measure_expiry_time(|_, now| match now.as_secs() {
        0..20 => Some(Answer::Busy(BusyReason::Behind)),
        _ => Some(Answer::Expired),
    });
    assert!(time < Duration::from_secs(30), "{time:?}");
}
