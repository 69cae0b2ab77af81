//! A retry across the replacement of a key pays nothing.

use morrow_payments::Timestamp;

use super::*;
use crate::payments::sources::prune_blocks;
use crate::payments::{SHORT_LIFETIME, is_announcement, wait_for_time};
use crate::support::assert_failure;

/// The cutover is the earliest possible one.
fn format_rotation(old_name: &str) -> String {
    format_rotation_at(
        old_name,
        morrow_payments::Timestamp(morrow_client::get_unix_ms()),
    )
}

fn format_rotation_at(old_name: &str, cutover: impl std::fmt::Display) -> String {
    format!("--genesis genesis.json --predecessor {old_name}.key --cutover {cutover}")
}

/// Returns a key that has read the log, and whose slot ends in 8 to 12 s.
fn create_old_key(network: &TestNetwork) -> Account {
    let mut accounts = (0..).map(|index| Account::generate(network, &format!("old-{index}")));
    let ends_soon = |it: &Account| (8000..12_000).contains(&it.get_remaining_slot_ms(network));
    let account = accounts.find(ends_soon).unwrap();
    network.run_json(&account.format_command("reconcile", ""));
    account
}

fn read_cutover_ms(network: &TestNetwork, old: &Account) -> u64 {
    let key_file: Value =
        serde_json::from_slice(&network.read_file(&format!("{}.key", old.name))).unwrap();
    key_file["rotation"]["successor"]["cutover_ms"]
        .as_u64()
        .unwrap()
}

#[test]
fn gateways_of_both_keys_pay_each_reference_once_across_the_cutover() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let old = create_old_key(&network);
    let old_gateway = GatewayProcess::start(&network, &old, "");
    let first = old_gateway.client.pay_until_acknowledged(1..=1).remove(0);
    let new = Account::generate_with_flags(&network, "new", &format_rotation(&old.name));
    let (cutover_ms, new_gateway) = (
        read_cutover_ms(&network, &old),
        GatewayProcess::spawn(&network, &new, 1, ""),
    );
    let (old_client, new_client) = (&old_gateway.client, &new_gateway.client);

    let (mut requests, mut amount) = (Vec::new(), 1);
    while morrow_client::get_unix_ms() < cutover_ms + 1000 {
        amount += 1;
        requests.push(
            [new_client, old_client].map(|it| it.start_request(PAYMENT, &format_payment(amount))),
        );
        std::thread::sleep(std::time::Duration::from_millis(40));
    }
    for [new_response, old_response] in requests
        .into_iter()
        .map(|it| it.map(|socket| read_response(socket).unwrap()))
    {
        assert_eq!(new_response.0, 200, "{new_response:?}");
        assert!(
            old_response == new_response || old_response.1.contains("has been replaced"),
            "{old_response:?}"
        );
    }
    let transfers = network.read_ordered_transfers();
    let amounts = [&old, &new].map(|account| account.list_amounts(&transfers));
    assert!(amounts.iter().all(|it| it.len() > 1), "{amounts:?}");
    let mut amounts = amounts.concat();
    amounts.sort_unstable();
    assert_eq!(amounts, Vec::from_iter(1..=amount));

    for client in [old_client, new_client] {
        assert_eq!(client.look_up("r1"), (200, first.clone()));
        assert_eq!(client.pay_reference("r1", 1), (200, first.clone()));
        assert_eq!(
            client.pay_reference("r1", 2).1["original"]["receipt"],
            first
        );
    }
    old_client.assert_error(
        LOOKUP,
        &format_lookup(&format!("r{amount}")),
        503,
        "has been replaced",
    );
    old_client.assert_error("GET /readyz", "", 503, "has been replaced");
    new_client.wait_for_status("GET /readyz", 200);
    assert_eq!(new_client.look_up("other").0, 404);
}

