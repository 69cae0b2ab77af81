//! Block time of proposals before version 4, over hours of blocks with wrong clocks and hostile leaders.

use std::collections::BTreeMap;

use morrow_types::{
    ClockState, Height, IdAge, MAX_CLOCK_STATE_WORDS, Network, Proposal, ProposalVersion, View,
};
use proptest::prelude::*;

use crate::fixture::{CREATED_MS, Fixture};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;

pub fn create_proposal(
    network: &Network,
    version: ProposalVersion,
    timestamp_ms: u64,
    witnessed_ms: u64,
) -> Proposal {
    Proposal {
        version,
        view: View(2),
        parent_view: View(1),
        parent: network.id,
        timestamp_ms,
        witnessed_ms,
        seed: network.initial_seed,
        cut: Vec::new(),
    }
}

/// The sequencer's use of [`ClockState`], with one block each second of the true time `now_ms`.
struct Log {
    network: Network,
    clock: ClockState,
    height: Height,
    now_ms: u64,
    block_ms: u64,
    /// The number of ordered ids by their second.
    key_counts: BTreeMap<u64, usize>,
}

impl Log {
    fn new() -> Self {
        Self {
            network: Fixture::new().network,
            clock: ClockState::default(),
            height: Height(1),
            now_ms: CREATED_MS,
            block_ms: CREATED_MS,
            key_counts: BTreeMap::new(),
        }
    }

    /// Adds a block whose proposal is wrong by `error_ms`, with `id_count` ids of the same time.
    /// Returns whether it ordered them.
    fn add_block(&mut self, error_ms: i64, id_count: usize) -> bool {
        (self.now_ms, self.height) = (self.now_ms + 1000, self.height.plus(1));
        let (network, previous_ms) = (&self.network, self.block_ms);
        let proposal_ms = self.now_ms.saturating_add_signed(error_ms);
        let proposal = create_proposal(network, ProposalVersion::V2, proposal_ms, 0);
        self.block_ms = self
            .clock
            .advance(network, previous_ms, &proposal, |range| {
                let counts = self.key_counts.range(range.start() / 1000..);
                counts
                    .take_while(|(second, _)| **second <= range.end() / 1000)
                    .map(|(_, count)| count)
                    .sum()
            });
        assert!(self.block_ms > previous_ms);
        let is_ordered = id_count > 0
            && self.clock.get_id_age(network, proposal_ms, self.block_ms) == IdAge::Current;
        if is_ordered {
            *self.key_counts.entry(proposal_ms / 1000).or_default() += id_count;
        }
        let last_created_ms = if is_ordered { proposal_ms } else { 0 };
        self.clock
            .early_ranges
            .record_block(network, self.height, self.block_ms, last_created_ms);
        let mut words = vec![0; network.validator_count];
        self.clock.encode(&mut words);
        assert!(words.len() <= network.validator_count + MAX_CLOCK_STATE_WORDS);
        assert_eq!(ClockState::decode(network, &words), self.clock);
        is_ordered
    }

    fn add_blocks(&mut self, block_count: usize, error_ms: i64, id_count: usize) {
        for _ in 0..block_count {
            assert_eq!(self.add_block(error_ms, id_count), id_count > 0);
        }
    }

    fn get_error_ms(&self) -> i64 {
        self.block_ms as i64 - self.now_ms as i64
    }
}

#[test]
fn correct_clocks_give_the_proposal_timestamps_and_no_state() {
    let mut log = Log::new();
    for stall_ms in [0, 400, 9000, 0] {
        log.now_ms += stall_ms;
        log.add_blocks(1, 0, 1);
        assert_eq!(
            (log.get_error_ms(), &log.clock),
            (0, &ClockState::default())
        );
    }
}

#[test]
fn unwitnessed_step_is_confirmed_sooner_the_more_ids_follow_it() {
    for (id_count, block_count) in [(0, 86_400), (1, 3600), (20_000, 839), (200_000, 300)] {
        let mut log = Log::new();
        log.now_ms += 3 * DAY_MS as u64;
        log.add_blocks(block_count, 0, id_count);
        assert_eq!(
            log.get_error_ms() / 10_000,
            -3 * DAY_MS / 10_000,
            "{id_count} ids"
        );
        log.add_blocks(1, 0, id_count);
        assert_eq!(log.get_error_ms(), 0, "{id_count} ids");
        log.add_blocks(301, 0, id_count);
        // Only the record of the jump remains.
        let mut words = Vec::new();
        log.clock.encode(&mut words);
        let (jump_ms, jump_at_ms) = (3 * DAY_MS as u64 + 999, log.now_ms - 301_000);
        assert_eq!(words, [0, 0, 0, 0, 0, jump_ms, jump_at_ms, 0]);
    }
}

#[test]
fn wrong_step_is_not_confirmed_with_a_correct_step_before_it() {
    let mut log = Log::new();
    log.now_ms += DAY_MS as u64;
    log.add_blocks(3599, 0, 1);
    log.add_blocks(600, 365 * DAY_MS, 1);
    assert!(log.get_error_ms() < 0);
    log.add_blocks(3700, 0, 1);
    assert_eq!(log.get_error_ms(), 0);
}

