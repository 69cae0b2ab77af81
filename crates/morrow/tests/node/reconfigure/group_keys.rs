//! Each refresh makes a group key that validators remember, and that retired shares cannot replace.

use morrow_crypto::GroupKey;
use morrow_types::{Configuration, Generation, Genesis};

use crate::support::{TestNetwork, assert_failure, wait_until};

impl TestNetwork {
    /// Returns the group key of the member's only share after that of genesis.
    pub(super) fn read_stored_group_key(&self, id: usize) -> GroupKey {
        let text = self.run_script(&format!("cat validator-{id}/epochs/*/configuration.json"));
        let configuration: Configuration = serde_json::from_str(&text).unwrap();
        configuration.threshold.get_group_key()
    }

    fn list_genesis_keys(&self) -> Vec<GroupKey> {
        let (_, verifier) = Genesis::load(&self.get_genesis_path()).unwrap();
        Vec::from_iter(
            verifier
                .get_table()
                .get_rows()
                .iter()
                .map(|row| row.group_key),
        )
    }
}

#[test]
fn refresh_adds_a_key_to_the_genesis_file_and_a_change_of_parameters_does_not() {
    let network = TestNetwork::start(&[]);
    let (network_id, mut expected) = (network.get_network().id, network.list_genesis_keys());
    for index in 0..2 {
        network.read_output("reconfigure rehearse --directory . --timeout 90");
        network.wait_until_only_current_secrets_remain(0);
        let key = network.read_stored_group_key(0);
        assert!(!expected.contains(&key));
        expected.push(key);
        assert_eq!(network.list_genesis_keys(), expected);
        if index == 0 {
            network.change_parameters("parameters");
        }
    }
    assert_eq!(network.get_network().id, network_id);
}

/// Members 0 to 2 return to snapshots of epoch 0, and continue it with their retired shares.
#[test]
fn wiped_validator_takes_no_block_of_a_retired_key_above_its_handover() {
    let mut network = TestNetwork::start(&[]);
    network.terminate_validators(0..4);
    network.run_script("mkdir snapshots; mv validator-[012] snapshots; cp -Rp snapshots/* .; cp genesis.json snapshots");
    network.run_script(
        "for path in validator-[012]; do ln -f snapshots/$path/data/votes.log $path/data; done",
    );
    network.start_validators(0..4);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_only_current_secrets_remain(3);
    let (genesis, _) = Genesis::load(&network.get_genesis_path()).unwrap();
    let first_height = genesis.trust[0].first_height.0 as f64;

    network.terminate_validators(0..4);
    network.run_script("rm -r validator-[012] validator-3/data; mv snapshots/* .");
    network.start_validators(0..3);
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "forged-certificate");
    crate::support::wait_until("the retired key has certified 50 more blocks", || {
        network.get_metric(0, "morrow_durable_height") > first_height + 50.0
    });
    assert!(network.get_metric(3, "morrow_durable_height") < first_height);
}

fn read_reported_height(network: &TestNetwork, id: usize, field: &str) -> u64 {
    let report: serde_json::Value =
        serde_json::from_slice(&network.read_file(&format!("r/report-{id}.json"))).unwrap();
    report["summary"][field].as_u64().unwrap()
}

/// Writes the founders' reports to the channel `r`, after the catch-up that makes their durable heights equal.
fn prepare_at_one_height(network: &mut TestNetwork) {
    let prepare_members = |network: &TestNetwork, flags: &str| {
        network.run_script(&format!("for id in 0 1 2 3; do morrow recover prepare --channel r --config validator-$id/config.toml {flags}; done"));
    };
    prepare_members(network, "");
    let heights = [0, 1, 2, 3].map(|id| read_reported_height(network, id, "durable_height"));
    let (height, holder) = heights.into_iter().zip(0..).max().unwrap();
    // Members 0 and 1 take no block from a peer with a new identity, so they need it as a file.
    if heights[0].max(heights[1]) < height {
        network.run_script(&format!(
            "morrow archive export --genesis genesis.json --data-directory validator-{holder}/data --output blocks
            morrow observe --directory . --data-directory validator-0/data --fill-validator 0 --to-height {height} --import blocks"
        ));
    }
    prepare_members(network, &format!("--catch-up-to {height}"));
    (0..4).for_each(|id| network.spawn(id, network.create_validator_command(id)));
    (0..4).for_each(|id| network.wait_for_metric(id, "morrow_durable_height", height as f64));
    network.terminate_validators(0..4);
    prepare_members(network, "");
}

