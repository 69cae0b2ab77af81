//! Every payment with an unknown result has a way forward.

use std::os::unix::fs::{MetadataExt, symlink};

use morrow_client::get_unix_ms;
use morrow_crypto::hash_parts;
use morrow_types::TransferId;
use rustix::process::Signal;
use serde_json::json;

use super::{Account, SHORT_LIFETIME, wait_for_time};
use crate::disk_shim::compile_shim;
use crate::support::{TWIN, TestNetwork, assert_failure, wait_until};

const NINE_HOURS_MS: u64 = 9 * 3_600_000;

impl Account {
    /// Writes a state file of format 2 in which reference `r1` has an id and no receipt.
    pub fn write_old_state(&self, network: &TestNetwork, created_ms: u64) -> TransferId {
        let id = TransferId::new(created_ms, &rand::random());
        let digest = hash_parts(&[id.as_bytes(), &self.key.0, &1u64.to_le_bytes(), b"EUR"]);
        let metadata = self.state_path.metadata().unwrap();
        let file = json!({ "inode": metadata.ino(), "created_at": metadata.created().ok() });
        let header = json!({ "format_version": 2, "network_id": network.get_network().id, "sender": self.key, "file": file });
        let entry = json!(["r1", { "id": id, "digest": digest }]);
        self.restore_state(format!("{header}\n{entry}\n").as_bytes());
        id
    }

    /// Writes an empty state file of release 0.2.0, and then runs the SQL `statements` on it.
    pub fn write_format_3_state(&self, statements: &str) {
        self.restore_state(include_bytes!(
            "../../../../morrow-payments/tests/fixtures/version-3/bank.key.state"
        ));
        let statements = format!(
            "DELETE FROM payments; DELETE FROM receipts; DELETE FROM networks;
             UPDATE account SET sender = x'{}'; {statements}",
            self.key
        );
        let connection = rusqlite::Connection::open(&self.state_path).unwrap();
        connection.execute_batch(&statements).unwrap();
    }
}

#[test]
fn wrong_client_clock_does_not_delay_or_repeat_a_payment() {
    let (network, shim) = (TestNetwork::start(&[]), compile_shim("clock_shim.c"));
    let account = Account::generate(&network, "bank");
    for (amount, error_seconds) in [(1, "32400"), (2, "-32400")] {
        let link = shim.path().join(error_seconds);
        symlink(error_seconds, &link).unwrap();
        let line = account.write_rows(&network, [amount]);
        let mut command = network.create_client_command(&line);
        command.env("LD_PRELOAD", shim.path().join("shim.so"));
        let output = command.env("CLOCK_LINK", link).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        network.run_json(&line);
    }
    account.assert_paid(&network, 1..=2);
}

#[test]
fn migrated_attempt_is_resumed_replaced_or_given_up() {
    let network = TestNetwork::start(&[]);
    let [current, expired, early] =
        ["current", "expired", "early"].map(|name| Account::generate(&network, name));
    let format_submit = |account: &Account| account.write_rows(&network, [1]);
    let id = current.write_old_state(&network, get_unix_ms());
    assert_eq!(
        network.run_json(&format_submit(&current))[0]["id"],
        json!(id)
    );
    let id = expired.write_old_state(&network, get_unix_ms() - NINE_HOURS_MS);
    assert_ne!(
        network.run_json(&format_submit(&expired))[0]["id"],
        json!(id)
    );

    early.write_old_state(&network, get_unix_ms() + NINE_HOURS_MS);
    let output = network.run_client(&(format_submit(&early) + " --timeout 5"));
    assert_failure(&output, 1, "a clock that was ahead");
    network.run_json(&early.format_command("reconcile", "--assume-unpaid r1"));
    network.run_json(&format_submit(&early));
    let output = network.run_client(&early.format_command("reconcile", "--assume-unpaid r1"));
    assert_failure(&output, 1, "has no attempt with an unknown result");
    for account in [current, expired, early] {
        account.assert_paid(&network, [1]);
    }
}

