//! Single schedules of generations and reference windows, on the simulation's network and state file.

use super::*;
use crate::rotation::Retirement;
use crate::{Refusal, UnknownResult};

const MINUTE_MS: u64 = 60_000;

struct Scenario {
    key: SigningKey,
    validators: Validators,
    version: Version,
}

impl Scenario {
    fn new(reference_window_ms: Option<u64>) -> Self {
        let key = SigningKey::from_seed([7; 32]);
        let mut scenario = Self {
            validators: Validators::new(&create_genesis()),
            version: Version::new(Summary {
                reference_window_ms,
                ..Summary::new(key.public_key())
            }),
            key,
        };
        let schedule = scenario.run_job(|it| it.account.schedule);
        let clock_ms = scenario.validators.clock_ms;
        scenario.advance_time(schedule.get_start_ms(schedule.get_slot(clock_ms) + 1) - clock_ms);
        scenario
    }

    /// Runs `job` in a new process that has read the whole log.
    fn run_job<T>(&mut self, job: impl FnOnce(&mut Engine) -> T) -> T {
        let validators = &self.validators;
        let account = Account::new(&self.key, &validators.network).unwrap();
        account.set_log_gaps(validators.gaps.clone());
        Process::start(account, &self.version).run_transaction(&mut self.version, |engine| {
            (engine.apply_change(Change::Trust(validators.verifier.clone()))).unwrap();
            for block in &validators.log[engine.get_cursor().next_height.0 as usize - 1..] {
                let page = LogPage {
                    first_height: block.header.height,
                    next_height: block.header.height.plus(1),
                    receipts: block.receipts.clone(),
                    header: Some(block.header),
                    stores_receipts: false,
                };
                engine.apply_change(Change::Page(page.into())).unwrap();
            }
            job(engine)
        })
    }

    /// The new block orders every valid transfer that was ever sent.
    fn advance_time(&mut self, delay_ms: u64) {
        self.validators.append_block(delay_ms, || true);
        self.run_job(|_| ());
    }

    fn create_request(&self, reference: &str) -> Order {
        let created = Timestamp(self.validators.clock_ms);
        Order {
            origin: Origin::Request { created },
            ..create_order(reference)
        }
    }

    fn send_order(&mut self, order: &Order) -> Decision {
        let (decision, transfer) = self.run_job(|engine| {
            let decision = decide_order(engine, order).unwrap();
            match record_attempt(engine, order, decision).unwrap() {
                Decision::Send(it) => (
                    Decision::Send(it),
                    engine.account.sign_order(order, it).ok(),
                ),
                decision => (decision, None),
            }
        });
        self.validators.received.extend(transfer);
        decision
    }

    #[track_caller]
    fn pay_order(&mut self, order: &Order) -> Settlement {
        assert!(matches!(self.send_order(order), Decision::Send(_)));
        self.advance_time(1);
        self.get_settlement(order)
    }

    #[track_caller]
    fn get_settlement(&mut self, order: &Order) -> Settlement {
        match self.send_order(order) {
            Decision::Paid(settlement) => settlement,
            _ => panic!("reference {} is not paid", order.reference),
        }
    }

    #[track_caller]
    fn assert_reuse_conflict(&mut self, order: &Order) {
        let state = self.run_job(|it| find_state(it, &order.reference, order.origin).unwrap());
        assert!(
            matches!(
                state,
                Some(ReferenceState::Refused(Refusal::ReusedReference(_)))
            ),
            "{state:?}"
        );
        assert!(matches!(self.send_order(order), Decision::Refused { .. }));
    }

    #[track_caller]
    fn assert_window_conflict(&mut self, order: &Order) {
        assert!(matches!(
            self.send_order(order),
            Decision::Refused {
                refusal: Refusal::OutsideWindow(_),
                ..
            }
        ));
    }

    /// Returns the references, each with whether it may be repaid.
    fn list_losses(&mut self) -> Vec<(String, bool)> {
        let losses = self.run_job(|it| it.list_lost_payments(Vec::new()).unwrap());
        Vec::from_iter((losses.into_iter()).map(|it| (it.reference.unwrap(), it.may_be_repaid)))
    }

    fn count_transfers(&self) -> usize {
        self.validators.iter_receipts().count()
    }
}

fn create_order(reference: &str) -> Order {
    Order {
        reference: reference.parse().unwrap(),
        payment: Payment {
            receiver: PublicKey([1; 32]),
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        },
        origin: Origin::Program,
        is_repeat_allowed: false,
    }
}

