//! Upgrades from this build to the next protocol versions, without a joint stop.
//!
//! A later release is this binary under `MORROW_SIMULATED_PROTOCOL`. Like a real one, it cannot
//! connect to peers of another version.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use morrow_types::WIRE_FORMAT_VERSION;
use rustix::process::Signal;
use serde_json::Value;

use crate::disk_shim::DiskShim;
use crate::support::{TestNetwork, assert_failure, create_command, wait_until};
use crate::upgrade::extract_fixture;

const CURRENT: u32 = WIRE_FORMAT_VERSION;
const NEXT: u32 = CURRENT + 1;

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

fn create_release_script(version: u32) -> String {
    let binary = env!("CARGO_BIN_EXE_morrow");
    format!("#!/bin/sh\nMORROW_SIMULATED_PROTOCOL={version} exec '{binary}' \"$@\"\n")
}

impl TestNetwork {
    /// Returns a stopped network whose members have installed the release of [`NEXT`].
    fn initialize_with_next_release() -> Self {
        let network = Self::initialize(&[]);
        for id in 0..4 {
            network.edit_config(id, |it| it.releases_directory = Some("releases".into()));
            network.install_release(id, NEXT, create_release_script(NEXT));
        }
        network
    }

    fn get_release_path(&self, id: usize, version: u32) -> PathBuf {
        self.get_path(id, &format!("releases/protocol-{version}/morrow"))
    }

    fn install_release(&self, id: usize, version: u32, contents: impl AsRef<[u8]>) {
        let path = self.get_release_path(id, version);
        // A file that this process wrote could still be open in a child of another test, and
        // would then fail to execute.
        self.write_file("release", contents);
        self.run_script(&format!("install -D release '{}'", path.display()));
        let ancestors = path.ancestors();
        for path in ancestors.take_while(|path| path.starts_with(&self.directory)) {
            set_mode(path, 0o700);
        }
    }

    /// Proposes and approves the change to `version`, and signs that `ids` are ready. The others
    /// are skipped. Returns the command line that submits it.
    fn prepare_upgrade(&self, version: u32, ids: Range<usize>) -> String {
        let channel = format!("upgrade-{version}");
        self.read_output(&format!(
            "reconfigure propose --directory . --channel {channel} --protocol-version {version}"
        ));
        self.approve_change(ids.clone(), &channel);
        self.run_members(ids.clone(), &format!("ready --channel {channel}"));
        let line = format!("reconfigure submit --directory . --channel {channel}");
        let Some(skipped) = (0..4).find(|id| !ids.contains(id)) else {
            return line;
        };
        self.run_members(
            ids,
            &format!("skip --channel {channel} --members {skipped}"),
        );
        format!("{line} --skip {skipped}")
    }

    fn upgrade_members(&self, version: u32, ids: Range<usize>) {
        self.read_output(&format!(
            "{} --wait 90",
            self.prepare_upgrade(version, ids.clone())
        ));
        self.wait_until_voting_under(version, ids);
    }

    #[track_caller]
    fn wait_until_voting_under(&self, version: u32, ids: Range<usize>) {
        for id in ids {
            self.wait_for_metric(id, "morrow_protocol_version", version.into());
            self.wait_for_metric(id, "morrow_voting", 1.0);
            self.wait_until_ready(id);
        }
    }

    fn read_status_report(&self, id: usize) -> Value {
        let (_, body) = self.get_http(id, "/status.json").unwrap_or_default();
        serde_json::from_str(&body).unwrap_or_default()
    }

    #[track_caller]
    fn wait_for_release_problem(&self, id: usize, problem: &str, cause: &str) {
        wait_until(
            &format!("validator {id} reports {problem}: {cause}"),
            || {
                let report = &self.read_status_report(id)["releases"][0];
                report["problem"] == problem && report["cause"].as_str().unwrap().contains(cause)
            },
        );
    }

    pub fn pay_transfers(&self) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        assert_eq!(runtime.block_on(self.submit_transfers(3, 0)).len(), 3);
    }
}