#[test]
fn restored_state_files_and_a_second_rotation_repeat_no_row() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let old = create_old_key(&network);
    let backup = old.read_state();
    network.run_json(&old.write_equal_rows(&network, &["a"]));
    let middle = Account::generate_with_flags(&network, "keys/middle", &format_rotation(&old.name));
    let new = Account::generate_with_flags(&network, "keys/new", &format_rotation(&middle.name));
    let write_file = |rows: &[&str]| {
        old.write_equal_rows(&network, rows)
            .replace(&old.name, &new.name)
    };
    wait_for_time(read_cutover_ms(&network, &old));
    old.restore_state(&backup);
    assert_failure(
        &network.run_client(&write_file(&["rewritten", "b"])),
        1,
        "may be the earlier payment",
    );
    let rows = network.run_json(&write_file(&["a", "b"]));
    assert_eq!(
        json!([rows[0]["sender"], rows[1]["sender"]]),
        json!([old.key, new.key])
    );

    old.restore_state(&backup);
    let first_successor_id_ms = read_cutover_ms(&network, &old) + morrow_types::MAX_ID_LEAD_MS;
    let id = morrow_types::TransferId::new(first_successor_id_ms, &[1; 10]);
    let single = old.format_single("b", 1);
    for command in [
        single.replace("--reference b", &format!("--id {id}")),
        single,
    ] {
        assert_failure(&network.run_client(&command), 1, "has been replaced");
    }
    old.assert_paid(&network, [1]);
    new.assert_paid(&network, [1]);
}

#[test]
fn successor_is_unique_and_needs_the_cutover_in_both_key_files() {
    let network = TestNetwork::start(&[]);
    let old = Account::generate(&network, "old");
    let stale_key = network.read_file("old.key");
    let output = network.run_client(&format!(
        "keygen --output old.key/new.key {}",
        format_rotation("old")
    ));
    assert_failure(&output, 1, "old.key");
    network.run_json(&old.format_single("r1", 1));

    let tomorrow = Timestamp(morrow_client::get_unix_ms() + 86_400_000).to_string();
    let flags = format_rotation_at("old", &tomorrow);
    let new = Account::generate_with_flags(&network, "new", &flags);
    let format_single = |reference, amount| {
        old.format_single(reference, amount)
            .replace("old.key", "new.key")
    };
    assert_eq!(
        network.run_json(&format_single("r1", 1))[0]["is_recorded"],
        true
    );
    assert_failure(
        &network.run_client(&format_single("r2", 2)),
        1,
        "pays until",
    );
    let id = morrow_types::TransferId::new(morrow_client::get_unix_ms(), &[1; 10]);
    let command = format_single("r2", 2).replace("--reference r2", &format!("--id {id}"));
    assert_failure(&network.run_client(&command), 1, "only the predecessor");
    network.run_json(&command.replace("new.key", "old.key"));
    wait_for_unready_reason(&network, &new, "", "cutover");
    for key_file in [network.read_file("old.key"), stale_key] {
        network.write_file("old.key", key_file);
        let output = network.run_client(&format!("keygen --output other.key {flags}"));
        assert_failure(&output, 1, "already has the successor");
    }
    assert_failure(
        &network.run_client(&format_single("r2", 2)),
        1,
        "a copy from before the rotation",
    );
    new.assert_paid(&network, []);
}

/// Returns the old and the new key after the cutover. `copy.key` is a copy of the old one from before.
fn replace_key_without_its_copy(network: &TestNetwork) -> [Account; 2] {
    let old = create_old_key(network);
    network.run_script(&format!(
        "cp -p {0}.key copy.key; cp -p {0}.key.state copy.key.state",
        old.name
    ));
    let new = Account::generate_with_flags(network, "new", &format_rotation(&old.name));
    wait_for_time(read_cutover_ms(network, &old));
    [old, new]
}

fn pay_with_copy(network: &TestNetwork, old: &Account, reference: &str) -> std::process::Output {
    network.run_client(&old.format_single(reference, 1).replace(&old.name, "copy"))
}

#[test]
fn successor_stops_once_its_predecessor_has_paid_after_the_cutover() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let [old, new] = replace_key_without_its_copy(&network);
    assert!(pay_with_copy(&network, &old, "late").status.success());
    let transfers = network.read_ordered_transfers();
    let late = transfers
        .iter()
        .find(|it| it["sender"] == old.key.to_string());
    let flag = format!(
        "--ignore-late-ids {}",
        late.unwrap()["id"].as_str().unwrap()
    );
    let reconcile = new.format_command("reconcile", "");
    for command in [&reconcile, &new.format_single("r2", 2)] {
        assert_failure(&network.run_client(command), 1, &flag);
    }
    network.run_json(&(reconcile + &flag));
    network.run_json(&new.format_single("r2", 2));
    new.assert_paid(&network, [2]);
}

fn list_announcements(network: &TestNetwork) -> Vec<Value> {
    let transfers = network.read_ordered_transfers();
    transfers.into_iter().filter(is_announcement).collect()
}