#[test]
fn lost_payment_stays_listed_when_another_spelling_takes_its_tag() {
    let mut scenario = Scenario::new(None);
    scenario.pay_order(&create_order("kQ7a"));
    scenario.validators.start_generation(1, 10 * MINUTE_MS);
    scenario.pay_order(&create_order("Kq7A"));
    assert_eq!(scenario.list_losses(), [("kQ7a".to_owned(), false)]);
    scenario.pay_order(&create_order("kQ7a"));
    assert_eq!(scenario.list_losses(), []);
}

#[test]
fn sibling_that_keeps_the_original_payment_ends_the_loss_of_its_repayment() {
    for window_ms in [None, Some(WINDOW_MS)] {
        let mut scenario = Scenario::new(window_ms);
        let request = scenario.create_request("a");
        let original = scenario.pay_order(&request);
        let mut sibling = scenario.validators.clone();
        scenario.validators.start_generation(1, 6 * MINUTE_MS);
        scenario.pay_order(&request);
        sibling.append_block(MINUTE_MS, || false);
        sibling.start_generation(0, 20 * MINUTE_MS);
        scenario.validators = sibling;
        assert_eq!(scenario.list_losses(), []);
        let starts = scenario.run_job(|it| it.list_generation_starts());
        assert!(starts.iter().map(|it| it.height).eq([original.height]));
        assert_eq!(scenario.get_settlement(&request), original);
    }
}

#[test]
fn loss_in_a_replaced_sibling_does_not_let_a_forgotten_request_pay_again() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    scenario.advance_time(5 * MINUTE_MS);
    let created = Timestamp(scenario.validators.clock_ms + 4 * MINUTE_MS);
    let request = Order {
        origin: Origin::Request { created },
        ..create_order("a")
    };
    scenario.pay_order(&request);
    let mut sibling = scenario.validators.clone();
    scenario.validators.start_generation(1, 7 * MINUTE_MS);
    scenario.pay_order(&request);
    sibling.append_block(MINUTE_MS, || false);
    sibling.start_generation(0, 20 * MINUTE_MS);
    scenario.validators = sibling;
    scenario.get_settlement(&request);
    // The window forgets the original, and a third generation brings the request back into it.
    scenario.advance_time(30 * MINUTE_MS);
    scenario.validators.start_generation(2, MINUTE_MS);
    scenario.assert_window_conflict(&request);
}

/// Orders the announcement of a cutover at `cutover`, and returns its retirement.
fn announce_cutover(scenario: &mut Scenario, cutover: Timestamp) -> Retirement {
    let account = Account::new(&scenario.key, &scenario.validators.network).unwrap();
    let retirement = Retirement {
        cutover,
        successor: Some(PublicKey([2; 32])),
    };
    let slot = account.schedule.get_slot(scenario.validators.clock_ms);
    let attempt = crate::decision::Attempt {
        id: account.schedule.derive_id(slot, &account.cutover_tag),
        is_recorded: false,
        is_exact: false,
        needs_proof: false,
    };
    let order = retirement.create_announcement(&account).unwrap();
    (scenario.validators.received).push(account.sign_order(&order, attempt).unwrap());
    scenario.advance_time(1);
    retirement
}

#[test]
fn second_successor_announces_an_earlier_cutover_in_the_next_slot() {
    let mut scenario = Scenario::new(None);
    let cutover = Timestamp(scenario.validators.clock_ms + 20 * MINUTE_MS);
    let first = announce_cutover(&mut scenario, Timestamp(cutover.0 + 600 * MINUTE_MS));
    let (copy, second) = (scenario.version.clone(), Retirement { cutover, ..first });
    let get_unannounced = |it: &mut Engine| it.get_unannounced_retirement();
    scenario.run_job(|it| it.set_retirement(second)).unwrap();
    assert_eq!(scenario.run_job(get_unannounced), None);
    scenario.advance_time(6 * MINUTE_MS);
    assert_eq!(scenario.run_job(get_unannounced), Some(second));
    announce_cutover(&mut scenario, cutover);
    let slot_end = scenario.run_job(|it| it.get_announcement_slot_end());

    // Further announcements, as of a thief, delay the successor no longer.
    scenario.advance_time(20 * MINUTE_MS);
    announce_cutover(&mut scenario, cutover);
    assert_eq!(scenario.run_job(get_unannounced), None);
    assert_eq!(
        scenario.run_job(|it| it.get_announcement_slot_end()),
        slot_end
    );
    scenario.version = copy;
    assert_eq!(
        scenario.run_job(|it| it.find_passed_cutover(Timestamp(0))),
        Some(cutover)
    );
}

