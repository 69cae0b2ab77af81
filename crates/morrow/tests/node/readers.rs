//! What payers, observers, followers and offline verifiers do at a new generation or group key.

use rustix::process::Signal;

use crate::gateway::GatewayProcess;
use crate::observer::OBSERVER;
use crate::payments::Account;
use crate::payments::sources::{restore_backups, start_with_backups};
use crate::support::*;

const UPDATE: &str = "genesis update --directory . --genesis previous.json";
const LOAD: &str = "bench load --rate 20";

#[test]
fn readers_stop_until_the_generation_is_accepted_and_then_list_the_loss() {
    let mut network = start_with_backups(&[]);
    let account = Account::generate(&network, "bank");
    let rows = account.write_rows(&network, 2..=3);
    network.run_json(&(account.format_single("r1", 1) + " --receipt lost.json"));
    let lost_height = network.run_json(&rows)[0]["height"].as_u64().unwrap();
    network.start_observer("--validator 0");
    network.wait_until_observer_is_whole(lost_height);
    let mut load = network.create_client_command(&format!("{LOAD} --directory . --duration 600"));
    let load = std::thread::spawn(move || load.output().unwrap());
    wait_until("the load has started", || {
        network.read_ordered_transfers().len() > 3
    });
    restore_backups(&mut network);
    wait_until("the load has ended", || load.is_finished());
    let output = load.join().unwrap();
    assert_failure(&output, 1, "the generation ended");
    assert!(!output.stdout.is_empty(), "the load has no report");

    let id = network.get_network().generation.to_string();
    assert_eq!(network.wait_for_exit(OBSERVER).code(), Some(1));
    assert!(network.read_log(OBSERVER).contains(&id));
    let reconcile = account.format_command("reconcile", "--genesis previous.json");
    let commands = [
        account.format_single("r1", 1),
        account.format_single("r4", 4),
        rows.clone(),
        "follow --directory .".to_owned(),
    ];
    let commands = commands.map(|command| command + " --genesis previous.json");
    for command in commands
        .iter()
        .map(String::as_str)
        .chain([&*reconcile, UPDATE])
    {
        assert_failure(
            &network.run_client(command),
            1,
            &format!("started generation {id}"),
        );
    }
    let output = network.run_client(&format!("{UPDATE} --accept-generation {}", "11".repeat(32)));
    assert_failure(&output, 1, "no node proves generation");
    network.run_json("verify lost.json --genesis previous.json");

    network.run_json(&format!("{UPDATE} --accept-generation {id}"));
    assert!(network.read_file("previous.json") == network.read_file("genesis.json"));
    assert_failure(
        &network.run_client("verify lost.json --genesis previous.json"),
        1,
        "withdrawn",
    );
    let list_lost_references = |network: &TestNetwork| {
        let payments = network.run_json(&reconcile)[0]["lost_payments"].take();
        Vec::from_iter(
            payments
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["reference"].clone()),
        )
    };
    assert_eq!(list_lost_references(&network).len(), 3);
    network.run_json(&rows);
    assert_eq!(list_lost_references(&network), ["r1"]);
    let height = network.run_json(&commands[0])[0]["height"]
        .as_u64()
        .unwrap();
    account.assert_paid(&network, 1..=3);

    network.start_observer("--validator 0");
    network.wait_until_observer_is_whole(height);
    assert!(network.read_blocks(OBSERVER, height) == network.read_blocks(0, height));
    network.run_script("test -s observer/abandoned-*.archive");
}

#[test]
fn reader_moves_to_the_later_of_two_restores_of_one_backup() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    for script in [
        "mkdir backup; cp -a validator-? genesis.json backup",
        "cp genesis.json previous.json; rm -r validator-?; cp -a backup/* .",
    ] {
        (0..VALIDATOR_COUNT).for_each(|index| _ = network.stop_validator(index, Signal::TERM));
        network.run_script(script);
        network.start_new_generation();
        network.run_json(&account.format_single("r1", 1));
        account.assert_paid(&network, [1]);
    }
    let id = network.get_network().generation.to_string();
    assert_failure(&network.run_client(UPDATE), 1, &id);
    network.run_json(&format!("{UPDATE} --accept-generation {id}"));
    assert!(network.read_file("previous.json") == network.read_file("genesis.json"));
}

