//! A validator's witness together with the sequencer, over hours of blocks.

use std::time::Duration;

use morrow_types::{
    ClockReading, ClockState, ClockWitness, Height, IdAge, Network, PeerTimes, ProposalVersion,
};
use proptest::prelude::*;

use crate::clock::create_proposal;
use crate::fixture::{CREATED_MS, Fixture};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const BUDGET_MS: i64 = 150_000;

/// Validators that share a time source, and make one block each second of the true time `now_ms`.
struct Log {
    network: Network,
    witness: ClockWitness,
    clock: ClockState,
    version: ProposalVersion,
    now_ms: u64,
    block_ms: u64,
}

impl Log {
    fn start(error_ms: i64) -> Self {
        let unix_ms = CREATED_MS.strict_add_signed(error_ms);
        Self {
            network: Fixture::new().network,
            witness: ClockWitness::new(Duration::ZERO, unix_ms, CREATED_MS),
            clock: ClockState::default(),
            version: ProposalVersion::CURRENT,
            now_ms: CREATED_MS,
            block_ms: CREATED_MS,
        }
    }

    fn confirm_time(&mut self, error_ms: i64, operator_ms: u64) {
        let monotonic = Duration::from_millis(self.now_ms - CREATED_MS);
        let unix_ms = self.now_ms.strict_add_signed(error_ms);
        (self.witness).confirm_time(&self.network, monotonic, unix_ms, operator_ms);
    }

    /// Returns whether a voter whose clock is wrong by `error_ms` accepts a proposal of that time.
    fn accepts_own_time(&mut self, error_ms: i64) -> bool {
        let time_ms = self.now_ms.strict_add_signed(error_ms);
        let proposal = create_proposal(&self.network, self.version, time_ms, time_ms);
        (self.read_clocks(error_ms)).accepts_proposal(&self.network, &proposal, None)
    }

    fn read_clocks(&mut self, error_ms: i64) -> ClockReading {
        let monotonic = Duration::from_millis(self.now_ms - CREATED_MS);
        let unix_ms = self.now_ms.strict_add_signed(error_ms);
        (self.witness).read_clocks(&self.network, monotonic, unix_ms, self.block_ms)
    }

    /// Adds blocks under clocks that are wrong by `error_ms`, with any number of ids of that time.
    /// Returns the largest lead of block time over the true time.
    fn add_blocks(&mut self, block_count: usize, error_ms: i64) -> i64 {
        let leads_ms = (0..block_count).map(|_| {
            self.now_ms += 1000;
            let reading = self.read_clocks(error_ms);
            let proposal = create_proposal(
                &self.network,
                self.version,
                reading.timestamp_ms,
                reading.witnessed_ms,
            );
            let previous_ms = self.block_ms;
            self.block_ms =
                (self.clock).advance(&self.network, previous_ms, &proposal, |_| usize::MAX);
            assert!(self.block_ms > previous_ms);
            self.read_clocks(error_ms);
            self.get_lead_ms()
        });
        leads_ms.max().unwrap()
    }

    fn get_lead_ms(&self) -> i64 {
        self.block_ms as i64 - self.now_ms as i64
    }
}

#[test]
fn correct_clocks_give_the_true_time_and_no_state() {
    let mut log = Log::start(0);
    for stall_ms in [0, 400, 9000, 0] {
        log.now_ms += stall_ms;
        assert_eq!(log.add_blocks(1, 0), 0);
        let mut expected = ClockState::default();
        expected.enforces_deadlines = true;
        assert_eq!(log.clock, expected);
    }
}

#[test]
fn repeated_large_step_is_ignored_each_time() {
    let mut log = Log::start(0);
    for error_ms in [HOUR_MS, 0, HOUR_MS, 0, 0] {
        assert_eq!((log.add_blocks(25, error_ms), log.get_lead_ms()), (0, 0));
    }
}