#[test]
fn forgotten_repayment_is_not_listed_as_unpaid() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let request = scenario.create_request("a");
    scenario.pay_order(&request);
    scenario.validators.start_generation(1, 1);
    assert_eq!(scenario.list_losses(), [("a".to_owned(), false)]);
    scenario.pay_order(&request);
    scenario.advance_time(30 * MINUTE_MS);
    assert_eq!(scenario.list_losses(), [("a".to_owned(), true)]);
}

#[test]
fn window_does_not_count_the_time_that_a_generation_has_withdrawn() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let kept = scenario.create_request("kept");
    let settlement = scenario.pay_order(&kept);
    let lost = scenario.create_request("lost");
    scenario.pay_order(&lost);
    scenario.validators.start_generation(1, 120 * MINUTE_MS);
    scenario.pay_order(&lost);
    assert_eq!(scenario.get_settlement(&kept), settlement);
    scenario.advance_time(30 * MINUTE_MS);
    for request in [kept, lost] {
        assert!(matches!(
            scenario.send_order(&request),
            Decision::Refused { .. }
        ));
    }
}

#[test]
fn loss_of_a_forgotten_payment_is_reported_and_its_repeat_is_paid() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    scenario.advance_time(10 * MINUTE_MS);
    let request = scenario.create_request("a");
    scenario.pay_order(&request);
    scenario.advance_time(30 * MINUTE_MS);
    assert!(!scenario.run_job(|it| it.summary.has_forgotten_losses));
    scenario.validators.start_generation(3, 1);
    assert!(scenario.run_job(|it| it.summary.has_forgotten_losses));
    scenario.pay_order(&request);
    assert_eq!(scenario.count_transfers(), 1);
}

#[test]
fn withdrawn_id_from_a_block_time_that_was_ahead_stays_the_only_one() {
    for is_copy in [false, true] {
        let (mut scenario, order) = (Scenario::new(None), create_order("a"));
        let (correct_ms, unused_version) = (scenario.validators.clock_ms, scenario.version.clone());
        scenario.advance_time(60 * MINUTE_MS);
        let id = scenario.pay_order(&order).id;
        if is_copy {
            scenario.version = unused_version;
            scenario.run_job(|_| ());
        }
        scenario.validators.clock_ms = correct_ms;
        scenario.validators.start_generation(2, 10 * MINUTE_MS);
        scenario.send_order(&order);
        (0..60).for_each(|_| scenario.advance_time(MINUTE_MS));
        assert_eq!(scenario.count_transfers(), 1);
        assert_eq!(scenario.get_settlement(&order).id, id);
    }
}

#[test]
fn second_spelling_gets_no_other_id_while_its_withdrawn_one_is_valid() {
    let mut scenario = Scenario::new(None);
    let [first, second] = ["a", "A"].map(create_order);
    scenario.pay_order(&first);
    scenario.advance_time(6 * MINUTE_MS);
    scenario.pay_order(&second);
    scenario.validators.start_generation(3, 1);
    assert!(matches!(
        scenario.send_order(&second),
        Decision::Unknown(UnknownResult::WithdrawnId { .. })
    ));
    scenario.advance_time(1);
    scenario.get_settlement(&second);
    assert_eq!(scenario.count_transfers(), 1);
}

/// Only the validators can prevent this, by starting the generation after the slot.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_rehearsal_within_a_slot_pays_a_second_spelling_once() {
    let mut scenario = Scenario::new(None);
    let [first, second] = ["a", "A"].map(create_order);
    scenario.send_order(&first);
    scenario.send_order(&second);
    scenario.advance_time(1);
    scenario.pay_order(&second);
    scenario.validators.start_generation(2, 1);
    scenario.validators.received.remove(0);
    scenario.advance_time(1);
    assert!(
        scenario.count_transfers() <= 1,
        "known issue: validators have replayed both of its ids"
    );
}

#[test]
fn file_that_reads_the_log_before_it_has_a_window_keeps_the_later_payment() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let first = scenario.create_request("daily");
    scenario.pay_order(&first);
    scenario.advance_time(30 * MINUTE_MS);
    let second = scenario.create_request("daily");
    let settlement = scenario.pay_order(&second);

    scenario.version = Version::new(Summary::new(scenario.key.public_key()));
    assert_eq!(scenario.run_job(|it| it.get_paid_count()), 2);
    scenario.assert_reuse_conflict(&first);
    scenario.run_job(|it| it.summary.reference_window_ms = Some(WINDOW_MS));
    scenario.advance_time(6 * MINUTE_MS);
    assert_eq!(scenario.get_settlement(&second), settlement);
}

