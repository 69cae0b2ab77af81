//! Who can read a validator's files and use its API.

mod certificates;
#[cfg(target_os = "linux")]
mod local_users;
mod member_records;
mod removed_members;
mod tls_network;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::support::*;

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn run_check(network: &TestNetwork) -> std::process::Output {
    let mut command = network.create_validator_command(0);
    command.arg("--check").output().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_and_existing_data_directories_are_private() {
    let mut network = TestNetwork::start(&[]);
    network.submit_transfers(10, 0).await;
    network.stop_validator(0, Signal::TERM);
    let (directory, data_directory) = (network.get_path(0, ""), network.get_path(0, "data"));
    let list_files = || -> Vec<PathBuf> {
        let entries = fs::read_dir(&data_directory).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    };
    let assert_private = || {
        assert!(list_files().len() >= 3);
        for path in list_files().iter().chain([&directory, &data_directory]) {
            let mode = path.metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o077, 0, "{path:?} has mode {mode:o}");
        }
    };
    assert_private();

    set_mode(&data_directory, 0o755);
    list_files().iter().for_each(|path| set_mode(path, 0o644));
    network.start_validators(0..1);
    network.stop_validator(0, Signal::TERM);
    assert_private();
}

#[test]
fn key_file_may_be_readable_by_its_group_and_no_more() {
    let mut network = TestNetwork::initialize(&[]);
    let key_file = network.get_path(0, "validator.key");
    set_mode(&key_file, 0o440);
    network.start_validators(0..3);
    assert!(run_check(&network).status.success());
    for mode in [0o444, 0o660] {
        set_mode(&key_file, mode);
        assert_failure(&run_check(&network), 1, "chmod 600");
    }
}

#[test]
fn validator_runs_without_its_unusable_timeline_file() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.timeline_file = Some("absent/timeline".into())
    });
    network.start_validators(0..3);
    network.wait_for_log(0, "cannot write timeline_file");
    assert!(
        network
            .stop_validator(0, rustix::process::Signal::TERM)
            .success()
    );
}

#[test]
fn check_refuses_an_unusable_timeline_file_and_conflicting_listeners() {
    let network = TestNetwork::initialize(&[]);
    for path in ["missing/timeline.jsonl", "validator.key"] {
        network.edit_config(0, |config| config.timeline_file = Some(path.into()));
        assert_failure(&run_check(&network), 1, "cannot create timeline_file");
    }
    network.edit_config(0, |config| {
        config.timeline_file = Some("data/timeline.jsonl".into())
    });
    assert!(run_check(&network).status.success());
    network.edit_config(0, |config| config.http.listen = config.api.listen);
    assert_failure(&run_check(&network), 1, "conflicts with http.listen");
}
