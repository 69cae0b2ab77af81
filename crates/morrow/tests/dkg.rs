//! The key ceremony through the command line, one process per step.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use morrow_crypto::{Digest, hash_parts};
use morrow_dkg::MemberSecret;
use morrow_node::Setup;
use morrow_types::{KeyOrigin, encode};
use serde_json::{Value, json};
use tempfile::TempDir;

const FINISH_LAST_MEMBER: &str = "finish --directory m3 --channel channel --output v3";

struct Workspace(TempDir);

impl Workspace {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Extracts the fixture `name` with the further `flags` of tar.
    fn extract_fixture(name: &str, flags: &str) -> Self {
        let (workspace, root) = (Self::new(), env!("CARGO_MANIFEST_DIR"));
        workspace.run_script(&format!(
            "tar --no-same-owner -xzf '{root}/tests/fixtures/{name}/ceremony.tar.gz' {flags}"
        ));
        workspace
    }

    /// Returns four members, in `m0` to `m3`, that have joined one ceremony.
    fn join_members() -> Self {
        let workspace = Self::new();
        for index in 0..4 {
            workspace.run_ok(&format!(
                "card --directory m{index} --name bank-{index} --address bank-{index}.example:7000"
            ));
        }
        let id = workspace.create_roster("roster.json", "--block-interval-ms 500");
        for index in 0..4 {
            workspace.run_ok(&format!(
                "join --directory m{index} --roster roster.json --ceremony-id {id}"
            ));
        }
        fs::create_dir(workspace.get_path("channel")).unwrap();
        workspace
    }

    fn create_roster(&self, name: &str, flags: &str) -> String {
        let cards = "m0/card.json m1/card.json m2/card.json m3/card.json";
        let output = self.run_ok(&format!("roster --output {name} {flags} {cards}"));
        output.split_whitespace().last().unwrap().to_owned()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run(&self, arguments: &str) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_morrow"));
        command.arg("dkg").args(arguments.split_whitespace());
        command.current_dir(&self.0).output().unwrap()
    }

    #[track_caller]
    fn run_ok(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, arguments: &str, code: i32, expected: &str) {
        let output = self.run(arguments);
        let error = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "{error}");
        assert!(error.contains(expected), "{error}");
    }

    fn run_script(&self, script: &str) {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(&self.0);
        assert!(shell.status().unwrap().success());
    }

    /// Replaces the state of member 3 with `backup`, and returns whether `finish` writes a vote log.
    fn finish_restored_member(&self, backup: &str, flags: &str) -> bool {
        self.run_script(&format!("rm -rf m3 v3; cp -Rp {backup} m3"));
        self.run_ok(&format!("{FINISH_LAST_MEMBER} {flags}"));
        Setup::load(&self.get_path("v3/config.toml")).unwrap();
        self.get_path("v3/data/votes.log").exists()
    }

    fn step(&self, index: usize, flags: &str) -> Value {
        let arguments = format!("step --directory m{index} --channel channel --json {flags}");
        serde_json::from_str(&self.run_ok(&arguments)).unwrap()
    }

    /// Returns the last report once none of the first `member_count` members writes a file.
    fn step_until_idle(&self, member_count: usize, flags: &str) -> Value {
        loop {
            let mut reports: Vec<_> = (0..member_count).map(|i| self.step(i, flags)).collect();
            if reports
                .iter()
                .all(|report| report["written_file_count"] == 0)
            {
                return reports.pop().unwrap();
            }
        }
    }

    fn finish(&self, index: usize) -> Setup {
        self.run_ok(&format!(
            "finish --directory m{index} --channel channel --output v{index}"
        ));
        Setup::load(&self.get_path(&format!("v{index}/config.toml"))).unwrap()
    }

    /// Member 0 alters the last HPKE ciphertext of its dealing, and signs the result.
    fn deal_invalid_share_to_last_member(&self) {
        const SIGNATURE_BYTES: usize = 64;
        /// The header, the commitments, the proof and the 4 ciphertexts end here.
        const CIPHERTEXT_END: usize = 49 + (4 + 3 * 48) + (4 + 3 * 96) + 176 + (4 + 4 * 80);
        self.step(0, "");
        let paths = self.list_files("channel");
        // The dealing sorts before the review.
        let dealing_path = paths.iter().min().unwrap();
        let mut bytes = fs::read(dealing_path).unwrap();
        bytes.truncate(bytes.len() - SIGNATURE_BYTES);
        bytes[CIPHERTEXT_END - 1] ^= 1;

        let text = fs::read_to_string(self.get_path("m0/secret.key")).unwrap();
        let seed: Digest = text.trim().split_once(':').unwrap().1.parse().unwrap();
        let identity = MemberSecret::from_bytes(seed.0.into()).derive_identity();
        let message = encode(&("morrow/v1/dkg-message", hash_parts(&[&bytes])));
        bytes.extend(identity.sign(&message).0);
        for path in paths.iter().chain(&self.list_files("m0/messages")) {
            fs::remove_file(path).unwrap();
        }
        fs::write(dealing_path, bytes).unwrap();
    }

    fn list_files(&self, directory: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_path(directory)).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn rehearsal_leaves_the_layout_of_init() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("hosts"), "localhost\n".repeat(5)).unwrap();
    let rehearse = "rehearse --validators 5 --directory net --hosts hosts --delay-bound-ms 50";
    workspace.run_ok(rehearse);
    for index in 0..5 {
        let config = workspace.get_path(&format!("net/validator-{index}/config.toml"));
        let setup = Setup::load(&config).unwrap();
        assert_eq!(setup.index.0, index);
        assert_eq!(setup.genesis.key_origin, KeyOrigin::Ceremony);
        assert_eq!(setup.genesis.parameters.delay_bound_ms, 50);
        assert!(setup.config.api.tls.unwrap().certificate.exists());
    }
    // Five validators, genesis.json, nodes.json, client and ceremony.
    assert_eq!(workspace.list_files("net").len(), 9);
    workspace.run_ok(
        "verify --roster net/ceremony/roster.json --channel net/ceremony/channel --genesis net/genesis.json",
    );
    workspace.assert_failure(rehearse, 1, "already exists");
}