#[test]
fn corrected_step_adds_nothing_to_the_budget() {
    for (block_count, error_ms) in [(5, 25_000), (5, 142_000), (86_500, HOUR_MS)] {
        let mut log = Log::start(0);
        if error_ms > BUDGET_MS {
            log.confirm_time(error_ms, CREATED_MS.strict_add_signed(error_ms));
        }
        assert_eq!(log.add_blocks(block_count, error_ms), error_ms);
        log.add_blocks(error_ms as usize / 400, 0);
        assert_eq!(log.add_blocks(50, BUDGET_MS + 1), 0, "error_ms={error_ms}");
    }
}

#[test]
fn small_steps_and_fast_clocks_share_one_budget() {
    for step_ms in [100, 3000, 25_000] {
        let mut log = Log::start(0);
        for step_count in 1..5000 {
            assert!(
                log.add_blocks(1, step_count * step_ms) <= BUDGET_MS,
                "step_ms={step_ms}"
            );
        }
        assert!(log.clock.get_retention_time_ms(log.block_ms) <= log.now_ms + BUDGET_MS as u64);
    }
}

#[test]
fn only_the_operator_confirms_a_step_and_only_once() {
    let mut log = Log::start(0);
    assert_eq!(log.add_blocks(3 * 86_400, HOUR_MS), 0);
    log.confirm_time(HOUR_MS, log.now_ms);
    assert_eq!(log.add_blocks(1, HOUR_MS), 0, "another time was confirmed");
    let operator_ms = log.now_ms.strict_add_signed(HOUR_MS);
    log.confirm_time(HOUR_MS, operator_ms);
    assert_eq!(log.add_blocks(1, HOUR_MS), HOUR_MS);
    assert!(log.clock.get_retention_time_ms(log.block_ms) <= log.now_ms);
    log.confirm_time(HOUR_MS + 20_000, operator_ms);
    assert_eq!(log.add_blocks(1, HOUR_MS + BUDGET_MS + 1), HOUR_MS);
}

#[test]
fn start_subtracts_a_recorded_step_unless_it_was_confirmed_or_corrected() {
    let mut log = Log::start(0);
    log.add_blocks(5, HOUR_MS);
    for (error_ms, operator_error_ms, expected_ms) in [
        (HOUR_MS, None, 0),
        (HOUR_MS, Some(-1000), 0),
        (HOUR_MS, Some(HOUR_MS), HOUR_MS),
        (0, None, 0),
    ] {
        let (network, true_ms) = (&log.network, log.block_ms + 600_000);
        let unix_ms = true_ms.strict_add_signed(error_ms);
        let mut witness = ClockWitness::new(Duration::ZERO, unix_ms, log.block_ms)
            .with_recorded_step(network, &log.clock);
        if let Some(error_ms) = operator_error_ms {
            let operator_ms = log.block_ms.strict_add_signed(error_ms);
            witness.confirm_time(network, Duration::ZERO, unix_ms, operator_ms);
        }
        let reading = witness.read_clocks(network, Duration::ZERO, unix_ms, log.block_ms);
        assert_eq!(reading.witnessed_ms, true_ms.strict_add_signed(expected_ms));
    }
}

#[test]
fn jump_of_over_a_day_needs_a_confirmation_of_the_preceding_day() {
    assert!(Log::start(DAY_MS).accepts_own_time(DAY_MS));
    assert!(!Log::start(DAY_MS + 1).accepts_own_time(DAY_MS + 1));
    let jump_ms = 9 * DAY_MS;
    for (age_ms, expected) in [
        (-HOUR_MS, false),
        (0, true),
        (DAY_MS, true),
        (DAY_MS + 1, false),
    ] {
        let mut log = Log::start(jump_ms);
        log.confirm_time(jump_ms, CREATED_MS.strict_add_signed(jump_ms - age_ms));
        assert_eq!(log.accepts_own_time(jump_ms), expected, "age_ms={age_ms}");
    }
}

