//! The log supplies what a state file lacks, or else the command refuses and says what to do.

use std::fs;
use std::os::unix::fs::symlink;

use morrow_client::get_unix_ms;
use morrow_types::TransferId;

use super::{Account, HEADER, SHORT_LIFETIME, wait_for_time};
use crate::disk_shim::compile_shim;
use crate::observer::OBSERVER;
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure};

#[test]
fn empty_state_file_finds_its_payment_without_downloading_blocks() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(network.submit_transfers(2000, 4096));
    let height = network.run_json(&account.format_single("r1", 1))[0]["height"].as_u64();
    network.start_observer("");
    network.wait_until_observer_is_whole(height.unwrap());
    let sum_read_bytes = || -> f64 {
        let series = r#"morrow_block_read_bytes_total{reader="client"}"#;
        (0..VALIDATOR_COUNT)
            .map(|index| network.get_metric(index, series))
            .sum()
    };
    // The observer lists and a quorum confirms. Fewer validators must send whole blocks.
    for (indexes, is_downloaded) in [
        (&[0, 1, 2][..], false),
        (&[OBSERVER, 0, 1, 2], false),
        (&[1, 2], true),
        (&[3], true),
    ] {
        let format_flag =
            |index: &usize| format!(" --node http://{}", network.get_address(*index, 1));
        let flags: String = indexes.iter().map(format_flag).collect();
        account.restore_state(&backup);
        let earlier_bytes = sum_read_bytes();
        let summary = network.run_json(&account.format_command("reconcile", &flags));
        assert_eq!(summary[0]["paid_count"], 1);
        assert_eq!(
            sum_read_bytes() - earlier_bytes > 1e6,
            is_downloaded,
            "{indexes:?}"
        );
    }
}

#[test]
fn restored_state_file_depends_on_no_clock_and_cannot_skip_unread_blocks() {
    let (network, shim) = (
        TestNetwork::start(&SHORT_LIFETIME),
        compile_shim("clock_shim.c"),
    );
    let link = shim.path().join("offset");
    symlink("37", &link).unwrap();
    let generate_account = |index| {
        let mut command = network.create_client_command(&format!("keygen --output {index}.key"));
        command.env("LD_PRELOAD", shim.path().join("shim.so"));
        let output = command.env("CLOCK_LINK", &link).output().unwrap();
        Account {
            name: format!("{index}"),
            key: str::from_utf8(&output.stdout)
                .unwrap()
                .trim()
                .parse::<morrow_types::Address>()
                .unwrap()
                .0,
            state_path: network.directory.path().join(format!("{index}.key.state")),
        }
    };
    let ends_soon =
        |account: &Account| (3000..7000).contains(&account.get_remaining_slot_ms(&network));
    let account = (0..).map(generate_account).find(ends_soon).unwrap();
    let (backup, created_ms) = (account.read_state(), get_unix_ms());
    network.run_json(&account.format_single("r1", 1));
    wait_for_time(created_ms + 8000);
    account.restore_state(&backup);
    network.run_json(&account.format_single("r1", 1));
    account.assert_paid(&network, [1]);
    let output = network.run_client(&account.format_command("reconcile", "--skip-unread"));
    assert_failure(&output, 2, "unexpected argument");
}

#[test]
fn restored_state_file_is_refused_on_a_successor_network_until_it_is_reconciled() {
    let [network, successor] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    let directory_flag = format!("--directory {}", successor.directory.path().display());
    let run_on_successor =
        |line: String| network.run_client(&line.replace("--directory .", &directory_flag));
    network.run_json(&account.format_single("r1", 1));
    let backup = account.read_state();
    network.run_json(&account.format_single("r2", 2));
    account.restore_state(&backup);
    for line in [
        account.format_command("reconcile", ""),
        account.format_single("r2", 2),
    ] {
        assert_failure(&run_on_successor(line), 1, "--switch-network");
    }
    network.run_json(&account.format_command("reconcile", ""));
    assert!(
        run_on_successor(account.format_command(
            "reconcile",
            &format!("--switch-network {}", network.get_network().id)
        ))
        .status
        .success()
    );
    assert_failure(
        &run_on_successor(account.format_single("r2", 2)),
        1,
        "was paid on network",
    );
    account.assert_paid(&successor, []);
}