/// Returns the highest block that a stopped founder has voted for, if member 0 or 1 has its certificate.
fn find_certified_tip(network: &TestNetwork) -> Option<u64> {
    // `prepare` ends a validator's voting, so it runs on copies.
    network.run_script(
        "mkdir copies; cp -Rp genesis.json validator-? copies
        for id in 0 1 2 3; do morrow recover prepare --channel r --config copies/validator-$id/config.toml; done",
    );
    let read_max_height = |member_count, field| {
        (0..member_count)
            .map(|id| read_reported_height(network, id, field))
            .max()
    };
    let (voted_height, durable_height) = (
        read_max_height(4, "voted_height"),
        read_max_height(2, "durable_height"),
    );
    network.run_script("rm -r copies r");
    durable_height.filter(|_| durable_height >= voted_height)
}

const ADMIN_FLAG: &str = "--admin-key admin-{id}.key";

fn separate_admin_keys(network: &TestNetwork) {
    network.run_script("for id in 0 1 2 3; do morrow keygen --output admin-$id.key; done");
    let admin = ADMIN_FLAG;
    network.run_members(
        0..4,
        &format!("card --directory . --output {{id}}.json {admin}"),
    );
    network.run_script("morrow reconfigure propose --directory . --channel first ?.json");
    network.approve_change(0..4, "first");
    network.complete_ceremony(0..4, "first");
    network.run_members(0..4, "finish --channel first");
    network.run_members(0..4, &format!("ready --channel first {admin}"));
    network.read_output("reconfigure submit --directory . --channel first --wait 90");
}

#[derive(Clone, Copy, PartialEq)]
enum StopTime {
    BetweenBlocks,
    Arbitrary,
}