#[test]
fn small_wrong_step_is_worked_off() {
    let mut log = Log::new();
    log.add_blocks(5, 140_000, 1);
    log.add_blocks(300, 0, 1);
    assert_eq!((log.get_error_ms(), log.clock), (0, ClockState::default()));
}

#[test]
fn hostile_leaders_cannot_split_a_wrong_step_into_small_ones() {
    let mut log = Log::new();
    for step_count in 1..=20 {
        log.add_block(step_count * 70_000, 0);
    }
    for _ in 0..1000 {
        log.add_block(8 * HOUR_MS, 0);
        log.add_block(log.get_error_ms() + 70_000, 0);
    }
    assert!(log.get_error_ms() <= 150_000, "{}", log.get_error_ms());
}

#[test]
fn hostile_leaders_neither_censor_nor_delay_after_a_correct_step() {
    let mut log = Log::new();
    log.now_ms += DAY_MS as u64;
    for _ in 0..114 {
        log.add_blocks(1, 0, 1);
        log.add_blocks(31, i64::MIN, 0);
        assert_eq!(
            log.clock
                .get_id_age(&log.network, log.now_ms - 2000, log.block_ms),
            IdAge::Current
        );
        log.add_blocks(20, 0, 1);
    }
    assert_eq!(log.get_error_ms(), 0);
}

#[test]
fn witnessed_time_ends_any_lag_at_once_and_ages_no_block() {
    let mut log = Log::new();
    log.now_ms += 3 * DAY_MS as u64;
    log.add_blocks(400, 0, 1);
    // Without a witnessed time, the next block would advance by the minimum of 1 ms.
    let lagging_ms = log.block_ms + 1;
    let proposal = create_proposal(&log.network, ProposalVersion::V3, log.now_ms, log.now_ms);
    log.block_ms = (log.clock).advance(&log.network, log.block_ms, &proposal, |_| 0);
    assert_eq!((log.get_error_ms(), log.clock.lag_ms), (0, 0));
    assert_eq!(log.clock.get_retention_time_ms(log.block_ms), lagging_ms);
    // The latest early ids have not expired, so their blocks stay in the window.
    assert_eq!(log.clock.early_ranges.find_highest(log.height), log.height);
    log.add_blocks(301, 0, 1);
    assert_eq!(
        (
            log.get_error_ms(),
            log.clock.early_ranges.find_highest(log.height)
        ),
        (0, Height(0))
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Each episode is an error that clients share, and then correct clocks.
    #[test]
    fn repeated_errors_expire_no_new_id_and_early_ranges_need_no_pruned_block(
        episodes in proptest::collection::vec((-30 * DAY_MS..365 * DAY_MS, 1..200usize, 1..2000usize), 1..80),
    ) {
        let mut log = Log::new();
        let (mut early_ids, mut window, mut pruned) = (Vec::new(), BTreeMap::new(), Vec::new());
        let is_covered = |log: &Log, height| log.clock.early_ranges.find_highest(height) == height;
        for (error_ms, wrong_count, correct_count) in episodes {
            for index in 0..wrong_count + correct_count {
                let error_ms = if index < wrong_count { error_ms } else { 0 };
                let is_ordered = log.add_block(error_ms, 1);
                prop_assert!(is_ordered || error_ms != 0);
                let created_ms = log.now_ms.saturating_add_signed(error_ms);
                if is_ordered && log.network.get_id_age(created_ms, log.block_ms) == IdAge::TooEarly {
                    early_ids.push((log.height, created_ms));
                }
                window.insert(log.block_ms, log.height);
                let old = window.extract_if(..log.network.get_window_start_ms(log.block_ms), |_, _| true);
                pruned.extend(old.map(|(_, height)| height).filter(|height| !is_covered(&log, *height)));
            }
            early_ids.retain(|(_, created_ms)| log.network.get_id_age(*created_ms, log.block_ms) != IdAge::Expired);
            prop_assert!(early_ids.iter().all(|(height, _)| is_covered(&log, *height)));
            prop_assert!(!pruned.iter().any(|height| is_covered(&log, *height)));
        }
    }
}

#[test]
fn first_block_follows_only_the_clock_that_its_leader_has_witnessed() {
    let (network, ahead_ms) = (Fixture::new().network, CREATED_MS + DAY_MS as u64);
    for (witnessed_ms, expected) in [
        (CREATED_MS, CREATED_MS),
        (ahead_ms, ahead_ms),
        (0, ahead_ms),
    ] {
        for version in [
            ProposalVersion::V3,
            ProposalVersion::V4,
            ProposalVersion::V5,
        ] {
            let proposal = create_proposal(&network, version, ahead_ms, witnessed_ms);
            let actual = ClockState::default().advance(&network, 0, &proposal, |_| 0);
            assert_eq!(actual, expected, "witnessed_ms={witnessed_ms}");
        }
    }
}