#[test]
fn unknown_random_id_stops_a_migrated_or_adopted_file_until_it_is_confirmed() {
    let network = TestNetwork::start(&[]);
    let [migrated, adopted, original] = ["migrated", "adopted", "original"].map(|name| {
        let account = Account::generate(&network, name);
        let flag = format!("--id {}", TransferId::new(get_unix_ms(), &rand::random()));
        network.run_json(
            &account
                .format_single("r2", 2)
                .replace("--reference r2", &flag),
        );
        account
    });
    migrated.write_old_state(&network, get_unix_ms());
    fs::remove_file(&adopted.state_path).unwrap();
    adopted.adopt_state(&network, "adopted.key.state");
    let transfers = network.read_ordered_transfers();
    for (account, transfer) in [&migrated, &adopted].into_iter().zip(&transfers) {
        let [flag, other_flag] = [transfer, &transfers[2]]
            .map(|it| format!("--ignore-unknown-ids {}", it["id"].as_str().unwrap()));
        for line in [
            account.format_single("r2", 2),
            account.format_command("reconcile", &other_flag),
            account.format_single("r2", 2),
        ] {
            assert_failure(&network.run_client(&line), 1, &flag);
        }
        let command = account.format_command("reconcile", &flag);
        network.run_json(&command);
        assert_failure(&network.run_client(&command), 1, "omit the flag");
    }
    for account in [migrated, adopted, original] {
        network.run_json(&account.format_single("r3", 3));
        account.assert_paid(&network, [2, 3]);
    }
}

/// `--id` signs as release 0.2.0 did. A reference has the same id on another network.
#[test]
fn payment_of_an_earlier_release_stays_paid_without_its_state_file() {
    let [network, other] = [(); 2].map(|()| TestNetwork::start(&[]));
    let mut accounts = (0..).map(|index| Account::generate(&network, &format!("bank-{index}")));
    let account = accounts
        .find(|it| it.get_remaining_slot_ms(&network) > 120_000)
        .unwrap();
    let (backup, command) = (account.read_state(), account.format_single("aB3x", 1));
    let directory_flag = format!("--directory {}", other.directory.path().display());
    let run_on_other =
        |line: &str| network.run_json(&line.replace("--directory .", &directory_flag));
    network.run_json(&account.format_command("reconcile", ""));
    run_on_other(&account.format_command(
        "reconcile",
        &format!("--switch-network {}", network.get_network().id),
    ));
    let id = run_on_other(&command)[0]["id"].take();
    network.run_script(&format!("rm {}.key.state.network", account.name));
    account.restore_state(&backup);
    network.run_json(&command.replace(
        "--reference aB3x",
        &format!("--id {}", id.as_str().unwrap()),
    ));
    let other_spelling = account.format_single("Ab3X", 1);
    for line in [&other_spelling, &command] {
        assert_failure(&network.run_client(line), 1, id.as_str().unwrap());
    }
    network.run_json(&account.format_command("reconcile", "--assume-paid aB3x"));
    assert_eq!(network.run_json(&command)[0]["id"], id);
    assert_failure(&network.run_client(&other_spelling), 1, "another spelling");
    for flags in ["--allow-repeat Ab3X", ""] {
        assert_ne!(
            network.run_json(&format!("{other_spelling} {flags}"))[0]["id"],
            id
        );
        account.restore_state(&backup);
    }
    account.assert_paid(&network, [1, 1]);
}

#[test]
fn rewritable_row_is_refused_beside_an_equal_payment_whose_text_is_lost() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let write_rows = |references: &[&str]| {
        let rows = references.iter().map(|it| format!("{it},KEY,1,EUR,\n"));
        account.write_csv(&network, &(HEADER.to_owned() + &rows.collect::<String>()))
    };
    let originals = ["2027-01-05 14:30:15", "Łódź-1", "1234567890123456789"];
    network.run_json(&write_rows(&originals));
    account.restore_state(&backup);
    for reference in ["1/5/27 2:30 PM", "?ód?-1", "1234567890123450000"] {
        assert_failure(
            &network.run_client(&write_rows(&[reference])),
            1,
            "that another state file paid",
        );
    }
    network.run_json(&write_rows(
        &[&["2027-06-01 09:00:00"], &originals[..]].concat(),
    ));
    account.assert_paid(&network, [1; 4]);
}