#[test]
fn absent_member_is_reported_and_finishes_later() {
    let workspace = Workspace::join_members();
    let absent = json!([{"index": 3, "name": "bank-3"}]);
    for (flags, stage) in [("", "dealings"), ("--skip-late reviews", "approvals")] {
        let report = workspace.step_until_idle(3, flags);
        assert_eq!(
            (&report["stage"], &report["late"]),
            (&json!(stage), &absent)
        );
    }
    let status = workspace.run_ok("status --roster roster.json --channel channel");
    assert!(
        status.contains("Waiting for approvals from: bank-3 (3)"),
        "{status}"
    );
    workspace.assert_failure(
        "finish --directory m0 --channel channel --output v0",
        1,
        "not complete",
    );
    assert_eq!(
        workspace.step_until_idle(3, "--skip-late approvals")["stage"],
        "complete"
    );
    let first = workspace.finish(0);

    workspace.assert_failure(
        "finish --directory m3 --channel channel --output v3",
        1,
        "dkg step",
    );
    workspace.step(3, "");
    let last = workspace.finish(3);
    assert_eq!((last.network.id, last.index.0), (first.network.id, 3));
    assert_eq!(last.network.parameters.block_interval_ms, 500);
    assert_eq!(last.config.peer.addresses[1], "bank-1.example:7000");
    assert_eq!(last.config.peer.listen.to_string(), "0.0.0.0:7000");
    assert_eq!(last.config.api.listen.to_string(), "127.0.0.1:7001");
    for (name, mode) in [
        ("m3", 0o700),
        ("m1/secret.key", 0o600),
        ("v3/validator.key", 0o600),
    ] {
        assert_eq!(get_mode(&workspace.get_path(name)), mode, "{name}");
    }

    // `finish` and `step` can be repeated without `secret.key`.
    workspace.finish(0);
    for index in [0, 3] {
        assert!(!workspace.get_path(&format!("m{index}/secret.key")).exists());
        assert_eq!(workspace.step(index, "")["stage"], "complete");
    }
}

#[test]
fn skipped_member_that_a_dealer_cheated_finishes_without_help() {
    let workspace = Workspace::join_members();
    workspace.deal_invalid_share_to_last_member();
    workspace.step_until_idle(3, "--skip-late reviews");
    let report = workspace.step_until_idle(3, "--skip-late approvals");
    assert_eq!(report["cheaters"], json!([]));
    assert_eq!(workspace.step(3, "")["stage"], "complete");
    workspace.finish(3);
}

#[test]
fn ceremony_of_release_0_3_continues_and_skips_nobody() {
    let workspace = Workspace::extract_fixture("ceremony-v2", "--strip-components 1 undecided");
    let report = workspace.step_until_idle(3, "--skip-late approvals");
    assert!(
        report["obstacle"]
            .as_str()
            .unwrap()
            .contains("before 0.4.0"),
        "{report}"
    );
    workspace.step(3, "");
    assert_eq!(workspace.step_until_idle(4, "")["stage"], "complete");
    workspace.finish(3);
}

