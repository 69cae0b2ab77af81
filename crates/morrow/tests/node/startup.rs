//! What a start concludes from its data directory, its key directory and its dependencies.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Output;

use morrow_keys::SealingConfig;
use morrow_types::WIRE_FORMAT_VERSION;
use rustix::io::Errno;
use rustix::process::Signal;

use crate::disk_shim::DiskShim;
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure, wait_until};

const OUTDATED: &str = "the data directory is copied or outdated";
const RETRYING: &str = "a dependency is unavailable; retrying";

impl TestNetwork {
    /// Waits until validator 0 writes another id to `key_directory`.
    pub fn wait_for_renewal(&self, key_directory: &str) {
        let read_id =
            || self.run_script(&format!("cksum {key_directory}/directory-id-*-0 || true"));
        let previous_id = read_id();
        wait_until("the id is renewed", || read_id() != previous_id);
    }

    /// Seals the keys of validator 0. While the returned file exists, unsealing exits with the code in it.
    pub fn seal_with_failing_command(&self) -> PathBuf {
        let script = format!(
            "cd '{}'; [ -e exit-code ] || exec base64 -d; echo >>unseal-failures; exit $(cat exit-code)",
            self.directory.path().display()
        );
        self.edit_config(0, |config| {
            config.sealing = Some(SealingConfig {
                seal_command: vec!["base64".into()],
                unseal_command: vec!["sh".into(), "-c".into(), script],
                timeout_seconds: None,
            });
        });
        self.run_members(0..1, "seal");
        self.directory.path().join("exit-code")
    }

    pub fn count_unseal_failures(&self) -> usize {
        self.read_file("unseal-failures").len()
    }
}

/// Proposes a generation, and returns the command line with which member 0 approves it.
pub fn prepare_generation_approval(run_command: impl Fn(&str) -> Output) -> String {
    let create_line = |step: &str, index| {
        format!("recover {step} --channel recovery --config validator-{index}/config.toml")
    };
    for index in 0..VALIDATOR_COUNT {
        let output = run_command(&create_line("prepare", index));
        assert!(output.status.success(), "{output:?}");
    }
    let output = run_command("recover propose --channel recovery --genesis genesis.json");
    let proposal = String::from_utf8(output.stdout).unwrap();
    let id = proposal.lines().find_map(|line| line.strip_prefix("Id: "));
    create_line(&format!("approve --id {}", id.unwrap()), 0)
}

fn start_voting_network() -> TestNetwork {
    let network = TestNetwork::start(&[]);
    network.wait_for_metric(0, "morrow_voting", 1.0);
    network
}

fn stop_all(network: &mut TestNetwork, signal: Signal) {
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, signal);
    }
}

/// Puts `saved` in the place of validator 0's data directory, and restarts the stopped network.
/// Returns whether that validator distrusted its vote log before any peer could warn it.
fn is_saved_directory_lost(network: &mut TestNetwork) -> bool {
    network.run_script("rm -r validator-0/data; mv saved validator-0/data");
    is_vote_log_lost(network)
}

/// Like [`is_saved_directory_lost`], for the present data directory.
fn is_vote_log_lost(network: &mut TestNetwork) -> bool {
    network.spawn(0, network.create_validator_command(0));
    wait_until("validator 0 serves HTTP", || {
        network.get_http(0, "/healthz").is_some()
    });
    let is_lost =
        (network.get_http(0, "/status.json").unwrap().1).contains("the vote log was lost");
    network.start_validators(1..VALIDATOR_COUNT);
    network.wait_for_metric(0, "morrow_voting", 1.0);
    assert_eq!(network.read_log(0).contains(OUTDATED), is_lost);
    is_lost
}

#[test]
fn volume_that_returns_after_votes_from_another_directory_is_lost_state() {
    let mut network = start_voting_network();
    network.stop_validator(0, Signal::TERM);
    network.run_script("mv validator-0/data saved");
    network.start_validators(0..1);
    network.wait_for_metric(0, "morrow_voting", 1.0);
    stop_all(&mut network, Signal::KILL);
    assert!(is_saved_directory_lost(&mut network));
}

#[test]
fn volume_that_returns_before_any_other_vote_is_intact() {
    let mut network = start_voting_network();
    stop_all(&mut network, Signal::KILL);
    network.run_script("mv validator-0/data saved");
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "validator started");
    network.stop_validator(0, Signal::TERM);
    assert!(!is_saved_directory_lost(&mut network));
}