#[test]
fn loaded_network_switches_in_place_and_drops_one_time_flags() {
    let mut network = TestNetwork::initialize_with_next_release();
    let arguments_path = network.directory.path().join("arguments");
    let recorder = format!("\necho \"$@\" > '{}'\n", arguments_path.display());
    network.install_release(
        3,
        NEXT,
        create_release_script(NEXT).replacen('\n', &recorder, 1),
    );
    network.start_validators(0..3);
    let mut command = network.create_validator_command(3);
    command.args(["--recover", "--portable-arithmetic", "--log-format", "json"]);
    network.spawn(3, command);
    network.wait_until_voting_under(CURRENT, 0..4);
    let submission = network.prepare_upgrade(NEXT, 0..4);

    let line = "bench load --directory . --rate 500 --duration 15 --timeout 60 --history history";
    let mut command = create_command(&Vec::from_iter(line.split(' ')));
    command
        .current_dir(&network.directory)
        .stdout(Stdio::null());
    let mut load = command.spawn().unwrap();
    wait_until("the load has begun", || {
        network.read_status_report(0)["transfer_count"].as_u64() > Some(0)
    });
    network.read_output(&submission);
    network.wait_until_voting_under(NEXT, 0..4);
    assert!(load.wait().unwrap().success());
    network.read_output("bench check --directory . --history history");

    let arguments = fs::read_to_string(arguments_path).unwrap();
    let expected = format!(
        "validator --config {} --log-level=info --log-format=json --portable-arithmetic --stop-on-closed-input\n",
        network.get_path(3, "config.toml").display()
    );
    assert_eq!(arguments, expected);
    assert!(network.stop_validator(3, Signal::TERM).success());
}

#[test]
fn sighup_before_the_next_binary_has_a_handler_reloads_it() {
    let mut network = TestNetwork::initialize_with_next_release();
    // Unlike some shells, Python keeps the signal mask.
    let script = format!(
        "#!/usr/bin/env python3
import os, signal, sys
if '--check-protocol' not in sys.argv:
    os.kill(os.getpid(), signal.SIGHUP)
os.environ['MORROW_SIMULATED_PROTOCOL'] = '{NEXT}'
os.execv({:?}, sys.argv)
",
        env!("CARGO_BIN_EXE_morrow")
    );
    network.install_release(3, NEXT, script);
    network.start_validators(0..4);
    network.upgrade_members(NEXT, 0..4);
    network.wait_for_log(3, "configuration reloaded");
}

#[test]
fn unusable_binary_leaves_its_member_unprepared_and_payments_continue() {
    let mut network = TestNetwork::initialize_with_next_release();
    network.start_validators(0..4);
    let submission = network.prepare_upgrade(NEXT, 0..4);
    let path = network.get_release_path(3, NEXT);
    fs::remove_file(&path).unwrap();
    let line =
        format!("reconfigure ready --channel upgrade-{NEXT} --config validator-3/config.toml");
    assert_failure(&network.run_client(&line), 1, "the file does not exist");
    network.read_output(&submission);

    let expect_problem = |problem, cause: &str| {
        network.wait_for_release_problem(3, problem, cause);
        let get_package = |id| network.read_status_report(id)["status"]["packages"][0].clone();
        wait_until("only member 3 is unprepared", || {
            get_package(0)["unprepared"] == serde_json::json!([3])
                && get_package(3)["preparation"] == "unsupported-protocol"
        });
        let line = format!("status --node http://{}", network.get_address(3, 1));
        wait_until("`morrow status` names the problem", || {
            network.run_json(&line)[0]["upgrade_problem"] == problem
        });
        network.pay_transfers();
        assert_eq!(network.get_metric(0, "morrow_epoch"), 0.0);
    };
    expect_problem("missing-binary", "does not exist");
    for (contents, cause) in [
        ("\x7fELF\0".to_owned(), "Exec format error".to_owned()),
        ("#!/bin/sh\n".into(), "it printed nothing".into()),
        ("#!/bin/sh\nkill -KILL $$\n".into(), "SIGKILL".into()),
        (
            create_release_script(CURRENT),
            format!("speaks protocol {CURRENT}"),
        ),
        (
            create_release_script(NEXT + 1),
            format!("speaks protocol {}", NEXT + 1),
        ),
    ] {
        network.install_release(3, NEXT, contents);
        expect_problem("failed-check", &cause);
    }

    let marker_path = network.directory.path().join("was-executed");
    set_mode(&path, 0o777);
    expect_problem("untrusted-binary", "mode 0777");
    fs::write(
        &path,
        format!("#!/bin/sh\ntouch '{}'\n", marker_path.display()),
    )
    .unwrap();
    assert_failure(
        &network.run_client(&line),
        1,
        "an unprivileged user could replace it",
    );
    assert!(!marker_path.exists());

    // The check of a replaced file is abandoned, so this one delays nothing.
    network.install_release(3, NEXT, "#!/bin/sh\nexec sleep 100\n");
    expect_problem("unchecked-binary", "has not finished");
    network.install_release(3, NEXT, create_release_script(NEXT));
    network.wait_until_voting_under(NEXT, 0..4);
}