#[test]
fn converted_file_forgets_nothing_until_its_window_has_passed_the_conversion() {
    let mut scenario = Scenario::new(None);
    scenario.pay_order(&scenario.create_request("daily"));
    scenario.advance_time(30 * MINUTE_MS);
    // Another copy has paid this, and the earlier release has ignored that payment.
    let second = scenario.create_request("daily");
    scenario.run_job(|engine| {
        engine.summary.reuse_ignored_until_ms = engine.get_cursor().timestamp_ms;
        engine.summary.reference_window_ms = Some(WINDOW_MS);
    });
    scenario.advance_time(6 * MINUTE_MS);
    scenario.assert_reuse_conflict(&second);
    scenario.advance_time(12 * MINUTE_MS);
    scenario.assert_window_conflict(&second);
    scenario.pay_order(&scenario.create_request("daily"));
}

#[test]
fn earlier_payment_of_a_reference_counts_again_once_the_later_one_is_withdrawn() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let first = scenario.create_request("daily");
    let settlement = scenario.pay_order(&first);
    scenario.advance_time(30 * MINUTE_MS);
    scenario.pay_order(&scenario.create_request("daily"));
    scenario.version = Version::new(Summary::new(scenario.key.public_key()));
    scenario.run_job(|_| ());
    scenario.validators.start_generation(1, 10 * MINUTE_MS);
    assert_eq!(scenario.get_settlement(&first), settlement);
}

#[test]
fn request_never_gets_the_payment_of_another_use_of_its_reference() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let first = scenario.create_request("rent");
    let settlement = scenario.pay_order(&first);
    scenario.advance_time(4 * MINUTE_MS);
    assert_eq!(
        scenario.get_settlement(&scenario.create_request("rent")),
        settlement
    );
    // This request's own window would outlast the memory of the payment, so its retry would pay again.
    scenario.advance_time(5 * MINUTE_MS);
    scenario.assert_reuse_conflict(&scenario.create_request("rent"));
    scenario.advance_time(3 * MINUTE_MS);
    scenario.assert_reuse_conflict(&scenario.create_request("rent"));
    assert_eq!(scenario.get_settlement(&first), settlement);
    scenario.advance_time(25 * MINUTE_MS);
    scenario.pay_order(&scenario.create_request("rent"));
    scenario.assert_reuse_conflict(&first);
    scenario.run_job(|it| it.summary.reference_window_ms = None);
    scenario.assert_reuse_conflict(&first);
}

#[test]
fn window_forgets_the_payments_after_an_unfinished_file_and_keeps_its_rows() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let created = Timestamp(scenario.validators.clock_ms);
    let row = Order {
        origin: Origin::File { created },
        ..create_order("row")
    };
    let settlement = scenario.pay_order(&row);
    scenario.pay_order(&scenario.create_request("rent"));
    scenario.advance_time(600 * MINUTE_MS);
    scenario.pay_order(&scenario.create_request("rent"));
    assert_eq!(
        scenario.run_job(|it| it.list_unfinished_files()),
        [created].into()
    );
    assert_eq!(scenario.get_settlement(&row), settlement);
}

#[test]
fn retired_key_refuses_only_the_requests_that_it_may_have_forgotten() {
    for has_payment in [false, true] {
        let mut scenario = Scenario::new(Some(WINDOW_MS));
        let old = scenario.create_request("old");
        if has_payment {
            scenario.pay_order(&old);
        }
        let now = Timestamp(scenario.validators.clock_ms);
        let retire =
            |it: &mut Engine| it.set_retirement(Retirement::new(it.account.schedule, now, now));
        scenario.run_job(retire).unwrap();
        scenario.advance_time(11 * MINUTE_MS);
        let later = scenario.create_request("later");
        scenario.advance_time(600 * MINUTE_MS);
        let is_refused = [old.origin, Origin::Program, later.origin]
            .map(|origin| scenario.run_job(|it| it.check_window(origin, None).unwrap().is_some()));
        assert_eq!(is_refused, [has_payment, has_payment, false]);
    }
}