/// The machine is rebuilt from the key backup of its ceremony, and its data volume is attached late.
#[test]
fn volume_that_returns_after_votes_with_a_restored_key_directory_is_lost_state() {
    let mut network = start_voting_network();
    for _ in 0..3 {
        network.stop_validator(0, Signal::TERM);
        network.start_validators(0..1);
        network.wait_for_renewal("validator-0");
    }
    network.stop_validator(0, Signal::KILL);
    network.run_script(
        "mv validator-0/data saved; rm validator-0/directory-id-* validator-0/vote-serial-*",
    );
    network.start_validators(0..1);
    network.wait_for_renewal("validator-0");
    stop_all(&mut network, Signal::KILL);
    assert!(is_saved_directory_lost(&mut network));
}

#[test]
fn key_directory_that_is_restored_under_a_running_validator_stays_in_use() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir -m 700 keys; mv validator-0/validator.key keys");
    network.edit_config(0, |it| it.key_file = "../keys/validator.key".into());
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_renewal("keys");
    network.signal_validator(0, Signal::STOP);
    network.run_script("mv keys backup; cp -a backup keys; cp -al validator-0/data saved");
    network.signal_validator(0, Signal::CONT);
    stop_all(&mut network, Signal::TERM);
    assert!(is_saved_directory_lost(&mut network));
}

#[test]
fn vote_log_that_is_overwritten_with_a_recent_backup_is_lost_state() {
    let mut network = start_voting_network();
    network.signal_validator(0, Signal::STOP);
    network.run_script("cp validator-0/data/votes.log saved");
    network.signal_validator(0, Signal::CONT);
    // Every quorum now needs its votes.
    network.stop_validator(3, Signal::KILL);
    network.pay_transfers();
    for index in 0..3 {
        network.stop_validator(index, Signal::KILL);
    }
    network.run_script("cp saved validator-0/data/votes.log");
    assert!(is_vote_log_lost(&mut network));
}

#[test]
fn read_only_key_directory_needs_an_id_directory_to_vote_or_upgrade() {
    let mut network = start_voting_network();
    network.wait_for_renewal("validator-0");
    network.stop_validator(0, Signal::TERM);
    network.run_script("chmod 400 validator-0/*-0; chmod 500 validator-0; mkdir ids");
    let config = network.read_file("validator-0/config.toml");
    let version = WIRE_FORMAT_VERSION.to_string();
    let check_arguments = ["--check-protocol", &version];
    for (id_directory, cause) in [
        (None, "it is not a writable directory"),
        (Some("../missing"), "it is not a writable directory"),
        (Some("data"), "it is inside data_directory"),
    ] {
        network.edit_config(0, |it| it.id_directory = id_directory.map(Into::into));
        for arguments in [&check_arguments[..], &["--check"], &[]] {
            let mut command = network.create_unprivileged_command(0);
            let output = command.args(arguments).output().unwrap();
            assert_failure(&output, 1, cause);
            assert_failure(&output, 1, "set id_directory");
        }
    }
    // An earlier release must still load the configuration.
    network.write_file("validator-0/config.toml", config);
    network.run_script("cd validator-0; chmod 700 .; ln -s ../ids id-directory; chmod 500 .");
    let mut check = network.create_unprivileged_command(0);
    let output = check.args(check_arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    network.spawn(0, network.create_unprivileged_command(0));
    network.wait_until_ready(0);
    network.stop_validator(3, Signal::KILL);
    network.pay_transfers();
    assert!(!network.read_log(0).contains(OUTDATED));
    network.run_script("chmod 700 validator-0");
}

#[test]
fn first_vote_of_a_run_needs_no_space_in_the_id_directory() {
    let (mut network, shim) = (start_voting_network(), DiskShim::compile());
    network.wait_for_renewal("validator-0");
    network.stop_validator(0, Signal::TERM);
    shim.create_trigger();
    let command = network.create_validator_command(0);
    network.spawn(0, shim.inject_sync_error(command, "-0.tmp", Errno::NOSPC));
    network.wait_until_ready(0);
    network.stop_validator(3, Signal::KILL);
    network.pay_transfers();
    assert!(!network.read_log(0).contains("votes are withheld"));
}

#[test]
fn votes_are_withheld_while_the_id_directory_is_unavailable() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir ids");
    network.edit_config(0, |it| it.id_directory = Some("../ids".into()));
    network.start_validators(0..VALIDATOR_COUNT);
    network.run_script("mv ids unmounted");
    network.wait_for_log(0, "votes are withheld");
    network.wait_for_metric(0, "morrow_disk_stalled", 1.0);
    network.run_script("mv unmounted ids");
    network.wait_until_ready(0);
    network.stop_validator(3, Signal::KILL);
    network.pay_transfers();
}