#[test]
fn member_that_was_down_follows_two_upgrades_by_itself() {
    let mut network = TestNetwork::initialize_with_next_release();
    for id in 0..4 {
        // `submit --wait` must outlast a time in which no validator listens.
        let script = create_release_script(NEXT + 1).replacen('\n', "\nsleep 2\n", 1);
        network.install_release(id, NEXT + 1, script);
    }
    network.start_validators(0..4);
    network.stop_validator(3, Signal::KILL);
    network.upgrade_members(NEXT, 0..3);
    network.upgrade_members(NEXT + 1, 0..3);

    network.start_validators(3..4);
    network.wait_until_voting_under(NEXT + 1, 3..4);
    assert_eq!(
        network
            .read_log(3)
            .matches("switching to the binary")
            .count(),
        2
    );
    network.stop_validator(0, Signal::KILL);
    network.pay_transfers();
}

/// Release 0.4.1 cannot decode a handover with a fresh key, so it must get the upgrade's first.
#[test]
fn member_that_missed_an_upgrade_and_its_removal_switches_and_erases_its_share() {
    let mut network = TestNetwork::initialize_with_next_release();
    let start_earlier_release = |network: &mut TestNetwork, id| {
        let mut command = network.create_validator_command(id);
        command.env("MORROW_SIMULATED_PROTOCOL", "5");
        network.spawn(id, command);
    };
    network.run_script("cp genesis.json validator-3");
    network.edit_config(3, |it| it.genesis = "genesis.json".into());
    for id in 0..4 {
        network.install_release(id, CURRENT, create_release_script(CURRENT));
        start_earlier_release(&mut network, id);
    }
    network.wait_until_voting_under(5, 0..4);
    network.stop_validator(3, Signal::KILL);
    network.upgrade_members(CURRENT, 0..3);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3 --no-submit");
    network.spawn(4, network.create_validator_command(4));
    network.read_output("reconfigure submit --directory . --channel changes/2-1 --wait 90");
    // After a further change, no peer admits the departed member.
    network.read_output("reconfigure rehearse --directory . --timeout 90");

    start_earlier_release(&mut network, 3);
    wait_until("the share is erased", || network.count_sharings(3) == 0);
    let log = network.read_log(3);
    let (earlier_log, _) = log.split_once("switching to the binary").unwrap();
    let mut entries = earlier_log
        .lines()
        .filter(|line| line.contains("entered a new epoch"));
    assert!(entries.any(|line| line.contains("epoch=1")), "{log}");
}

#[test]
fn skipped_member_waits_for_its_binary_across_a_crash_and_a_wipe() {
    let mut network = TestNetwork::initialize_with_next_release();
    fs::remove_dir_all(network.get_path(3, "releases")).unwrap();
    network.start_validators(0..4);
    network.upgrade_members(NEXT, 0..3);
    for is_wiped in [false, true] {
        network.wait_for_release_problem(3, "missing-binary", "does not exist");
        let status = &network.read_status_report(3)["status"];
        assert_eq!(status["participation"], "unsupported-protocol");
        network.stop_validator(3, Signal::KILL);
        if is_wiped {
            fs::remove_dir_all(network.get_path(3, "data")).unwrap();
        }
        network.spawn(3, network.create_validator_command(3));
    }
    network.wait_for_metric(3, "morrow_epoch", 1.0);
    network.install_release(3, NEXT, create_release_script(NEXT));
    network.wait_until_voting_under(NEXT, 3..4);
}