#[test]
fn request_can_be_another_spelling_only_while_every_copy_remembers_the_first() {
    let mut scenario = Scenario::new(None);
    for reference in ["42", "042"] {
        scenario.pay_order(&scenario.create_request(reference));
    }
    scenario.advance_time(6 * MINUTE_MS);
    assert!(matches!(
        scenario.send_order(&scenario.create_request("0042")),
        Decision::Refused {
            refusal: Refusal::ForbiddenSpelling(_),
            ..
        }
    ));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_later_request_can_be_another_spelling_of_a_paid_reference() {
    let mut scenario = Scenario::new(None);
    scenario.pay_order(&scenario.create_request("42"));
    scenario.advance_time(6 * MINUTE_MS);
    match scenario.send_order(&scenario.create_request("0042")) {
        Decision::Refused {
            refusal: Refusal::ForbiddenSpelling(_),
            ..
        } => panic!("known issue: reference 0042 conflicts with reference 42"),
        decision => assert!(matches!(decision, Decision::Send(_))),
    }
}

/// Pays two uses of one reference, in four blocks.
fn pay_two_uses(scenario: &mut Scenario) -> [Order; 2] {
    [(); 2].map(|()| {
        scenario.advance_time(30 * MINUTE_MS);
        let request = scenario.create_request("rent");
        scenario.pay_order(&request);
        request
    })
}

#[test]
fn late_repayment_does_not_answer_the_next_use_of_its_reference() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let requests = pay_two_uses(&mut scenario);
    let copy = scenario.version.clone();
    scenario.validators.start_generation(4, 10 * MINUTE_MS);
    scenario.pay_order(&requests[0]);
    for version in [scenario.version.clone(), copy] {
        scenario.version = version;
        assert_eq!(scenario.list_losses(), [("rent".to_owned(), true)]);
        scenario.assert_reuse_conflict(&requests[1]);
    }
}

#[test]
fn each_lost_use_of_a_reference_is_listed() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    pay_two_uses(&mut scenario);
    // This copy has forgotten neither use.
    scenario.version = Version::new(Summary::new(scenario.key.public_key()));
    scenario.run_job(|_| ());
    scenario.validators.start_generation(4, 10 * MINUTE_MS);
    let losses = scenario.run_job(|it| it.list_lost_payments(Vec::new()).unwrap());
    assert!(losses.iter().map(|it| it.sequence).eq([Some(1), Some(2)]));
}

#[test]
fn late_payment_from_the_log_answers_no_request_that_was_created_after_it() {
    let window_ms = 24 * 60 * MINUTE_MS;
    let mut scenario = Scenario::new(Some(window_ms));
    let unused_version = scenario.version.clone();
    let first = scenario.create_request("rent");
    scenario.advance_time(60 * MINUTE_MS);
    let settlement = scenario.pay_order(&first);
    scenario.advance_time(window_ms - 30 * MINUTE_MS);
    scenario.version = unused_version;
    scenario.assert_reuse_conflict(&scenario.create_request("rent"));
    assert_eq!(scenario.get_settlement(&first), settlement);
}

#[test]
fn long_window_pays_no_request_so_late_that_the_next_use_gets_its_receipt() {
    let window_ms = 24 * 60 * MINUTE_MS;
    for remaining_minutes in 0..=12 {
        let mut scenario = Scenario::new(Some(window_ms));
        let unused_version = scenario.version.clone();
        let first = scenario.create_request("rent");
        scenario.advance_time(window_ms - remaining_minutes * MINUTE_MS);
        let is_sent = matches!(scenario.send_order(&first), Decision::Send(_));
        scenario.advance_time(1);
        scenario.advance_time(remaining_minutes * MINUTE_MS);
        let second = scenario.create_request("rent");
        scenario.version = unused_version;
        let is_answered = matches!(scenario.send_order(&second), Decision::Paid(_));
        assert!(!is_answered, "remaining_minutes={remaining_minutes}");
        assert!(is_sent || remaining_minutes <= 10);
    }
}

#[test]
fn repayment_from_the_log_answers_its_request_after_an_outage_below_the_window() {
    let mut scenario = Scenario::new(Some(24 * 60 * MINUTE_MS));
    let request = scenario.create_request("rent");
    scenario.pay_order(&request);
    let copy = scenario.version.clone();
    scenario.validators.start_generation(1, 120 * MINUTE_MS);
    let settlement = scenario.pay_order(&request);
    scenario.version = copy;
    assert_eq!(scenario.list_losses(), []);
    assert_eq!(scenario.get_settlement(&request), settlement);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_late_payment_from_the_log_does_not_answer_the_next_use_of_its_reference() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let unused_version = scenario.version.clone();
    let first = scenario.create_request("rent");
    scenario.advance_time(9 * MINUTE_MS);
    let settlement = scenario.pay_order(&first);
    scenario.advance_time(3 * MINUTE_MS);
    let second = scenario.create_request("rent");
    scenario.assert_reuse_conflict(&second);

    scenario.version = unused_version;
    assert!(
        !matches!(scenario.send_order(&second), Decision::Paid(it) if it == settlement),
        "known issue: the copy returns the first request's payment"
    );
}