#[test]
fn archives_and_receipts_resolve_attempts_in_pruned_blocks() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let [paid, unsent] = ["paid", "unsent"].map(|name| Account::generate(&network, name));
    let id = paid.write_old_state(&network, get_unix_ms());
    unsent.write_old_state(&network, get_unix_ms());
    let command = paid
        .format_single("r1", 1)
        .replace("--reference r1", &format!("--id {id}"));
    network.run_json(&format!("{command} --receipt receipt.json"));
    let restored = Account::generate_before_slot_end(&network, "restored");
    let [backup, empty_backup] = [&paid, &restored].map(Account::read_state);
    let original = network
        .run_json(&restored.write_rows(&network, [1]))
        .remove(0);
    restored.restore_state(&empty_backup);

    // Retention keeps the duplicate window, which is 40 s here, and is applied at a start.
    wait_for_time(get_unix_ms() + 45_000);
    network.run_json(
        "archive export --data-directory validator-0/data --genesis genesis.json --output archive",
    );
    for (name, range) in [("start", "--to-height 3"), ("rest", "--from-height 3")] {
        network.run_json(&format!(
            "archive export --data-directory validator-0/data --genesis genesis.json --output {name} {range}"
        ));
    }
    for index in 0..4 {
        network.stop_validator(index, Signal::TERM);
        // Without its sender index, a validator is like one that pruned under an earlier release.
        for entry in std::fs::read_dir(network.get_path(index, "data"))
            .unwrap()
            .map(Result::unwrap)
        {
            if entry.file_name().to_string_lossy().starts_with("senders-") {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
        // The validator itself would index the blocks again before it pruned them.
        let options = morrow_storage::Options {
            retention_ms: Some(0),
            ..Default::default()
        };
        let disk = morrow_storage::FileDisk::open(network.get_path(index, "data")).unwrap();
        let owner = morrow_types::ValidatorIndex(index as u16);
        morrow_storage::open(disk, &network.get_network(), owner, options).unwrap();
        network.edit_config(index, |config| {
            config.retention_hours = "0.001".parse().ok()
        });
    }
    network.start_validators(0..4);
    let lookup = format!("receipt --directory . --sender {} --id {id}", paid.key);
    wait_until("the receipt is pruned", || {
        String::from_utf8_lossy(&network.run_client(&lookup).stderr).contains("pruned")
    });

    let format_submit = |account: &Account| account.write_rows(&network, [1]);
    // `reconcile --skip-unread` of release 0.2.0 moved the cursor of a restored file past r1.
    restored.write_format_3_state(&format!(
        "INSERT INTO networks (id, next_height, read_ms) VALUES (x'{}', {}, {})",
        network.get_network().id,
        network.run_json("status --directory .")[0]["durable_height"],
        get_unix_ms()
    ));
    let output = network.run_client(&restored.write_rows(&network, [1]));
    assert_failure(&output, 1, "--skip-pruned");
    assert_failure(&output, 1, "cannot list the key's transfers");
    restored.restore_state(&empty_backup);
    for account in [&paid, &unsent, &restored] {
        assert_failure(
            &network.run_client(&format_submit(account)),
            1,
            "--skip-pruned",
        );
    }
    let mut nodes = network.read_nodes();
    nodes.nodes[3].url = format!("http://{}", network.get_address(TWIN, 1));
    network.write_file("unreachable.json", serde_json::to_vec(&nodes).unwrap());
    let command = paid.format_command(
        "reconcile",
        &(paid.format_skip_flag(&network) + " --nodes unreachable.json"),
    );
    assert_failure(&network.run_client(&command), 1, "no block was skipped");
    let reconcile = |account: &Account, flags: &str| {
        network
            .run_json(&account.format_command("reconcile", flags))
            .remove(0)
    };
    for account in [&paid, &unsent] {
        let flag = account.format_skip_flag(&network);
        // The validators have no sender index of those blocks, so nothing rules out an announcement.
        let output = network.run_client(&account.format_command("reconcile", &flag));
        assert_failure(&output, 1, "--assume-no-successor");
        let flag = flag + " --assume-no-successor";
        assert_eq!(
            reconcile(account, &flag)["unknown_references"],
            json!(["r1"])
        );
        let output = network.run_client(&account.format_command("reconcile", &flag));
        assert_failure(&output, 1, "the first unread block is");
        let output = network.run_client(&(format_submit(account) + " --timeout 5"));
        assert_failure(&output, 1, "with the --archive or the --receipt");
    }
    reconcile(&paid, "--receipt receipt.json");
    assert_eq!(network.run_json(&format_submit(&paid))[0]["id"], json!(id));
    paid.restore_state(&backup);
    paid.open_state_file(&network, "paid.key.state").unwrap();
    for (account, expected_id) in [(&paid, &json!(id)), (&restored, &original["id"])] {
        reconcile(account, "--archive archive");
        assert_eq!(
            network.run_json(&format_submit(account))[0]["id"],
            *expected_id
        );
    }
    let backup = unsent.read_state();
    for flags in ["--archive archive", "--archive start --archive rest"] {
        unsent.restore_state(&backup);
        assert_eq!(reconcile(&unsent, flags)["unknown_references"], json!([]));
    }
    for command in [format_submit(&unsent), restored.write_rows(&network, [2])] {
        assert_eq!(network.run_json(&command)[0]["is_recorded"], false);
    }
}