#[test]
fn start_selects_the_recorded_binary_without_reading_other_files() {
    let mut network = TestNetwork::initialize_with_next_release();
    network.start_validators(0..4);
    network.upgrade_members(NEXT, 0..4);
    network.stop_validator(3, Signal::KILL);
    fs::remove_dir_all(network.get_path(3, "data")).unwrap();
    network.start_validators(3..4);
    network.wait_until_voting_under(NEXT, 3..4);
    assert!(!network.read_log(3).contains("switching to the binary"));
    network.stop_validator(3, Signal::KILL);

    network.run_script(
        "sed -i '1i later_setting = 1' validator-3/config.toml
         for file in genesis.json validator-3/validator.key validator-3/data/*.log; do
             echo later format > $file
         done",
    );
    let hash_files = || network.run_script("cksum validator-3/data/* validator-3/*.key");
    let expected_hashes = hash_files();
    let line = "validator --later-flag --recover --config validator-3/config.toml";
    network.install_release(3, NEXT, "#!/bin/sh\necho \"$@\"\n");
    assert_eq!(network.read_output(line).trim_end(), line);
    for version in [CURRENT, NEXT + 1] {
        network.install_release(3, NEXT, create_release_script(version));
        assert_failure(
            &network.run_client(line),
            1,
            &format!("speaks protocol {version}"),
        );
    }
    set_mode(network.get_release_path(3, NEXT).parent().unwrap(), 0o770);
    assert_failure(&network.run_client(line), 1, "mode 0770");
    fs::remove_file(network.get_release_path(3, NEXT)).unwrap();
    assert_failure(&network.run_client(line), 1, "the file does not exist");
    assert_eq!(hash_files(), expected_hashes);
}

#[test]
fn network_resumes_once_a_quorum_replaces_a_binary_that_fails_everywhere() {
    let mut network = TestNetwork::initialize_with_next_release();
    let crash = "\ncase \"$*\" in *--check-protocol*) ;; *) exit 9 ;; esac\n";
    for id in 0..4 {
        network.install_release(
            id,
            NEXT,
            create_release_script(NEXT).replacen('\n', crash, 1),
        );
    }
    network.start_validators(0..4);
    network.pay_transfers();
    network.read_output(&network.prepare_upgrade(NEXT, 0..4));
    // A member that has not yet received the certificate has no peer left to send it.
    wait_until("two members have failed", || {
        let has_failed = |id: &usize| network.get_http(*id, "/healthz").is_none();
        (0..4).filter(has_failed).count() >= 2
    });
    for id in 0..4 {
        network.stop_validator(id, Signal::KILL);
        network.install_release(id, NEXT, create_release_script(NEXT));
    }
    network.start_validators(0..3);
    network.wait_until_voting_under(NEXT, 0..3);
    network.pay_transfers();
}

#[test]
fn switch_proceeds_although_its_stop_times_out() {
    let (mut network, shim) = (
        TestNetwork::initialize_with_next_release(),
        DiskShim::compile(),
    );
    let command = network.create_validator_command(0);
    network.spawn(0, shim.inject_blocking(command, "sync", "directory-id-"));
    network.start_validators(1..4);
    network.wait_for_renewal("validator-0");
    shim.create_trigger();
    network.read_output(&network.prepare_upgrade(NEXT, 0..4));
    network.wait_for_log(0, "did not sync the queued writes");
    shim.remove_trigger();
    network.wait_until_voting_under(NEXT, 0..4);
}

/// Release 0.4.1 exits with 1 if its key service is down, and its unit then leaves it stopped.
#[test]
fn restart_selects_the_next_binary_although_its_key_service_failed_at_the_switch() {
    let mut network = TestNetwork::initialize_with_next_release();
    let code_path = network.seal_with_failing_command();
    let outage = format!(
        "\ncase \"$*\" in *--check-protocol*) ;; *) echo 1 >'{}' ;; esac\n",
        code_path.display()
    );
    network.install_release(
        0,
        NEXT,
        create_release_script(NEXT).replacen('\n', &outage, 1),
    );
    network.start_validators(0..4);
    network.read_output(&network.prepare_upgrade(NEXT, 0..4));
    network.wait_for_log(0, "a dependency is unavailable");
    network.stop_validator(0, Signal::KILL);
    network.install_release(0, NEXT, "#!/bin/sh\necho selected\n");
    let line = "validator --config validator-0/config.toml";
    assert_eq!(network.read_output(line), "selected\n");
}

#[test]
fn check_is_not_repeated_after_a_wrong_pin_until_its_files_change() {
    let mut network = TestNetwork::initialize_with_next_release();
    let code_path = network.seal_with_failing_command();
    fs::remove_file(network.get_release_path(0, NEXT)).unwrap();
    network.start_validators(0..4);
    network.upgrade_members(NEXT, 1..4);
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    fs::write(&code_path, "77").unwrap();
    network.run_script(&format!(
        "mv validator-1/releases/protocol-{NEXT}/morrow validator-0/releases/protocol-{NEXT}"
    ));
    network.wait_for_release_problem(0, "failed-check", "unseal_command failed");
    // Any other failed check would run twice in this time.
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(network.count_unseal_failures(), 1);
    network.run_script("rm exit-code; touch validator-0/config.toml");
    network.wait_until_voting_under(NEXT, 0..1);
}

#[test]
fn certificate_that_a_hostile_member_gives_to_one_peer_reaches_the_others() {
    let mut network = TestNetwork::initialize_with_next_release();
    let line = "attack --config validator-0/config.toml --behavior withhold-shards --colluders 0 --handover-recipients 1";
    let mut command = create_command(&Vec::from_iter(line.split(' ')));
    command.current_dir(&network.directory);
    network.spawn(0, command);
    network.start_validators(1..3);
    network.read_output(&network.prepare_upgrade(NEXT, 0..3));

    // Member 3 is down, so only the hostile member has three stored votes. Member 2 is killed, or
    // else it could fetch the certificate from member 1 just before that one switches.
    network.wait_for_log(0, "the handover's certificate is withheld");
    network.stop_validator(2, Signal::KILL);
    assert_eq!(network.get_metric(1, "morrow_epoch"), 0.0);
    network.signal_validator(0, Signal::CONT);
    network.wait_for_log(0, "the handover's certificate is delivered");
    network.wait_for_metric(1, "morrow_protocol_version", NEXT.into());

    // Neither version has a quorum, and member 1 is the only source of the certificate.
    network.start_validators(2..4);
    network.wait_until_voting_under(NEXT, 1..4);
    network.pay_transfers();
}

#[test]
fn joiner_of_an_upgraded_network_needs_no_second_binary() {
    let mut network = TestNetwork::start(&[]);
    network.upgrade_members(CURRENT, 0..4);
    network.read_output("reconfigure rehearse --directory . --add 1 --timeout 90");
    let expected = format!("{CURRENT} {CURRENT}\n");
    assert_eq!(
        network.read_file("validator-4/protocol-version"),
        expected.as_bytes()
    );
    network.start_validators(4..5);
    network.wait_until_voting_under(CURRENT, 0..5);
}

#[test]
fn check_judges_the_files_of_earlier_releases_and_changes_none() {
    for (fixture, refusal) in [
        ("network-v1", None),
        ("resharings-v4", Some("a resharing for epoch 4 is pending")),
        ("recoveries-v4", Some("needs a generation")),
    ] {
        let network = extract_fixture(fixture);
        // A member that has erased its first key file keeps the unrelated one that `init` wrote.
        network.run_script("[ ! -d validator-1/epochs ] || rm -f validator-1/validator.key");
        let hash_files = || network.run_script("find validator-1 -type f -exec cksum {} + | sort");
        let expected_hashes = hash_files();
        let line = format!("validator --config validator-1/config.toml --check-protocol {CURRENT}");
        match refusal {
            Some(cause) => assert_failure(&network.run_client(&line), 1, cause),
            // Release 0.4.1 expects exactly this text.
            None => assert_eq!(
                network.read_output(&line),
                format!("prepared for protocol {CURRENT}\n")
            ),
        }
        assert_eq!(hash_files(), expected_hashes);
    }
}

#[test]
fn check_refuses_lost_votes_and_an_unfinished_resharing() {
    let line = format!("validator --config validator-1/config.toml --check-protocol {CURRENT}");
    for (script, cause) in [
        ("rm data/votes.log", "the vote log is lost"),
        (
            "mkdir cards; touch cards/card-1-7a6bf874cbd70648.key",
            "only the earlier release can finish",
        ),
    ] {
        let network = extract_fixture("network-v1");
        network.run_script(&format!("cd validator-1; {script}"));
        assert_failure(&network.run_client(&line), 1, cause);
    }
}

#[test]
fn check_is_repeated_at_the_handover() {
    let mut network = TestNetwork::initialize_with_next_release();
    let trigger_path = network.get_path(0, "refusal");
    let refusal = format!("\n! cat '{}' || exit 1\n", trigger_path.display());
    let script = create_release_script(NEXT).replacen('\n', &refusal, 1);
    network.install_release(0, NEXT, script);
    network.start_validators(0..4);
    wait_until("the check has passed", || {
        let report = &network.read_status_report(0)["releases"][0];
        report.is_object() && report["problem"].is_null()
    });
    // The validator learns of the change only with its handover, and no checked file changes.
    network.signal_validator(0, Signal::STOP);
    network.upgrade_members(NEXT, 1..4);
    fs::write(&trigger_path, "the log is unusable").unwrap();
    network.signal_validator(0, Signal::CONT);
    network.wait_for_release_problem(0, "failed-check", "the log is unusable");
    fs::remove_file(trigger_path).unwrap();
    network.wait_until_voting_under(NEXT, 0..1);
}

#[test]
fn fill_converts_the_directory_of_an_earlier_release_only_on_request() {
    let network = extract_fixture("network-v1");
    let hash_files = || network.run_script("cksum validator-1/data/*");
    let expected_hashes = hash_files();
    let line =
        "observe --directory . --data-directory validator-1/data --fill-validator 1 --to-height 1";
    assert_failure(&network.run_client(line), 1, "has format version 1");
    assert_eq!(hash_files(), expected_hashes);
    network.read_output(&format!("{line} --convert-directory"));
    assert_ne!(hash_files(), expected_hashes);
}