#[test]
fn receipt_of_a_forgotten_use_does_not_remove_the_attempt_of_the_next() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    scenario.pay_order(&scenario.create_request("rent"));
    let receipt = scenario.validators.iter_receipts().next().unwrap().clone();
    scenario.advance_time(30 * MINUTE_MS);
    scenario.send_order(&scenario.create_request("rent"));
    let attempts = scenario.run_job(|engine| {
        engine.settle_transfer(&receipt, false).unwrap();
        engine.list_attempts().unwrap()
    });
    assert_eq!(attempts.len(), 1);
}

#[test]
fn expired_attempt_of_an_imported_log_names_its_payment() {
    let (mut scenario, order) = (Scenario::new(None), create_order("a"));
    let unused_version = scenario.version.clone();
    scenario.send_order(&order);
    let log = crate::engine::LoggedAttempts {
        attempts: scenario.run_job(|it| it.list_attempts().unwrap()),
        is_complete: true,
    };
    scenario.version = unused_version;
    scenario.advance_time(1);
    scenario.advance_time(10 * MINUTE_MS);
    scenario.run_job(|it| it.import_attempts(1, log, false).unwrap());
    scenario.validators.start_generation(2, 1);
    assert_eq!(scenario.list_losses(), [("a".to_owned(), false)]);
}

#[test]
fn listed_loss_from_just_after_the_last_kept_block_can_be_repeated() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    scenario.pay_order(&scenario.create_request("kept"));
    scenario.advance_time(6 * MINUTE_MS);
    let [lost, unlisted] = ["lost", "unlisted"].map(|it| scenario.create_request(it));
    scenario.pay_order(&lost);
    scenario.advance_time(15 * MINUTE_MS);
    scenario.validators.start_generation(2, 10 * MINUTE_MS);
    assert_eq!(scenario.list_losses().len(), 1);
    let state = scenario.run_job(|it| find_state(it, &lost.reference, lost.origin).unwrap());
    assert_eq!(state, Some(ReferenceState::Absent));
    scenario.pay_order(&lost);
    scenario.assert_window_conflict(&unlisted);
    scenario.advance_time(30 * MINUTE_MS);
    scenario.assert_window_conflict(&lost);
}

#[test]
fn loss_of_a_later_use_does_not_let_a_forgotten_request_pay_again() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let kept = scenario.create_request("rent");
    scenario.pay_order(&kept);
    scenario.advance_time(25 * MINUTE_MS);
    scenario.pay_order(&scenario.create_request("rent"));
    scenario.validators.start_generation(2, 10 * MINUTE_MS);
    scenario.assert_window_conflict(&kept);
}

#[test]
fn attempt_whose_blocks_are_skipped_after_a_generation_is_unknown_and_not_lost() {
    let mut scenario = Scenario::new(None);
    scenario.send_order(&create_order("a"));
    scenario.validators.start_generation(0, 1);
    assert_eq!(scenario.list_losses().len(), 1);
    scenario.validators.append_block(1, || true);
    let account = Account::new(&scenario.key, &scenario.validators.network).unwrap();
    let next_height = Height(scenario.validators.log.len() as u64 + 1);
    let skip = |it: &mut Engine| it.skip_blocks(next_height).unwrap();
    assert!(
        Process::start(account, &scenario.version).run_transaction(&mut scenario.version, skip)
    );
    assert_eq!(scenario.list_losses(), [("a".to_owned(), true)]);
    assert_eq!(scenario.run_job(|it| it.list_attempts().unwrap().len()), 1);
}

#[test]
fn key_stays_retired_when_a_generation_starts_before_its_cutover() {
    for (ahead_ms, expected) in [(20 * MINUTE_MS, false), (60 * MINUTE_MS, true)] {
        let mut scenario = Scenario::new(None);
        let correct_ms = scenario.validators.clock_ms;
        let retirement = Retirement {
            cutover: Timestamp(correct_ms + 40 * MINUTE_MS),
            successor: Some(PublicKey([2; 32])),
        };
        (scenario.run_job(|it| it.set_retirement(retirement))).unwrap();
        scenario.advance_time(ahead_ms);
        scenario.validators.clock_ms = correct_ms;
        scenario.validators.start_generation(1, 10 * MINUTE_MS);
        let cutover = scenario.run_job(|it| it.find_passed_cutover(Timestamp(0)));
        assert_eq!(cutover.is_some(), expected);
    }
}