#[tokio::test(flavor = "multi_thread")]
async fn generation_with_a_fresh_key_follows_the_loss_of_the_group_key() {
    check_generation_with_fresh_key(StopTime::BetweenBlocks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn generation_with_a_fresh_key_follows_a_stop_at_any_time() {
    check_generation_with_fresh_key(StopTime::Arbitrary).await;
}

/// Two of four members lose their key directories, so the group key can never sign again.
/// After a stop between blocks, the recovery needs no import and abandons no block.
async fn check_generation_with_fresh_key(stop_time: StopTime) {
    let mut network = TestNetwork::start(&[]);
    separate_admin_keys(&network);
    let admin = ADMIN_FLAG;
    let old_receipt = network.submit_with_generated_id().await;
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    let lost_key = network.read_stored_group_key(0);
    network.terminate_validators(0..4);
    let mut certified_tip = find_certified_tip(&network);
    while stop_time == StopTime::BetweenBlocks && certified_tip.is_none() {
        network.start_validators(0..4);
        network.terminate_validators(0..4);
        certified_tip = find_certified_tip(&network);
    }
    network.run_script("find validator-[23] -mindepth 1 -maxdepth 1 ! -name data ! -name config.toml ! -name genesis.json -exec rm -r {} +");

    let offline = "--offline --genesis genesis.json";
    let card = format!("card {offline} --output {{id}}.json {admin}");
    network.run_members(0..2, &card);
    network.run_members(2..4, &format!("{card} --member {{id}} --new-identity"));
    let description = network.run_script(&format!(
        "morrow reconfigure propose {offline} --config validator-0/config.toml --channel c ?.json"
    ));
    let digest = description.split_whitespace().last().unwrap();
    let approve = format!("approve {offline} --channel c --digest {digest}");
    network.run_members(0..2, &format!("{approve} {admin}"));
    network.read_output(&format!(
        "reconfigure {approve} --member 2 --admin-key admin-2.key"
    ));
    network.complete_ceremony(0..4, "c");
    let output = network.run_members(0..4, "finish --channel c");
    let share_directory = output.split_whitespace().last().unwrap();
    network.run_script(&format!(
        "cp {share_directory}/configuration.json next.json"
    ));
    prepare_at_one_height(&mut network);
    // The stop can leave a block with stored votes and no certificate, which the lost key can never make.
    let kept_height = read_reported_height(&network, 0, "durable_height");
    let voted_heights = [0, 1, 2, 3].map(|id| read_reported_height(&network, id, "voted_height"));
    if let Some(height) = certified_tip {
        assert_eq!((kept_height, voted_heights), (height, [height; 4]));
    }
    let mut propose =
        "recover propose --genesis genesis.json --channel r --configuration next.json".to_owned();
    if voted_heights.iter().any(|height| *height > kept_height) {
        propose += &format!(" --kept-height {kept_height}");
    }
    network.read_output(&propose);
    let generation: Generation =
        serde_json::from_slice(&network.read_file("r/generation.json")).unwrap();
    let consent = format!("--channel r --id {}", generation.compute_id());
    for command in ["approve --admin-key admin-$id.key", "install"] {
        for (id, voted_height) in voted_heights.into_iter().enumerate() {
            let mut script = format!(
                "id={id}; morrow recover {command} {consent} --config validator-$id/config.toml"
            );
            if voted_height > kept_height {
                script += &format!(" --abandon-up-to {voted_height}");
            }
            network.run_script(&script);
        }
    }
    network.read_output(&format!("recover install {consent} --genesis genesis.json"));
    network.start_validators(0..4);

    let new_receipt = network.submit_with_generated_id().await;
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    let fresh_key = network.read_stored_group_key(0);
    assert_ne!(fresh_key, lost_key);
    assert_eq!(network.list_genesis_keys()[1..], [lost_key, fresh_key]);
    let (_, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
    for receipt in [old_receipt, new_receipt] {
        verifier.verify_certified(&receipt.certified).unwrap();
    }
}

/// The data is from between two refreshes. The key directories are from that time too, or current.
#[tokio::test(flavor = "multi_thread")]
async fn network_changes_its_key_again_after_a_generation_that_abandons_a_refresh() {
    for restored_paths in ["validator-?", "validator-?/data"] {
        let mut network = TestNetwork::start(&[]);
        let refresh_key = |network: &TestNetwork| {
            network.read_output("reconfigure rehearse --directory . --timeout 90");
            (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
        };
        refresh_key(&network);
        let kept = network.submit_with_generated_id().await;
        network.terminate_validators(0..4);
        network.run_script(&format!("tar -cf backup.tar {restored_paths}"));
        network.start_validators(0..4);
        refresh_key(&network);
        let lost = network.submit_with_generated_id().await;
        network.terminate_validators(0..4);
        network.run_script(&format!("rm -r {restored_paths}; tar -xf backup.tar"));
        network.start_new_generation();
        refresh_key(&network);

        network.terminate_validators(3..4);
        network.run_script("rm -r validator-3/data");
        network.start_validators(3..4);
        // A wiped validator counts toward f until the network has passed its vote floor.
        network.wait_for_metric(3, "morrow_voting", 1.0);
        network.terminate_validators(2..3);
        let latest = network.submit_with_generated_id().await;
        let height = latest.certified.header.height.0;
        network.wait_for_metric(3, "morrow_missing_blocks", 0.0);
        assert!(network.read_blocks(3, height) == network.read_blocks(0, height));
        let (_, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
        let verdicts =
            [kept, lost, latest].map(|it| verifier.verify_certified(&it.certified).is_ok());
        assert_eq!(verdicts, [true, false, true]);
    }
}

/// The data precedes the admin keys, and is two epochs behind the shares.
#[test]
fn fresh_key_replaces_a_configuration_that_no_data_directory_has() {
    let mut network = TestNetwork::start(&[]);
    network.change_parameters("parameters");
    separate_admin_keys(&network);
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.terminate_validators(0..4);
    network.run_script(
        "rm -r validator-?/data; cp validator-0/epochs/*/configuration.json current.json",
    );
    network.run_script(
        "find validator-[23] -mindepth 1 -maxdepth 1 ! -name config.toml -exec rm -r {} +",
    );
    let refusal = network.run_client(
        "reconfigure card --offline --genesis genesis.json --output 0.json --config validator-0/config.toml",
    );
    assert_failure(&refusal, 1, "configuration.json as --configuration");

    let offline = "--offline --genesis genesis.json --configuration current.json";
    let card = format!("card {offline} --output {{id}}.json {ADMIN_FLAG}");
    network.run_members(0..2, &card);
    network.run_members(2..4, &format!("{card} --member {{id}} --new-identity"));
    let description = network.run_script(&format!(
        "morrow reconfigure propose {offline} --config validator-0/config.toml --channel c ?.json"
    ));
    let digest = description.split_whitespace().last().unwrap();
    let approve = format!("approve {offline} --channel c --digest {digest}");
    network.run_members(0..2, &format!("{approve} {ADMIN_FLAG}"));
    network.read_output(&format!(
        "reconfigure {approve} --member 2 --admin-key admin-2.key"
    ));
    network.complete_ceremony(0..4, "c");
    network.run_members(0..4, "finish --channel c");
    let run_step = |step: &str| {
        network.run_script(&format!(
            "for id in 0 1 2 3; do morrow recover {step} --channel r --config validator-$id/config.toml; done"
        ))
    };
    run_step("prepare");
    let description = network.run_script(
        "morrow recover propose --genesis genesis.json --channel r --configuration validator-3/epochs/*/configuration.json",
    );
    let id = description.split_whitespace().last().unwrap();
    run_step(&format!("approve --id {id} --admin-key admin-$id.key"));
    let install = format!("recover install --genesis genesis.json --channel r --id {id}");
    assert_failure(&network.run_client(&install), 1, "may have invented them");
    network.read_output(&format!("{install} --configuration current.json"));
    run_step(&format!("install --id {id}"));
    network.start_validators(0..4);
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
}

#[test]
fn member_that_misses_an_offline_ceremony_gets_its_share_after_the_generation() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory .");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.terminate_validators(0..4);
    network.run_script(
        "rm -r validator-?/data; cp validator-0/epochs/*/configuration.json current.json",
    );
    let offline = "--offline --genesis genesis.json --configuration current.json";
    network.run_members(0..3, &format!("card {offline} --output {{id}}.json"));
    let description = network.run_script(&format!(
        "morrow reconfigure propose {offline} --config validator-0/config.toml --channel c ?.json"
    ));
    let digest = description.split_whitespace().last().unwrap();
    network.run_members(
        0..3,
        &format!("approve {offline} --channel c --digest {digest}"),
    );
    network.run_script(
        "for flags in '' '' --skip-late={reviews,reviews,reviews} --skip-late=approvals{,,,,,}; do for id in 0 1 2; do
         morrow reconfigure step --channel c --config validator-$id/config.toml $flags; done; done",
    );
    let output = network.run_members(0..3, "finish --channel c");
    let share_directory = output.split_whitespace().last().unwrap();
    let run_step = |step: &str| {
        network.run_script(&format!(
            "for id in 0 1 2; do morrow recover {step} --channel r --config validator-$id/config.toml; done"
        ))
    };
    run_step("prepare");
    let description = network.read_output(&format!(
        "recover propose --genesis genesis.json --channel r --configuration {share_directory}/configuration.json"
    ));
    let id = description.split_whitespace().last().unwrap();
    run_step(&format!("approve --id {id}"));
    run_step(&format!("install --id {id}"));
    network.start_validators(0..3);
    network.spawn(3, network.create_validator_command(3));
    // Its retired share was its only copy of the configuration that the change replaces.
    wait_until("validator 3 erases its share", || {
        network.count_sharings(3) == 0
    });

    network.run_members(3..4, "step --channel c");
    network.run_members(3..4, "finish --channel c");
    network.wait_for_metric(3, "morrow_voting", 1.0);
}

/// The refresh stands for a handover that a thief of the group key has certified.
#[test]
fn member_with_an_offline_card_enters_no_later_epoch_and_erases_nothing() {
    let mut network = TestNetwork::start(&[]);
    network.terminate_validators(3..4);
    network.run_script("cp -a validator-3 backup");
    network.start_validators(3..4);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.terminate_validators(3..4);
    network.run_script("rm -r validator-3; mv backup validator-3");
    network.run_members(
        3..4,
        "card --offline --genesis genesis.json --output card.json",
    );
    let list_secrets =
        |network: &TestNetwork| network.run_script("ls validator-3/*.key validator-3/cards");
    let (secrets, height) = (
        list_secrets(&network),
        network.get_metric(0, "morrow_durable_height"),
    );
    network.spawn(3, network.create_validator_command(3));
    network.read_blocks(0, height as u64 + 50);
    assert_eq!(network.get_metric(3, "morrow_epoch"), 0.0);
    assert_eq!(list_secrets(&network), secrets);

    network.terminate_validators(3..4);
    network.run_script("rm validator-3/offline-change.json");
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 1.0);
}

#[test]
fn wiped_members_fetch_the_only_backup_although_it_precedes_the_group_key() {
    let mut network = TestNetwork::start(&[]);
    let refresh_key = |network: &TestNetwork| {
        network.read_output("reconfigure rehearse --directory . --timeout 90");
        (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    };
    refresh_key(&network);
    network.terminate_validators(0..1);
    network.run_script("cp -a validator-0/data backup");
    network.start_validators(0..1);
    refresh_key(&network);
    network.terminate_validators(0..4);
    network.run_script("rm -r validator-?/data; mv backup validator-0/data");
    network.start_new_generation();
}