#[test]
fn outdated_copy_repeats_no_payment_of_the_successor() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let [old, new] = replace_key_without_its_copy(&network);
    network.run_json(&new.format_command("reconcile", ""));
    network.run_json(&(new.write_rows(&network, [1]) + " --dry-run"));
    assert!(list_announcements(&network).is_empty());
    for amount in 1..=2 {
        network.run_json(&new.format_single(&format!("r{amount}"), amount));
    }
    assert_failure(&pay_with_copy(&network, &old, "r1"), 1, "has been replaced");
    old.assert_paid(&network, []);
    let announcements = list_announcements(&network);
    let [derived, own] = &announcements[..] else {
        panic!("{announcements:?}");
    };
    assert_eq!(
        (&derived["id"], &own["sender"]),
        (&own["id"], &json!(old.key))
    );
    assert_ne!(derived["sender"], own["sender"]);
    let summary = network.run_json(&new.format_command("reconcile", ""));
    assert_eq!(summary[0]["paid_count"], 2);
}

#[test]
fn successor_pays_only_once_the_ids_from_before_a_late_announcement_have_expired() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let [old, new] = replace_key_without_its_copy(&network);
    let output = network.run_client(&(new.format_single("r1", 1) + " --timeout 5"));
    let message = String::from_utf8(output.stderr).unwrap();
    let cutover = Timestamp(read_cutover_ms(&network, &old)).to_string();
    assert!(
        !message.contains("pays until") || message.contains(&cutover),
        "{message}"
    );
    network.run_json(&(new.format_single("r1", 1) + " --receipt receipt.json"));
    let receipt: Value = serde_json::from_slice(&network.read_file("receipt.json")).unwrap();
    let transfers = network.read_ordered_transfers();
    let announcement = transfers.iter().find(|it| is_announcement(it)).unwrap();
    let id: morrow_types::TransferId = announcement["id"].as_str().unwrap().parse().unwrap();
    let last_ms = *network
        .get_network()
        .get_id_range(id.get_created_ms())
        .end();
    assert!(receipt["header"]["timestamp_ms"].as_u64().unwrap() > last_ms);
}

#[test]
fn outdated_copy_skips_no_announcement() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let cutover = Timestamp(morrow_client::get_unix_ms() + 3_600_000);
    let keys = [
        ("single", "", ""),
        ("master", " --accounts", " --account a"),
    ];
    for (name, keygen_flag, submit_flag) in keys {
        let flags = format!("--genesis genesis.json{keygen_flag}");
        let old = Account::generate_with_flags(&network, name, &flags);
        network.run_script(&format!(
            "cp -p {name}.key {name}-copy.key; cp -p {name}.key.state {name}-copy.key.state"
        ));
        let flags = format_rotation_at(name, cutover) + keygen_flag;
        Account::generate_with_flags(&network, &format!("{name}-new"), &flags);
        network.run_json(&(old.format_single("r1", 1) + submit_flag));
    }
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 5;
    network.read_blocks(0, height);
    prune_blocks(&mut network, 4, height);
    for (name, ..) in keys {
        let skip = format!("reconcile --directory . --key {name}-copy.key --skip-pruned 1");
        for flags in [
            String::new(),
            network.get_node_flag(1),
            "--assume-no-successor".into(),
        ] {
            let output = network.run_client(&format!("{skip} {flags}"));
            assert_failure(&output, 1, "has been replaced");
        }
        network.run_script(&format!("cp {name}.key {name}-copy.key"));
        let output = network.run_client(&format!("{skip} --assume-no-successor"));
        assert_failure(&output, 1, "omit --assume-no-successor");
        network.run_json(&skip);
    }
}

#[test]
fn idle_gateway_of_a_master_key_announces_the_cutover_before_it() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let old = Account::generate_with_flags(&network, "old", "--accounts --genesis genesis.json");
    network.run_script("cp -p old.key copy.key; cp -p old.key.state copy.key.state");
    let flags = format_rotation_at("old", Timestamp(morrow_client::get_unix_ms() + 86_400_000));
    let new = Account::generate_with_flags(&network, "new", &format!("{flags} --accounts"));
    let _gateway = GatewayProcess::spawn(&network, &new, 0, "");
    wait_until("the cutover is announced", || {
        !list_announcements(&network).is_empty()
    });
    let command = old.format_single("r1", 1).replace("old.key", "copy.key");
    network.run_json(&(command + " --account a"));
    let keygen = format!("keygen --output other.key --accounts {flags}");
    let output = network.run_client(&keygen.replace("old.key", "copy.key"));
    assert_failure(&output, 0, "already announces a cutover");
}

