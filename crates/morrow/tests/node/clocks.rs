//! Validators whose wall clocks are wrong.

use std::ops::Range;
use std::os::unix::fs::symlink;
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use morrow_client::{Lookup, Outcome, get_unix_ms};
use morrow_crypto::SigningKey;
use morrow_types::{Receipt, Transfer};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::disk_shim::compile_shim;
use crate::support::{
    TestNetwork, VALIDATOR_COUNT, assert_failure, create_command, create_fields, wait_until,
};

const HOUR_SECONDS: i64 = 3600;
const ALL: Range<usize> = 0..VALIDATOR_COUNT;
const LAG: &str = "morrow_block_time_lag_seconds";

struct ClockNetwork {
    network: TestNetwork,
    shim_directory: TempDir,
}

impl ClockNetwork {
    async fn start() -> Self {
        let clocks = Self::start_with_error(0);
        clocks.network.submit_transfers(1, 0).await;
        clocks
    }

    fn start_with_error(error_seconds: i64) -> Self {
        let network = TestNetwork::initialize(&[]);
        for index in ALL {
            network.edit_config(index, |config| config.retention_hours = "720".parse().ok());
        }
        let mut clocks = Self {
            network,
            shim_directory: compile_shim("clock_shim.c"),
        };
        clocks.set_error(ALL, error_seconds);
        clocks.start_validators();
        clocks
    }

    fn apply_clock(&self, index: usize, mut command: Command) -> Command {
        command.env("LD_PRELOAD", self.shim_directory.path().join("shim.so"));
        command.env("CLOCK_LINK", self.network.get_path(index, "clock"));
        command
    }

    /// States to validator `index` that the time is `offset_seconds` after the real one.
    fn confirm_time(&self, index: usize, offset_seconds: i64) -> Output {
        let time = SystemTime::now() + Duration::from_secs(offset_seconds as u64);
        let time = humantime::format_rfc3339_seconds(time).to_string();
        let mut command = create_command(&["confirm-time", &time, "--config"]);
        command.arg(self.network.get_path(index, "config.toml"));
        self.apply_clock(index, command).output().unwrap()
    }

    fn wait_for_readiness_failure(&self, index: usize, expected: &str) {
        wait_until(&format!("/readyz has `{expected}`"), || {
            let response = self.network.get_http(index, "/readyz");
            response.is_some_and(|(code, text)| code == 503 && text.contains(expected))
        });
    }

    fn spawn_validators(&mut self) {
        for index in ALL {
            let command = self.apply_clock(index, self.network.create_validator_command(index));
            self.network.spawn(index, command);
        }
    }

    fn start_validators(&mut self) {
        self.spawn_validators();
        ALL.for_each(|index| self.network.wait_until_ready(index));
    }

    fn restart_with_error(&mut self, error_seconds: i64) {
        self.stop_and_set_error(error_seconds);
        self.start_validators();
    }

    fn stop_and_set_error(&mut self, error_seconds: i64) {
        for index in ALL {
            self.network.stop_validator(index, Signal::KILL);
        }
        self.set_error(ALL, error_seconds);
    }

    fn set_error(&self, indexes: Range<usize>, error_seconds: i64) {
        for index in indexes {
            let link = self.network.get_path(index, "clock.new");
            symlink(error_seconds.to_string(), &link).unwrap();
            std::fs::rename(&link, link.with_extension("")).unwrap();
        }
    }

    fn wait_for_metric(&self, index: usize, series: &str, expected: Range<i64>) {
        wait_until(&format!("{series} is in {expected:?}"), || {
            (expected.start as f64..expected.end as f64)
                .contains(&self.network.get_metric(index, series))
        });
    }

    fn wait_for_log(&self, index: usize, text: &str) {
        wait_until(&format!("the log has `{text}`"), || {
            self.network.read_log(index).contains(text)
        });
    }