#[test]
fn predecessor_without_a_window_takes_that_of_its_successor_at_the_cutover() {
    let mut scenario = Scenario::new(None);
    scenario.pay_order(&scenario.create_request("rent"));
    let cutover = Timestamp(scenario.validators.clock_ms + 40 * MINUTE_MS);
    scenario.run_job(|engine| {
        (engine.set_retirement(Retirement::new(engine.account.schedule, cutover, cutover)))
            .unwrap();
        engine.summary.successor_window_ms = Some(WINDOW_MS);
        engine.set_receipt_storage(true);
    });
    scenario.advance_time(30 * MINUTE_MS);
    scenario.assert_reuse_conflict(&scenario.create_request("rent"));
    let repeat = scenario.create_request("rent");
    let decision = scenario.run_job(|engine| {
        engine.set_service_id(1);
        decide_order(engine, &repeat).unwrap()
    });
    assert!(
        matches!(decision, Decision::Paid(_)),
        "the key's own gateway has no window"
    );
    // The key's own requests need no creation time.
    scenario.pay_order(&create_order("other"));
    scenario.advance_time(40 * MINUTE_MS);
    let request = scenario.create_request("rent");
    let state = scenario.run_job(|it| find_state(it, &request.reference, request.origin).unwrap());
    assert_eq!(state, Some(ReferenceState::Absent));
}

#[test]
fn rebuilt_file_answers_a_later_request_only_once_a_gateway_has_set_no_window() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let first = scenario.create_request("rent");
    let settlement = scenario.pay_order(&first);
    scenario.version = Version::new(Summary::new(scenario.key.public_key()));
    scenario.advance_time(40 * MINUTE_MS);
    let second = scenario.create_request("rent");
    scenario.assert_reuse_conflict(&second);
    assert_eq!(scenario.get_settlement(&first), settlement);
    scenario.run_job(|it| it.set_receipt_storage(true));
    assert_eq!(scenario.get_settlement(&second), settlement);
}

#[test]
fn repeat_at_another_copy_does_not_postpone_the_reuse_of_a_reference() {
    let mut scenario = Scenario::new(Some(WINDOW_MS));
    let (copy, first) = (scenario.version.clone(), scenario.create_request("rent"));
    scenario.pay_order(&first);
    scenario.version = copy;
    scenario.advance_time(9 * MINUTE_MS);
    scenario.pay_order(&scenario.create_request("other"));
    scenario.get_settlement(&first);
    scenario.advance_time(14 * MINUTE_MS);
    scenario.assert_window_conflict(&first);
    scenario.pay_order(&scenario.create_request("rent"));
}

#[test]
fn spelling_that_has_competed_for_an_id_is_pending_like_any_attempt() {
    let mut scenario = Scenario::new(None);
    let [first, mut second] = ["INV-1", "inv-1"].map(create_order);
    scenario.send_order(&first);
    scenario.send_order(&second);
    let policy = PaymentPolicy::new(Some([].into()), BTreeMap::new(), false);
    let decision = scenario.run_job(|it| decide_order(it, &second).unwrap());
    assert!(matches!(
        decision.apply_policy(&second, &policy),
        Decision::Send(_)
    ));
    second.payment.amount += 1;
    assert!(matches!(
        scenario.send_order(&second),
        Decision::Refused {
            refusal: Refusal::PendingWithOtherContents(_),
            ..
        }
    ));
}

#[test]
fn rule_for_files_sees_a_pending_spelling_that_competes_for_an_id() {
    let mut scenario = Scenario::new(None);
    let [first, mut second, mut row] = ["a", "A", "b"].map(create_order);
    (second.payment.amount, row.payment.amount) = (77, 77);
    scenario.send_order(&first);
    scenario.send_order(&second);
    let created = Timestamp(scenario.validators.clock_ms);
    let mut rule = crate::file_rule::FileRule::new(created, Default::default(), [&row].into_iter());
    scenario.run_job(|engine| {
        let scan = crate::engine::HistoryScan::Since(created);
        engine
            .visit_history_page(scan, |it| rule.add_payment(it))
            .unwrap()
    });
    assert!(matches!(
        rule.check_unpaid_row(&row),
        Some(Refusal::EqualPayment { .. })
    ));
}

#[test]
fn generation_does_not_revive_the_unrecorded_attempts_of_kept_blocks() {
    for (lost_count, expected) in [(1, false), (2, true)] {
        let mut scenario = Scenario::new(None);
        let until_ms = scenario.validators.clock_ms + 6 * MINUTE_MS;
        scenario.run_job(|it| it.get_cursor().unrecorded_until_ms = until_ms);
        (0..2).for_each(|_| scenario.advance_time(10 * MINUTE_MS));
        scenario.validators.start_generation(lost_count, MINUTE_MS);
        // The file enters the generation, and reads none of its blocks.
        scenario.validators.log.pop();
        assert_eq!(scenario.run_job(|it| it.may_lack_attempts()), expected);
    }
}

