//! Every check fails under a weakening, in a run that passes without it.

mod common;

use common::{generate, run_without_violation};
use morrow_sim::{Check, Scenario, ScheduledChange, SweepControl, Weakening, sweep};
use strum::VariantArray;

/// A sweep runs seed 100 twice, which `different-traces` needs.
const SEEDS: std::ops::Range<u64> = 100..116;

fn read_scenario(name: &str) -> Scenario {
    let path = format!("{}/scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::from_toml(&std::fs::read_to_string(path).unwrap()).unwrap()
}

/// Returns four validators whose clients also repeat transfers and send stale and invalid ones.
fn parse_scenario(keys: &str) -> Scenario {
    let load = "load = { rate = 50, repeat_percent = 20, stale_percent = 20, invalid_percent = 5 }";
    Scenario::from_toml(&format!("validators = 4\nviews = 12\n{load}\n{keys}")).unwrap()
}

fn parse_fault(keys: &str) -> Scenario {
    parse_scenario(&format!("faults = [{{ at_ms = 5000, {keys} }}]"))
}

/// Returns a weakening under which `check` fails, and the scenario for `seed`. There is no wildcard
/// arm, so a new check does not compile without one.
fn select_weakening(check: Check, seed: u64) -> (Weakening, Scenario) {
    use Weakening::*;
    let generate = |name, validators, views| generate(name, seed, validators, views);
    let (weakening, scenario) = match check {
        Check::Fork | Check::ConflictingCertificates => (Quorum2fPlus1, generate("twins", 6, 10)),
        Check::BrokenChain => {
            let mut scenario = generate("twins", 6, 10);
            scenario.protocol.block_interval_ms = 100;
            (Quorum2fPlus1, scenario)
        }
        Check::Diverged => (
            VolatileWindow,
            parse_fault("kind = 'crash', validators = [0], duration_ms = 100"),
        ),
        Check::DuplicateTransfer => (
            VolatileWindow,
            parse_fault("kind = 'crash', validators = [0, 1, 2, 3], duration_ms = 100"),
        ),
        Check::ConflictingVotes => (VoteBeforeSync, generate("power-loss", 7, 30)),
        Check::ForgottenVote => (ForgottenEpoch, read_scenario("wipe-after-handover")),
        Check::InvalidDurabilityCertificate => (FinalizationReceipts, parse_scenario("")),
        Check::ForgedCertificate => (UnverifiedCertificates, generate("forge-certificate", 7, 10)),
        Check::NotDurable => (AckBeforeDurable, parse_scenario("")),
        Check::StorageError => (ClonedDataDirectory, parse_scenario("")),
        Check::LostBlock | Check::FalseWhole => (
            RunningMeansWhole,
            parse_fault(
                "kind = 'rolling-wipe', validators = [0, 1, 2, 3], downtime_ms = 1, duration_ms = 1000",
            ),
        ),
        Check::FalseSafeToStop => (RunningMeansWhole, generate("crashed", 4, 60)),
        Check::EarlyPruning => (
            WindowRetention,
            parse_scenario("duration_seconds = 80\nprotocol.transfer_lifetime_ms = 8000"),
        ),
        Check::TooFewHolders => (WeakAvailability, read_scenario("one-honest-holder")),
        Check::UnpreparedHandover => (UncheckedPreparation, read_scenario("wiped-joiner")),
        Check::EarlyErasure => (ErasureAtPreparation, read_scenario("wiped-joiner")),
        Check::DisclosedBlock => (UnrestrictedReads, read_scenario("departed-reader")),
        Check::MissingKeyLink => (UncheckedLinks, read_scenario("missed-key-change")),
        Check::WrongSeed | Check::DifferentLeaders => {
            (SummedCertificate, generate("offset-seed", 10, 10))
        }
        Check::PredictableLaneOrder => (ParentLaneSeed, parse_scenario("")),
        Check::FiveViews => (NoGuard, generate("split-vote", 31, 30)),
        Check::HostileLeadership
        | Check::HonestLeaderFailed
        | Check::HonestProposerListed
        | Check::DifferentSkipLists
        | Check::SkipListTooLong => {
            let mut scenario = generate("exclude-leaders-then-withhold", 16, 30);
            scenario.duration_seconds =
                if matches!(check, Check::HostileLeadership | Check::HonestLeaderFailed) {
                    600
                } else {
                    150
                };
            (LocalSkipList, scenario)
        }
        Check::Stall => (UnverifiedInterpolation, generate("invalid-shares", 31, 3)),
        Check::PaymentsNotResumed => {
            let mut scenario = parse_fault(
                "kind = 'clock-skew', validators = [0, 1, 2, 3], offset_ms = 28_800_000, duration_ms = 5000",
            );
            (
                scenario.faults[0].at_ms,
                scenario.duration_seconds,
                scenario.load.stale_percent,
            ) = (0, 70, 0);
            // Validators believe only the clock with which they start.
            let mut restart =
                parse_fault("kind = 'crash', validators = [0, 1, 2, 3], duration_ms = 1")
                    .faults
                    .remove(0);
            restart.at_ms = 1;
            scenario.faults.push(restart);
            (LocalIdClock, scenario)
        }
        Check::UnansweredTransfer => (UnansweredDuplicates, parse_scenario("")),
        Check::NotCaughtUp => (
            NoBlockService,
            parse_fault("kind = 'crash', validators = [0], duration_ms = 10000"),
        ),
        Check::ChangeNotActivated => (
            NoEpochStatus,
            parse_scenario("changes = [{ at_ms = 3000 }]"),
        ),
        Check::OversizedMessage => (
            CumulativeReports,
            Scenario {
                validators: 10,
                ..parse_scenario("duration_seconds = 120\nprotocol.block_interval_ms = 200")
            },
        ),
        Check::VoteQueued | Check::ControlOverBudget => (
            CumulativeReports,
            Scenario {
                validators: 10,
                ..parse_scenario("duration_seconds = 70\nnetwork.bandwidth_mbit_s = 16")
            },
        ),
        Check::LaneOverBudget => (
            UnboundedLanes,
            Scenario {
                views: 40,
                network: Default::default(),
                ..read_scenario("forks-on-slow-links")
            },
        ),
        Check::TableTooLarge => (UnboundedLanes, generate("flood-statements", 7, 12)),
        Check::LaneStarved => (SharedLanePool, generate("echo-amplification", 7, 30)),
        Check::HonestBatchRefused => (SmallReceiverWindow, read_scenario("large-batches")),
        Check::HonestShardRefused => {
            let mut scenario = read_scenario("large-batches");
            (
                scenario.validators,
                scenario.load.rate,
                scenario.load.burst_size,
            ) = (31, 400, 400);
            (SmallReceiverWindow, scenario)
        }
        Check::InvalidShareAccepted => (SummedBatch, generate("offset-shares", 16, 5)),
        Check::HonestBlamed => (BlamedTimeouts, generate("crashed", 4, 20)),
        Check::NotAttributed => (NoAttribution, generate("invalid-shares", 7, 20)),
        Check::DifferentTraces => (AmbientRandomness, parse_scenario("")),
        Check::ForgedTransfer => (UnverifiedTransfers, parse_scenario("")),
        Check::IdOutOfRange => (UnlimitedLifetime, parse_scenario("")),
        Check::WrongBlockBody => (TruncatedBlocks, parse_scenario("")),
        Check::EarlyExpiry
        | Check::FalseExpiry
        | Check::WrongAnswer
        | Check::WrongOutcome
        | Check::SecondAnswer => (EagerExpiry, parse_scenario("")),
    };
    (weakening, Scenario { seed, ..scenario })
}

/// Asserts that `check` fails in `epoch` or later at one of the seeds, and that the same run passes
/// without its weakening.
fn assert_check_fails(check: Check, epoch: u64, change_scenario: fn(&mut Scenario)) {
    let create_scenario = |seed| {
        let (weakening, mut scenario) = select_weakening(check, seed);
        scenario.weaken = Some(weakening);
        change_scenario(&mut scenario);
        Ok(scenario)
    };
    let mut failed_scenario = None;
    sweep(SEEDS, 1, create_scenario, |scenario, report, _| {
        if !(report.violations.iter())
            .any(|violation| violation.check == check && violation.epoch >= epoch)
        {
            return SweepControl::Continue;
        }
        failed_scenario = Some(Scenario {
            weaken: None,
            ..scenario.clone()
        });
        SweepControl::Stop
    })
    .unwrap();
    run_without_violation(&failed_scenario.unwrap_or_else(|| panic!("{check} never failed")));
}

fn assert_checks_fail(checks: &[Check], epoch: u64, change_scenario: fn(&mut Scenario)) {
    std::thread::scope(|scope| {
        for &check in checks {
            let thread = std::thread::Builder::new().name(check.to_string());
            thread
                .spawn_scoped(scope, move || {
                    assert_check_fails(check, epoch, change_scenario)
                })
                .unwrap();
        }
    });
}

#[test]
fn every_check_fails_under_a_weakening() {
    assert_checks_fail(Check::VARIANTS, 0, |_| {});
}

/// These checks need the keys or the lanes of their epoch. Replacing the first honest member changes
/// both, and gives every later member another index than its id.
#[test]
fn checks_of_shares_and_lanes_fail_after_a_handover() {
    let replace_member = |scenario: &mut Scenario| {
        scenario.validators += 1;
        scenario.changes.push(ScheduledChange {
            join_count: 1,
            removed: Vec::from_iter((0..).find(|id| !scenario.byzantine.contains(id))),
            ..ScheduledChange::default()
        });
    };
    let checks = [
        Check::InvalidShareAccepted,
        Check::NotAttributed,
        Check::TooFewHolders,
        Check::LaneOverBudget,
        Check::LaneStarved,
        Check::HonestBatchRefused,
        Check::HonestShardRefused,
        Check::VoteQueued,
        Check::ControlOverBudget,
        Check::PredictableLaneOrder,
        Check::HonestLeaderFailed,
    ];
    assert_checks_fail(&checks, 1, replace_member);
}

#[test]
fn run_does_not_end_while_a_finalize_vote_waits_for_its_sync() {
    let report = morrow_sim::run(&generate("frame-leaders", 310_037_606, 16, 30)).unwrap();
    assert_eq!(report.violations, []);
}