#[test]
fn finish_moves_the_secret_to_the_key_file_which_still_answers_a_late_complaint() {
    let workspace = Workspace::extract_fixture("ceremony-v2", "--strip-components 1 decided");
    for index in 0..3 {
        workspace.finish(index);
        assert!(!workspace.get_path(&format!("m{index}/secret.key")).exists());
    }
    fs::rename(workspace.get_path("v2"), workspace.get_path("installed")).unwrap();
    assert_eq!(workspace.step(2, "")["obstacle"], Value::Null);

    assert_eq!(workspace.step(3, "")["stage"], "reveals");
    for (flags, expected) in [
        ("", "pass that validator's --config"),
        ("--config v1/config.toml", "belongs to another member"),
    ] {
        let report = workspace.step(2, flags);
        assert!(
            report["obstacle"].as_str().unwrap().contains(expected),
            "{report}"
        );
    }
    for (index, flags) in [(0, ""), (1, ""), (2, "--config installed/config.toml")] {
        assert_eq!(workspace.step(index, flags)["signed"], json!(["reveal"]));
    }
    assert_eq!(workspace.step(3, "")["stage"], "complete");
    workspace.finish(3);
}

#[test]
fn member_that_approved_another_transcript_is_awaited_until_the_next_round() {
    let workspace = Workspace::join_members();
    for index in [0, 1, 2, 3, 1, 2] {
        workspace.step(index, "");
    }
    // A copy of the coordinator proposes three of the dealings, and only member 3 receives that.
    workspace.run_script("cp -Rp m0 twin; cp -R channel other; rm other/dealing-002-*");
    workspace.run_ok("step --directory twin --channel other --skip-late reviews");
    workspace.run_ok("step --directory m3 --channel other");
    workspace.run_script("cp other/approval-003-* channel");

    let report = workspace.step_until_idle(3, "");
    assert_eq!(report["stage"], "approvals");
    assert_eq!(
        report["conflicting"],
        json!([{"index": 3, "name": "bank-3"}])
    );
    let status = workspace.run_ok("status --roster roster.json --channel channel");
    assert!(
        status.contains("do not pass --skip-late. Every member passes --round 1"),
        "{status}"
    );
    assert_eq!(
        workspace.step_until_idle(4, "--round 1")["stage"],
        "complete"
    );
    workspace.finish(3);
}