/// Returns a state file that knows the withdrawn payment of `order` only from the log.
fn withdraw_payment_of_other_copy(order: &Order) -> Scenario {
    let mut scenario = Scenario::new(None);
    let copy = scenario.version.clone();
    scenario.pay_order(order);
    scenario.version = copy;
    scenario.run_job(|_| ());
    scenario.validators.start_generation(1, 10 * MINUTE_MS);
    scenario
}

#[test]
fn loss_without_a_reference_stays_listed_when_another_spelling_takes_its_tag() {
    for (reference, amount, is_named, expected) in [
        ("INV-1", 1, true, &[][..]),
        ("INV-1", 1, false, &[]),
        ("inv-1", 1, true, &[true]),
        ("inv-1", 2, false, &[true]),
        ("inv-2", 1, true, &[false]),
    ] {
        let mut scenario = withdraw_payment_of_other_copy(&create_order("INV-1"));
        let (copy, mut order) = (scenario.version.clone(), create_order(reference));
        order.payment.amount = amount;
        scenario.pay_order(&order);
        if !is_named {
            scenario.version = copy;
        }
        let losses = scenario.run_job(|it| it.list_lost_payments(Vec::new()).unwrap());
        let actual = Vec::from_iter(losses.iter().map(|it| it.may_be_repaid));
        assert_eq!(
            actual, expected,
            "reference={reference} is_named={is_named}"
        );
    }
}

#[test]
fn loss_without_a_reference_may_be_repaid_once_the_successor_has_paid() {
    let order = create_order("INV-1");
    let mut predecessor = withdraw_payment_of_other_copy(&order);
    let losses = predecessor.run_job(|it| it.list_lost_payments(Vec::new()).unwrap());
    let mut successor = Scenario::new(None);
    let may_be_repaid =
        |it: &mut Engine| it.list_lost_payments(losses.clone()).unwrap()[0].may_be_repaid;
    assert!(!successor.run_job(may_be_repaid));
    successor.pay_order(&order);
    assert!(successor.run_job(may_be_repaid));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_backup_repays_no_withdrawn_id_from_a_block_time_that_was_ahead() {
    let (mut scenario, order) = (Scenario::new(None), create_order("a"));
    let (correct_ms, backup) = (scenario.validators.clock_ms, scenario.version.clone());
    scenario.advance_time(60 * MINUTE_MS);
    scenario.pay_order(&order);
    (scenario.version, scenario.validators.clock_ms) = (backup, correct_ms);
    scenario.validators.start_generation(2, 10 * MINUTE_MS);
    scenario.send_order(&order);
    (0..60).for_each(|_| scenario.advance_time(MINUTE_MS));
    assert!(
        scenario.count_transfers() == 1,
        "known issue: validators have ordered both ids"
    );
}

/// The skip is that of an earlier release, and the simulated validators have no sender index that shows it.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_copy_that_skips_the_announcement_stops_at_the_cutover() {
    for is_skipped in [false, true] {
        let mut scenario = Scenario::new(None);
        let cutover = Timestamp(scenario.validators.clock_ms);
        let account = Account::new(&scenario.key, &scenario.validators.network).unwrap();
        let retirement = Retirement {
            cutover,
            successor: Some(PublicKey([2; 32])),
        };
        let attempt = crate::decision::Attempt {
            id: (account.schedule)
                .derive_id(account.schedule.get_slot(cutover.0), &account.cutover_tag),
            is_recorded: false,
            is_exact: false,
            needs_proof: false,
        };
        let order = retirement.create_announcement(&account).unwrap();
        (scenario.validators.received).push(account.sign_order(&order, attempt).unwrap());
        scenario.validators.append_block(1, || true);
        if is_skipped {
            let height = Height(scenario.validators.log.len() as u64 + 1);
            Process::start(account, &scenario.version)
                .run_transaction(&mut scenario.version, |it| it.skip_blocks(height).unwrap());
        }
        scenario.advance_time(MINUTE_MS);
        let actual = scenario.run_job(|it| it.find_passed_cutover(Timestamp(0)));
        assert!(
            actual.is_some() || is_skipped,
            "the announcement was not applied"
        );
        assert!(actual.is_some(), "known issue: the copy goes on paying");
    }
}