#[test]
fn online_readers_learn_new_group_keys_and_an_offline_verifier_needs_an_update() {
    const FLAG: &str = "--genesis previous.json";
    let mut network = TestNetwork::start(&[]);
    network.run_script("cp genesis.json previous.json");
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, FLAG);
    network.start_observer(FLAG);
    for amount in 1..=2 {
        network.read_output("reconfigure rehearse --directory .");
        gateway.client.pay_until_acknowledged(amount..=amount);
    }
    let command = format!(
        "{} {FLAG} --receipt r3.json",
        account.format_single("r3", 3)
    );
    let height = network.run_json(&command)[0]["height"].as_u64().unwrap();
    network.wait_until_observer_is_whole(height);
    network.stop_validator(OBSERVER, Signal::TERM);
    for command in [
        format!("follow --directory . --to-height {height}"),
        format!(
            "observe --directory . --data-directory observer --to-height {}",
            height + 5
        ),
        format!("archive export --data-directory observer --output log --from-height {height}"),
        "archive verify log".to_owned(),
    ] {
        network.read_output(&format!("{command} {FLAG}"));
    }
    network.run_script("mkdir old; cp nodes.json old; cp previous.json old/genesis.json");
    network.run_json(&format!("{LOAD} --directory old --duration 1"));
    let summary = &network.run_json(&account.format_command("reconcile", FLAG))[0];
    assert!(
        summary["paid_count"] == 3 && summary["lost_payments"][0].is_null(),
        "{summary}"
    );
    account.assert_paid(&network, 1..=3);

    let verify = format!("verify r3.json {FLAG}");
    assert_failure(&network.run_client(&verify), 1, "morrow genesis update");
    assert_eq!(network.run_json(UPDATE)[0]["key_epoch"], 2);
    assert_eq!(network.run_json(UPDATE)[0]["has_changed"], false);
    network.run_json(&verify);
    assert!(network.read_file("previous.json") == network.read_file("genesis.json"));
}

#[test]
fn genesis_update_fails_if_only_a_member_that_missed_the_change_answers() {
    let mut network = TestNetwork::start(&[]);
    network.run_script("cp genesis.json previous.json");
    network.stop_validator(3, Signal::TERM);
    network.read_output("reconfigure rehearse --directory .");
    (0..3).for_each(|index| _ = network.stop_validator(index, Signal::TERM));
    network.spawn(3, network.create_validator_command(3));
    wait_until("validator 3 answers", || {
        let output = network.run_client("status --directory . --validator 3");
        !output.stdout.is_empty()
    });
    assert_failure(&network.run_client(UPDATE), 1, "may lack later ones");
}

#[cfg(feature = "simulation")]
#[test]
fn evidence_under_a_later_key_needs_no_updated_genesis_file() {
    let mut network = TestNetwork::start(&[]);
    network.run_script("cp genesis.json previous.json");
    for _ in 0..2 {
        network.read_output("reconfigure rehearse --directory .");
    }
    network.wait_until_only_current_secrets_remain(3);
    network.stop_validator(3, Signal::TERM);
    let attack = "attack --config validator-3/config.toml --behavior invalid-shares --colluders 3";
    network.spawn(3, network.create_client_command(attack));
    let export_proofs = || network.read_output("evidence export --config validator-0/config.toml");
    wait_until("a proof is stored", || !export_proofs().is_empty());
    let expected = export_proofs();
    network.run_script("cp previous.json genesis.json");
    assert!(export_proofs() == expected, "the export omits the proof");
    network.write_file("proofs.jsonl", expected);
    network.read_output("evidence verify proofs.jsonl --genesis previous.json");
}

#[test]
fn header_only_stream_has_one_chunk_without_transfers_for_each_block() {
    let network = TestNetwork::start(&[]);
    let account = crate::payments::Account::generate(&network, "bank");
    let line = account.format_single("r1", 1);
    let height = network.run_json(&line)[0]["height"].as_u64().unwrap();
    let url = format!("http://{}", network.get_address(0, 1));
    let read_chunks = async |is_header_only| {
        let request = morrow_api::proto::StreamBlocksRequest {
            from_height: 1,
            to_height: Some(height),
            is_header_only,
        };
        let mut channel = morrow_client::Connector::new(&url, None)
            .unwrap()
            .open_channel();
        let stream = channel.stream_blocks(request).await.unwrap().into_inner();
        futures::TryStreamExt::try_collect::<Vec<_>>(stream)
            .await
            .unwrap()
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut expected = runtime.block_on(read_chunks(false));
    assert!(!expected.last().unwrap().transfers.is_empty());
    for chunk in &mut expected {
        (chunk.transfers, chunk.lane_indexes) = Default::default();
    }
    assert_eq!(runtime.block_on(read_chunks(true)), expected);
}