#[test]
fn restored_data_directory_is_lost_state_with_an_emptied_id_directory() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir ids");
    network.edit_config(0, |it| it.id_directory = Some("../ids".into()));
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_metric(0, "morrow_voting", 1.0);
    network.wait_for_renewal("ids");
    network.stop_validator(0, Signal::TERM);
    // A copy would be detected by its creation time, unlike a snapshot or a returned volume.
    network.run_script("mv validator-0/data saved");
    network.start_validators(0..1);
    // A renewal follows only a vote, which the saved directory lacks.
    network.wait_for_renewal("ids");
    stop_all(&mut network, Signal::KILL);

    network.run_script("rm -r ids validator-0/data; mkdir ids; mv saved validator-0/data");
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "the id directory has no record of the earlier votes");
    wait_until("validator 0 serves HTTP", || {
        network.get_http(0, "/healthz").is_some()
    });
    let status = network.get_http(0, "/status.json").unwrap().1;
    assert!(
        status.contains("the vote log was lost"),
        "validator 0 trusts the outdated vote log"
    );
    network.start_validators(1..VALIDATOR_COUNT);
    network.wait_for_metric(0, "morrow_voting", 1.0);
}

#[test]
fn id_directory_that_is_mounted_after_a_start_leaves_the_vote_log_intact() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir ids");
    network.edit_config(0, |it| it.id_directory = Some("../ids".into()));
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_metric(0, "morrow_voting", 1.0);
    network.wait_for_renewal("ids");
    stop_all(&mut network, Signal::KILL);
    network.run_script("mv ids volume; mkdir ids");
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "the id directory has no record of the earlier votes");
    wait_until("validator 0 has begun its recovery", || {
        (network.get_http(0, "/status.json"))
            .is_some_and(|it| it.1.contains("the vote log was lost"))
    });
    network.stop_validator(0, Signal::TERM);
    network.run_script("rm -r ids; mv volume ids");
    assert!(!is_vote_log_lost(&mut network));
}

#[test]
fn start_waits_for_the_target_of_the_id_directory_link() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("ln -s ../ids validator-0/id-directory");
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "a dependency is unavailable");
    network.run_script("mkdir ids");
    network.wait_for_log(0, "validator started");
}

#[test]
fn halt_without_id_volumes_names_the_id_directories() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script("mkdir ids");
    for index in 0..2 {
        network.edit_config(index, |it| it.id_directory = Some("../ids".into()));
    }
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_more_blocks(0, 5);
    wait_until("both validators have voted", || {
        network.run_script("ls ids | grep -c ^vote-serial || true") == "2\n"
    });
    stop_all(&mut network, Signal::KILL);
    network.run_script("mv ids volume; mkdir ids");
    for index in 0..VALIDATOR_COUNT {
        network.spawn(index, network.create_validator_command(index));
    }
    wait_until("the reason names the id directories", || {
        (network.get_http(0, "/readyz")).is_some_and(|it| it.1.contains("id directories"))
    });
}

#[test]
fn start_syncs_the_installed_files_before_it_votes() {
    for name in ["validator.key", "config.toml", "genesis.json"] {
        let (mut network, shim) = (TestNetwork::initialize(&[]), DiskShim::compile());
        shim.create_trigger();
        let command = network.create_validator_command(0);
        network.spawn(0, shim.inject_blocking(command, "sync", name));
        shim.wait_until_blocked();
        assert!(!network.read_log(0).contains("validator started"));
        shim.remove_trigger();
        network.wait_for_log(0, "validator started");
    }
}

#[test]
fn refused_approval_without_the_volume_leaves_it_intact() {
    let network = crate::upgrade::extract_network();
    let line = prepare_generation_approval(|line| network.run_client(line));
    network.run_script("mv validator-0/data saved; mkdir validator-0/data");
    network.confirm_time();
    assert_failure(&network.run_client(&line), 1, "prepare");
    network.run_script("rm -r validator-0/data; mv saved validator-0/data");
    let output = network.run_client(&line);
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !log.contains(OUTDATED), "{log}");
}

#[test]
fn hard_link_backup_is_lost_state_after_a_stop_or_a_later_crash() {
    for signal in [Signal::TERM, Signal::KILL] {
        let mut network = start_voting_network();
        network.signal_validator(0, Signal::STOP);
        network.run_script("cp -al validator-0/data saved");
        network.signal_validator(0, Signal::CONT);
        if signal == Signal::KILL {
            network.run_script(
                "while cmp -s saved/directory-id validator-0/directory-id-*-0; do sleep 0.1; done",
            );
        }
        stop_all(&mut network, signal);
        assert!(is_saved_directory_lost(&mut network));
    }
}

#[test]
fn renamed_vote_log_stops_the_validator() {
    let mut network = start_voting_network();
    network.run_script("mv validator-0/data/votes.log validator-0/data/votes.log.1");
    assert_eq!(network.wait_for_exit(0).code(), Some(1));
    assert!(network.read_log(0).contains("votes.log was deleted"));
}