/// `--id` stands for each program that reads no announcement, such as a gateway of an earlier release.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_outdated_copy_that_reads_no_announcement_pays_nothing() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let [old, new] = replace_key_without_its_copy(&network);
    network.run_json(&new.format_single("r1", 1));
    let id = morrow_types::TransferId::new(morrow_client::get_unix_ms(), &[1; 10]);
    let command = old.format_single("r1", 1).replace(&old.name, "copy");
    let output = network.run_client(&command.replace("--reference r1", &format!("--id {id}")));
    assert!(
        !output.status.success(),
        "known issue: validators order a transfer of the replaced key"
    );
}

#[test]
fn skip_of_pruned_blocks_applies_to_a_predecessor() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let old = Account::generate_with_flags(&network, "old", "--accounts --genesis genesis.json");
    let new =
        Account::generate_with_flags(&network, "new", &(format_rotation("old") + " --accounts"));
    wait_for_time(read_cutover_ms(&network, &old));
    network.run_json(&(new.format_single("r1", 1) + " --account a"));
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 5;
    network.read_blocks(0, height);
    prune_blocks(&mut network, 4, height);
    let output = network.run_client(&new.format_command("reconcile", ""));
    let message = String::from_utf8(output.stderr).unwrap();
    let flag = &message[message.rfind("--skip-pruned").unwrap()..];
    let flag = Vec::from_iter(flag.split([' ', ':', '\n']).take(2)).join(" ");
    network.run_json(&new.format_command("reconcile", &flag));
    network.run_json(&(new.format_single("r2", 2) + " --account a"));
}

#[test]
fn lookup_before_the_cutover_names_the_slot_of_the_key_that_pays() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let old = Account::generate(&network, "old");
    network.run_json(&old.format_command("reconcile", ""));
    let cutover = Timestamp(morrow_client::get_unix_ms() + 3_600_000);
    let new = Account::generate_with_flags(&network, "new", &format_rotation_at("old", cutover));
    let gateway = GatewayProcess::spawn(&network, &new, 0, "");
    gateway.client.wait_for_lookup("r1", 404);
    let body = gateway.client.look_up("r1").1;
    let length_ms =
        network.get_network().parameters.transfer_lifetime_ms + morrow_types::MAX_ID_LEAD_MS + 1;
    let offset_ms = u64::from_le_bytes(old.key.0.as_chunks().0[0]) % length_ms;
    let slot_end_ms = body["slot_end_ms"].as_u64().unwrap();
    assert_eq!(slot_end_ms % length_ms, offset_ms);
}

#[test]
fn lookup_names_no_slot_during_that_of_a_late_announcement() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let [old, new] = replace_key_without_its_copy(&network);
    let cutover_ms = read_cutover_ms(&network, &old);
    let gateway = GatewayProcess::spawn(&network, &new, 0, "");
    wait_until("a lookup names a slot", || {
        let (status, body) = gateway.client.look_up("r1");
        status == 404 && body["slot_end_ms"].as_u64() > Some(cutover_ms)
    });
    let announcement = list_announcements(&network).remove(0);
    let id: morrow_types::TransferId = announcement["id"].as_str().unwrap().parse().unwrap();
    let last_ms = *network
        .get_network()
        .get_id_range(id.get_created_ms())
        .end();
    let receipt = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(network.submit_transfers(1, 0))
        .remove(0);
    assert!(receipt.certified.header.timestamp_ms > last_ms);
}

#[test]
fn lookup_names_no_slot_while_two_predecessors_pay() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    for name in ["first", "second"] {
        network.run_json(&Account::generate(&network, name).format_command("reconcile", ""));
    }
    let cutover = Timestamp(morrow_client::get_unix_ms() + 3_600_000);
    let flags = format_rotation_at("first", cutover) + " --predecessor second.key";
    let new = Account::generate_with_flags(&network, "new", &flags);
    let gateway = GatewayProcess::spawn(&network, &new, 0, "");
    gateway.client.wait_for_lookup("r1", 404);
    let body = gateway.client.look_up("r1").1;
    assert_eq!(
        (&body["error"], body.get("slot_end_ms")),
        (&json!("not_found"), None)
    );
}