#[test]
fn damaged_channel_is_restored_without_a_second_signature() {
    let workspace = Workspace::join_members();
    for pass in 0..3 {
        (0..4).for_each(|index| drop(workspace.step(index, "")));
        for path in workspace.list_files("channel") {
            match pass {
                0 => fs::write(path, b"truncated").unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
    }
    fs::write(workspace.get_path("channel/large.dkg"), vec![0; 1 << 20]).unwrap();
    fs::create_dir(workspace.get_path("channel/directory.dkg")).unwrap();
    fs::write(workspace.get_path("channel/notes.txt"), "not a message").unwrap();
    let report = workspace.step_until_idle(4, "");
    assert_eq!(report["stage"], "complete");
    assert_eq!(report["cheaters"], json!([]));
    assert_eq!(report["ignored_file_count"], 2);
    workspace.finish(2);
}

#[test]
fn restored_member_adopts_its_files_and_a_cloned_one_is_named() {
    let workspace = Workspace::join_members();
    let erase_messages = || {
        for path in workspace.list_files("m3/messages") {
            fs::remove_file(path).unwrap();
        }
    };
    assert_eq!(
        workspace.step(3, "")["signed"],
        json!(["dealing", "review"])
    );
    erase_messages();
    assert_eq!(workspace.step(3, "")["signed"], json!([]));

    erase_messages();
    fs::create_dir(workspace.get_path("other")).unwrap();
    workspace.run_ok("step --directory m3 --channel other");
    for path in workspace.list_files("other") {
        fs::copy(
            &path,
            workspace
                .get_path("channel")
                .join(path.file_name().unwrap()),
        )
        .unwrap();
    }
    let report = workspace.step_until_idle(3, "");
    assert_eq!(report["stage"], "complete");
    assert_eq!(report["cheaters"][0]["name"], "bank-3");
    assert_eq!(
        report["cheaters"][0]["offense"],
        "it signed two different dealing messages"
    );
}

#[test]
fn finish_creates_one_vote_log_only() {
    let workspace = Workspace::join_members();
    workspace.step_until_idle(4, "");
    let network_id = workspace.finish(0).network.id;
    assert_eq!(workspace.finish(0).network.id, network_id);
    // The state after a crash between the marker and the rename.
    fs::rename(workspace.get_path("v0"), workspace.get_path("v0.partial")).unwrap();
    assert_eq!(workspace.finish(0).network.id, network_id);
    workspace.assert_failure(
        "finish --directory m0 --channel channel --output again",
        1,
        "--recover",
    );
    workspace.assert_failure(
        "finish --directory m1 --channel channel --output v0",
        1,
        "already exists",
    );
}

#[test]
fn restored_member_gets_no_second_vote_log() {
    let workspace = Workspace::join_members();
    workspace.run_script("cp -Rp m3 before-steps");
    workspace.step_until_idle(4, "");
    workspace.finish(0);
    // Another member's record does not count.
    workspace
        .run_script("cp -Rp m3 after-steps; cp channel/finished-000.sig channel/finished-003.sig");
    assert!(workspace.finish_restored_member("after-steps", "--validator-has-run false"));
    assert!(!workspace.finish_restored_member("after-steps", "--validator-has-run false"));
    workspace.run_script("rm channel/finished-003.sig");
    assert!(!workspace.finish_restored_member("before-steps", ""));
}

#[test]
fn member_restored_together_with_its_channel_gets_no_second_vote_log() {
    let workspace = Workspace::join_members();
    workspace.step_until_idle(4, "");
    workspace.run_script("cp -Rp m3 backup; cp -R channel channel-backup");
    workspace.finish(3);
    workspace.run_script("rm -r channel; mv channel-backup channel");
    workspace.run_script("rm -r m3 v3; cp -Rp backup m3");
    workspace.assert_failure(FINISH_LAST_MEMBER, 1, "m3 is a copy");
    assert!(!workspace.finish_restored_member("backup", "--validator-has-run true"));
}

#[test]
fn bad_input_names_its_cause() {
    let workspace = Workspace::join_members();
    let other_id = workspace.create_roster("other.json", "");
    let join = |roster| format!("join --directory m0 --roster {roster} --ceremony-id {other_id}");
    workspace.assert_failure(
        &join("roster.json"),
        1,
        "is not the roster of --ceremony-id",
    );
    workspace.assert_failure(&join("other.json"), 1, "another ceremony");
    for (arguments, code, expected) in [
        (
            "card --directory new --name a --address a.example",
            2,
            "HOST:PORT",
        ),
        (
            "card --directory new --name a --address a.example:65535",
            2,
            "ports",
        ),
        (
            "card --directory new --name a/b --address a.example:1",
            2,
            "name \"a/b\"",
        ),
        (
            "card --directory m0 --name a --address a.example:1",
            1,
            "another name",
        ),
        ("roster --output r.json m0/card.json", 1, "1 members"),
        (
            "roster --output r.json roster.json",
            1,
            "invalid card roster.json",
        ),
        ("step --directory new --channel channel", 1, "dkg join"),
        ("step --directory missing --channel channel", 1, "dkg card"),
        (
            "step --directory m0 --channel missing",
            1,
            "cannot read the channel",
        ),
    ] {
        workspace.assert_failure(arguments, code, expected);
    }

    let step = "step --directory m0 --channel channel";
    let lock = fs::File::open(workspace.get_path("m0/messages")).unwrap();
    lock.lock().unwrap();
    workspace.assert_failure(step, 1, "another process");
    lock.unlock().unwrap();
    workspace.run_ok(step);
    fs::write(&workspace.list_files("m0/messages")[0], b"damaged").unwrap();
    workspace.assert_failure(step, 1, ".bundle");
    let secret = workspace.get_path("m0/secret.key");
    fs::set_permissions(secret, fs::Permissions::from_mode(0o644)).unwrap();
    workspace.assert_failure(step, 1, "chmod 600");
}

#[test]
fn version_1_ceremony_verifies_and_accepts_no_further_step() {
    let workspace = Workspace::extract_fixture("ceremony-v1", "");
    let report = workspace
        .run_ok("verify --roster roster.json --channel channel --genesis v0/genesis.json --json");
    let report: Value = serde_json::from_str(&report).unwrap();
    let id = report["ceremony_id"].as_str().unwrap();
    for arguments in [
        &format!("join --directory m3 --roster roster.json --ceremony-id {id}"),
        "step --directory m3 --channel channel",
        "finish --directory m1 --channel channel --output v1",
    ] {
        workspace.assert_failure(arguments, 1, "can only be verified");
    }
}