#[test]
fn start_waits_for_its_port() {
    let mut network = TestNetwork::initialize(&[]);
    let listener = TcpListener::bind(network.get_address(0, 2)).unwrap();
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, RETRYING);
    drop(listener);
    network.wait_for_log(0, "validator started");
}

#[test]
fn start_waits_for_its_key_service_unless_that_denies_access() {
    let mut network = TestNetwork::start(&[]);
    network.run_members(0..1, "card --directory . --output card.json");
    stop_all(&mut network, Signal::KILL);
    let code_path = network.seal_with_failing_command();
    fs::write(&code_path, "77").unwrap();
    let output = network.create_validator_command(0).output().unwrap();
    assert_failure(&output, 1, "sealing.unseal_command failed");
    assert_eq!(network.count_unseal_failures(), 1);

    fs::write(&code_path, "1").unwrap();
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, RETRYING);
    fs::remove_file(code_path).unwrap();
    network.wait_for_log(0, "validator started");
}

#[test]
fn gateway_and_observer_wait_for_their_validators() {
    let network = TestNetwork::initialize(&[]);
    let [node, gateway, observer] = [0, 5, 6].map(|index| network.get_address(index, 1));
    network.run_script(&format!(
        "trap 'kill $(jobs -p)' EXIT
        wait_for_log() {{ timeout 120 sh -c \"until grep -q '$1' gateway.log; do sleep 0.1; done\"; }}
        umask 077
        morrow keygen --output account.key
        printf %064d 1 >token
        flags='--genesis genesis.json --node http://{node}'
        morrow gateway $flags --key account.key --token-file token --listen {gateway} 2>gateway.log &
        morrow observe $flags --data-directory observer --listen {observer} &
        wait_for_log '{RETRYING}'
        for index in 0 1 2; do morrow validator --config validator-$index/config.toml & done
        wait_for_log 'the gateway is listening'
        timeout 120 morrow follow --genesis genesis.json --node http://{observer} --from-height 1 --to-height 2"
    ));
}

#[test]
fn new_installation_must_choose_a_retention_and_an_existing_one_still_starts() {
    let mut network = TestNetwork::reserve();
    let port = network.base_port;
    network.read_output(&format!(
        "dkg rehearse --validators 4 --directory . --base-port {port}"
    ));
    let address = network.get_address(4, 0);
    network.read_output(&format!(
        "reconfigure join --genesis genesis.json --address {address} --output validator-4"
    ));
    let new_config = morrow_node::Config::load(&network.get_path(4, "config.toml")).unwrap();
    network.edit_config(1, |config| {
        config.require_retention = new_config.require_retention
    });
    let output = network.create_validator_command(1).output().unwrap();
    assert_failure(&output, 1, "retention_hours is not set");
    network.edit_config(1, |config| config.retention_hours = Some(f64::INFINITY));
    network.start_validators(0..3);
    network.wait_for_log(0, "retention_hours is not set");
}

#[test]
fn read_errors_at_a_start_void_no_vote_log_without_recover() {
    let (mut network, shim) = (TestNetwork::start(&[]), DiskShim::compile());
    let spawn = |network: &mut TestNetwork, index, pattern, flags: &[&str]| {
        let mut command = network.create_validator_command(index);
        command.args(flags);
        network.spawn(index, shim.inject_read_errors(command, pattern));
    };
    network.stop_founders(Signal::TERM);
    shim.create_trigger();
    let patterns = [
        "/votes.log",
        "/vote-serial-",
        "/directory-id-",
        "/data/directory-id",
    ];
    for (index, pattern) in patterns.into_iter().enumerate() {
        spawn(&mut network, index, pattern, &[]);
        network.wait_for_log(index, "If it stays unreadable");
    }
    shim.remove_trigger();
    for index in 0..4 {
        network.wait_until_ready(index);
        assert!(!network.read_log(index).contains("recovering"));
    }

    network.stop_validator(0, Signal::TERM);
    shim.create_trigger();
    spawn(&mut network, 0, "/votes.log", &["--recover"]);
    network.wait_until_ready(0);
}

#[test]
fn key_directory_inside_the_data_directory_is_no_id_directory() {
    let network = TestNetwork::initialize(&[]);
    network.run_script("cd validator-0; mv validator.key data");
    network.edit_config(0, |it| it.key_file = "data/validator.key".into());
    let check = "validator --config validator-0/config.toml --check";
    assert_failure(&network.run_client(check), 1, "it is inside data_directory");
    network.run_script("mkdir validator-0/id-directory");
    network.read_output(check);
}