    async fn get_receipt(&self, transfer: Transfer) -> Receipt {
        match self.network.create_client().submit(transfer).await {
            Outcome::Acknowledged(receipt) => receipt,
            other => panic!("expected a receipt, got {other:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_a_year_ahead_expire_and_prune_nothing() {
    let mut clocks = ClockNetwork::start().await;
    let year_seconds = 365 * 24 * HOUR_SECONDS;
    clocks.wait_for_metric(0, "morrow_durable_height", 3..i64::MAX);
    clocks.set_error(ALL, year_seconds);
    for _ in 0..3 {
        clocks.network.submit_transfers(1, 0).await;
    }
    clocks.wait_for_metric(0, LAG, year_seconds - 200..year_seconds + 200);
    clocks.wait_for_log(0, "the network clock stepped forward");

    // A start applies retention.
    clocks.restart_with_error(0);
    clocks.network.submit_transfers(1, 0).await;
    for index in ALL {
        assert_eq!(clocks.network.read_blocks(index, 1).lines().count(), 1);
    }
    clocks.wait_for_metric(0, LAG, 0..1);
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmed_restart_three_days_later_shows_that_time_and_is_safe_if_it_was_wrong() {
    let mut clocks = ClockNetwork::start().await;
    clocks.stop_and_set_error(72 * HOUR_SECONDS);
    for index in ALL {
        let output = clocks.confirm_time(index, 72 * HOUR_SECONDS);
        assert!(output.status.success(), "{output:?}");
    }
    clocks.start_validators();
    let key = SigningKey::from_seed([8; 32]);
    let fields = create_fields(&key, get_unix_ms() + 72_000 * HOUR_SECONDS as u64, 0);
    let transfer = fields.sign(&clocks.network.get_network(), &key).unwrap();
    let receipt = clocks.get_receipt(transfer.clone()).await;
    let timestamp_ms = receipt.certified.header.timestamp_ms;
    let true_ms = fields.id.get_created_ms()..=get_unix_ms() + 72_000 * HOUR_SECONDS as u64;
    assert!(
        true_ms.contains(&timestamp_ms),
        "timestamp_ms={timestamp_ms}, expected {true_ms:?}"
    );

    clocks.restart_with_error(0);
    clocks.network.submit_with_generated_id().await;
    assert_eq!(clocks.get_receipt(transfer).await, receipt);
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_behind_are_reported_and_payments_resume() {
    let clocks = ClockNetwork::start().await;
    clocks.set_error(ALL, -8 * HOUR_SECONDS);
    clocks.wait_for_metric(0, LAG, -9 * HOUR_SECONDS..-7 * HOUR_SECONDS);
    clocks.wait_for_log(0, "the network clock is behind block time");
    clocks.set_error(ALL, 0);
    clocks.network.submit_transfers(1, 0).await;
    clocks.wait_for_log(0, "block time agrees with the network clock");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_wrong_clock_is_reported_by_its_validator() {
    let clocks = ClockNetwork::start().await;
    for (index, error_seconds) in [(1, HOUR_SECONDS), (2, -HOUR_SECONDS)] {
        clocks.set_error(index..index + 1, error_seconds);
        clocks.wait_for_metric(
            index,
            "morrow_clock_offset_seconds",
            error_seconds - 60..error_seconds + 60,
        );
        clocks.wait_for_metric(index, "morrow_clock_skewed", 1..2);
        clocks.wait_for_log(index, "this machine's clock disagrees");
        clocks.wait_for_metric(0, "morrow_clock_skewed", 0..1);
        assert_eq!(clocks.network.get_metric(0, LAG), 0.0);
        clocks.set_error(ALL, 0);
        clocks.wait_for_metric(index, "morrow_clock_skewed", 0..1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_continue_after_clocks_were_ahead_at_the_first_block() {
    let clocks = ClockNetwork::start_with_error(8 * HOUR_SECONDS);
    clocks.wait_for_metric(0, "morrow_durable_height", 3..i64::MAX);
    clocks.set_error(ALL, 0);
    clocks.network.submit_with_generated_id().await;
    clocks.wait_for_metric(0, LAG, -9 * HOUR_SECONDS..-7 * HOUR_SECONDS);
    clocks.network.submit_with_generated_id().await;

    let network = &clocks.network;
    network.read_output("bench load --directory . --rate 50 --duration 1");
    network.read_output("keygen --output account.key");
    let receiver = SigningKey::from_seed([8; 32]).public_key();
    let flags = format!("--reference a --receiver {receiver} --amount 5 --currency EUR");
    network.read_output(&format!("submit --directory . --key account.key {flags}"));
}

#[tokio::test]
async fn clock_alert_follows_a_change_of_the_delay_bound() {
    let mut operators = crate::epochs::Operators::start_network();
    let (network, shim_directory) = (&mut operators.network, compile_shim("clock_shim.c"));
    network.submit_transfers(1, 0).await;
    network.stop_validator(0, Signal::TERM);
    symlink("6", network.get_path(0, "clock")).unwrap();
    let mut command = network.create_validator_command(0);
    command.env("LD_PRELOAD", shim_directory.path().join("shim.so"));
    command.env("CLOCK_LINK", network.get_path(0, "clock"));
    network.spawn(0, command);
    wait_until("the clock is reported", || {
        network.get_metric(0, "morrow_clock_skewed") == 1.0
    });
    let mut change = operators.current.create_change();
    change.parameters.delay_bound_ms = 800;
    let threshold = operators.current.threshold.clone();
    operators
        .activate_under_load(morrow_types::Configuration { change, threshold }.into())
        .await;
    wait_until("6 s are within 10 delay bounds", || {
        operators.network.get_metric(0, "morrow_clock_skewed") == 0.0
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn start_under_a_wrong_year_makes_no_block_and_cannot_be_confirmed_with_the_true_time() {
    let mut clocks = ClockNetwork::start().await;
    clocks.stop_and_set_error(365 * 24 * HOUR_SECONDS);
    clocks.spawn_validators();
    for index in ALL {
        clocks.wait_for_readiness_failure(index, "over a day after the last block");
        assert_failure(&clocks.confirm_time(index, 0), 1, "nothing is confirmed");
    }
    clocks.restart_with_error(0);
    let receipts = clocks.network.submit_transfers(1, 0).await;
    assert!(receipts[0].certified.header.timestamp_ms <= get_unix_ms());
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_restart_during_a_step_nor_a_start_beyond_max_outage_misdates_a_receipt() {
    let mut clocks = ClockNetwork::start().await;
    let assert_true_time = async |clocks: &ClockNetwork| {
        let receipts = clocks.network.submit_transfers(1, 0).await;
        assert!(receipts[0].certified.header.timestamp_ms <= get_unix_ms() + 2000);
    };
    clocks.stop_and_set_error(HOUR_SECONDS);
    for index in ALL {
        (clocks.network).edit_config(index, |config| config.max_outage_seconds = Some(150));
    }
    clocks.spawn_validators();
    ALL.for_each(|index| clocks.wait_for_readiness_failure(index, "max_outage_seconds"));
    clocks.set_error(ALL, 0);
    ALL.for_each(|index| clocks.network.wait_until_ready(index));
    assert_true_time(&clocks).await;

    clocks.set_error(ALL, HOUR_SECONDS);
    for index in ALL {
        clocks.wait_for_metric(index, LAG, HOUR_SECONDS - 200..HOUR_SECONDS + 200);
        (clocks.network).edit_config(index, |config| config.max_outage_seconds = None);
    }
    assert_true_time(&clocks).await;
    clocks.stop_and_set_error(HOUR_SECONDS);
    clocks.spawn_validators();
    ALL.for_each(|index| clocks.wait_for_readiness_failure(index, "receipts are dated"));
    assert_true_time(&clocks).await;
}

/// To a process, a pause that its virtual machine does not count is a step of the wall clock.
#[tokio::test(flavor = "multi_thread")]
async fn paused_machines_fail_readiness_until_their_time_is_confirmed() {
    let clocks = ClockNetwork::start_with_error(-600);
    clocks.set_error(ALL, 0);
    ALL.for_each(|index| clocks.wait_for_readiness_failure(index, "receipts are dated"));
    ALL.for_each(|index| assert!(clocks.confirm_time(index, 0).status.success()));
    ALL.for_each(|index| clocks.network.wait_until_ready(index));
    let submitted_ms = get_unix_ms();
    let receipts = clocks.network.submit_transfers(1, 0).await;
    assert!(receipts[0].certified.header.timestamp_ms >= submitted_ms);
}

#[test]
fn generation_under_a_wrong_year_is_not_approved_without_a_confirmation() {
    let clocks = ClockNetwork {
        network: crate::upgrade::extract_network(),
        shim_directory: compile_shim("clock_shim.c"),
    };
    let year_seconds = 365 * 24 * HOUR_SECONDS;
    clocks.set_error(ALL, year_seconds);
    let run_command = |line: &str| {
        let mut command = create_command(&Vec::from_iter(line.split(' ')));
        command.current_dir(&clocks.network.directory);
        clocks.apply_clock(0, command).output().unwrap()
    };
    let line = crate::startup::prepare_generation_approval(run_command);
    assert_failure(&run_command(&line), 1, "morrow confirm-time");
    assert!(clocks.confirm_time(0, year_seconds).status.success());
    clocks.set_error(ALL, 2 * year_seconds);
    assert_failure(&run_command(&line), 1, "morrow confirm-time");
    clocks.set_error(ALL, year_seconds);
    assert!(run_command(&line).status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_from_a_clock_step_is_found_after_a_refresh() {
    let clocks = ClockNetwork::start().await;
    clocks.set_error(ALL, HOUR_SECONDS);
    clocks.wait_for_metric(0, LAG, HOUR_SECONDS - 200..HOUR_SECONDS + 200);
    let key = SigningKey::from_seed([8; 32]);
    let fields = create_fields(&key, get_unix_ms() + 1000 * HOUR_SECONDS as u64, 0);
    let transfer = fields.sign(&clocks.network.get_network(), &key).unwrap();
    let expected = Lookup::Found(clocks.get_receipt(transfer).await);
    clocks.set_error(ALL, 0);
    let look_up_receipt = async || {
        let client = clocks.network.create_client();
        client.get_receipt(key.public_key(), fields.id).await
    };
    assert_eq!(look_up_receipt().await.unwrap(), expected);

    (clocks.network).read_output("reconfigure rehearse --directory . --timeout 90");
    assert_eq!(look_up_receipt().await.unwrap(), expected);
}

/// Member 0 proposes and approves while its clock is wrong. The others refuse that time.
#[tokio::test(flavor = "multi_thread")]
async fn repeated_propose_replaces_a_wrong_time() {
    let mut clocks = ClockNetwork::start().await;
    clocks.stop_and_set_error(0);
    let network = &clocks.network;
    network.run_script("rm -r validator-?/data");
    let run_step = |index: usize, step: &str| {
        let command = network.create_client_command(&format!("recover {step} --channel channel"));
        clocks.apply_clock(index, command).output().unwrap()
    };
    let run_member_step = |index: usize, step: &str| {
        run_step(
            index,
            &format!("{step} --config validator-{index}/config.toml"),
        )
    };
    let propose_generation = || {
        let output = run_step(0, "propose --genesis genesis.json");
        let text = String::from_utf8(output.stdout).unwrap();
        text.rsplit_once("Id: ").unwrap().1.trim().to_owned()
    };
    ALL.for_each(|index| assert!(run_member_step(index, "prepare").status.success()));
    for error_seconds in [HOUR_SECONDS, -HOUR_SECONDS] {
        network.run_script("rm -f channel/generation.json");
        clocks.set_error(0..1, error_seconds);
        let wrong_id = propose_generation();
        let approve = format!("approve --id {wrong_id}");
        assert!(run_member_step(0, &approve).status.success());
        assert_failure(&run_member_step(1, &approve), 1, "check the clocks");

        clocks.set_error(0..1, 0);
        let corrected_id = propose_generation();
        assert_ne!(corrected_id, wrong_id);
        let approve = format!("approve --id {corrected_id}");
        assert!(run_member_step(0, &approve).status.success());
        // A wrong clock does not replace a correct time.
        clocks.set_error(0..1, error_seconds);
        assert_eq!(propose_generation(), corrected_id);
        clocks.set_error(0..1, 0);
        ALL.for_each(|index| assert!(run_member_step(index, &approve).status.success()));
    }
}