#[test]
fn hostile_leader_cannot_approach_an_unconfirmed_start_time_by_smaller_jumps() {
    let mut log = Log::start(9 * DAY_MS);
    let reading = log.read_clocks(9 * DAY_MS);
    let peer_times = Some(PeerTimes {
        low_ms: CREATED_MS,
        high_ms: reading.witnessed_ms,
    });
    for (time_ms, expected) in [(CREATED_MS, true), (CREATED_MS + 30_001, false)] {
        let proposal = create_proposal(&log.network, log.version, time_ms, time_ms);
        assert_eq!(
            reading.accepts_proposal(&log.network, &proposal, peer_times),
            expected
        );
    }
}

#[test]
fn version_4_confirms_a_step_after_a_day_and_the_jump_ages_no_block() {
    let mut log = Log::start(0);
    log.version = ProposalVersion::V4;
    assert_eq!(log.add_blocks(86_400, DAY_MS), 0);
    assert_eq!(log.add_blocks(1, DAY_MS), DAY_MS);
    assert!(log.clock.get_retention_time_ms(log.block_ms) <= log.now_ms);
    assert_eq!(log.add_blocks(1, DAY_MS + 5000), DAY_MS + 5000);
}

#[test]
fn block_time_follows_a_step_up_to_the_budget() {
    assert_eq!(Log::start(0).add_blocks(1, BUDGET_MS), BUDGET_MS);
    assert_eq!(Log::start(0).add_blocks(1, BUDGET_MS + 1), 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_block_time_follows_no_wrong_step_within_the_budget() {
    assert_eq!(Log::start(0).add_blocks(1, BUDGET_MS), 0, "known issue");
}

/// The wall clock is 600 s behind after the pause, and is then corrected.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_block_time_is_right_after_a_pause_that_no_clock_counts() {
    let mut log = Log::start(0);
    log.add_blocks(5, 0);
    assert_eq!(log.add_blocks(5, 600_000), 600_000, "known issue");
}

#[test]
fn max_outage_counts_no_time_after_an_old_block_is_fetched() {
    let mut log = Log::start(0);
    log.now_ms += 600_000;
    log.witness = ClockWitness::new(Duration::from_secs(600), log.now_ms, log.block_ms)
        .with_max_outage(Some(150_000));
    assert!(!log.accepts_own_time(0));
    log.block_ms = log.now_ms - 100_000;
    assert!(log.accepts_own_time(0));
    log.now_ms += 600_000;
    assert!(log.accepts_own_time(0));
    assert!(!log.accepts_own_time(60_000));
}

#[test]
fn early_ids_have_a_limit() {
    assert!(ClockState::has_early_capacity(CREATED_MS, |_| (1 << 24) - 1));
    assert!(!ClockState::has_early_capacity(CREATED_MS, |_| 1 << 24));
}

#[test]
fn correction_of_slow_clocks_is_no_step() {
    for start_error_ms in [0, -DAY_MS] {
        let mut log = Log::start(start_error_ms);
        log.add_blocks(if start_error_ms == 0 { 5000 } else { 200 }, -DAY_MS);
        assert_eq!(log.add_blocks(1, 0), 0, "start_error_ms={start_error_ms}");
    }
}

#[test]
fn gradual_correction_of_slow_clocks_gives_no_lead() {
    let mut log = Log::start(0);
    log.add_blocks(40, -HOUR_MS);
    for error_ms in (-HOUR_MS..=0).step_by(2000) {
        assert!(log.add_blocks(1, error_ms) <= 0, "error_ms={error_ms}");
    }
    assert_eq!(log.get_lead_ms(), 0);
}

#[test]
fn start_ahead_is_forgotten_if_block_time_never_followed_it() {
    let mut log = Log::start(DAY_MS);
    log.add_blocks(5, 0);
    assert_eq!(log.add_blocks(5, HOUR_MS), 0);
}

#[test]
fn early_range_does_not_grow_after_a_later_one_has_expired() {
    let mut log = Log::start(0);
    let add_block = |log: &mut Log, height, lead_ms: i64| {
        log.add_blocks(1, 0);
        let created_ms = log.block_ms + lead_ms as u64;
        (log.clock.early_ranges).record_block(
            &log.network,
            Height(height),
            log.block_ms,
            created_ms,
        );
    };
    for height in 1..=32 * 400 + 380 {
        let lead_ms = match (height / 400, height % 400) {
            (32, 0 | 380) => 60_000,
            (_, 0) => DAY_MS,
            _ => 0,
        };
        add_block(&mut log, height, lead_ms);
    }
    let highest = log.clock.early_ranges.find_highest(Height(32 * 400));
    assert_eq!(highest, Height(31 * 400));
}

/// All times are offsets from `CREATED_MS`, at which the voter started.
fn is_accepted(
    [elapsed_ms, wall_ms, block_ms]: [i64; 3],
    [timestamp_ms, witnessed_ms]: [i64; 2],
    peer_ms: Option<i64>,
) -> bool {
    let network = Fixture::new().network;
    let to_time = |offset_ms| CREATED_MS.strict_add_signed(offset_ms);
    let proposal = create_proposal(
        &network,
        ProposalVersion::CURRENT,
        to_time(timestamp_ms),
        to_time(witnessed_ms),
    );
    let peer_times = peer_ms.map(to_time).map(|time_ms| PeerTimes {
        low_ms: time_ms,
        high_ms: time_ms,
    });
    let elapsed = Duration::from_millis(elapsed_ms as u64);
    ClockWitness::new(Duration::ZERO, CREATED_MS, 0)
        .read_clocks(&network, elapsed, to_time(wall_ms), to_time(block_ms))
        .accepts_proposal(&network, &proposal, peer_times)
}

#[test]
fn voter_bounds_both_times_of_a_proposal_also_after_an_outage() {
    for clocks in [[0, 0, -1000], [0, 0, 2000 - DAY_MS]] {
        assert!(is_accepted(clocks, [-30_000; 2], None) && is_accepted(clocks, [2000; 2], None));
        for times in [[0, -30_001], [-DAY_MS; 2], [2001, 0], [0, 1]] {
            assert!(!is_accepted(clocks, times, Some(0)), "{times:?}");
        }
    }
}

#[test]
fn voter_accepts_its_own_step_only_from_block_time_or_from_peers_in_a_stall() {
    assert!(is_accepted([0, DAY_MS, 0], [DAY_MS, 30_000], None));
    assert!(!is_accepted([0, DAY_MS, 30_000], [DAY_MS, 30_001], None));
    assert!(!is_accepted([30_000, DAY_MS, 0], [DAY_MS; 2], Some(DAY_MS)));
    assert!(is_accepted([30_001, DAY_MS, 0], [DAY_MS; 2], Some(DAY_MS)));
    assert!(!is_accepted([30_001, DAY_MS, 0], [DAY_MS; 2], Some(30_001)));
    assert!(is_accepted([0, DAY_MS, DAY_MS - 1000], [DAY_MS; 2], None));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_series_of_steps_moves_block_time_beyond_the_budget(
        episodes in proptest::collection::vec(
            (prop_oneof![Just(0), -400_000..400_000i64, -DAY_MS..365 * DAY_MS], 1..100usize),
            1..200,
        ),
    ) {
        let mut log = Log::start(0);
        for (error_ms, block_count) in episodes {
            // A step under a block time that is ahead counts as at most one slow block.
            prop_assert!(log.add_blocks(block_count, error_ms) <= BUDGET_MS + 2000);
            if error_ms == 0 {
                prop_assert_eq!(log.clock.get_id_age(&log.network, log.now_ms, log.block_ms), IdAge::Current);
            }
        }
    }
}
