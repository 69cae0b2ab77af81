//! Validators and observers with an archive in a directory. `.ci/check-archive` uses an S3 server.

use std::fs;

use morrow_api::Answer;
use morrow_api::proto::{GetReceiptRequest, ListTransfersRequest};
use morrow_client::Connector;
use morrow_crypto::PublicKey;
use morrow_types::{Height, LogPosition, Receipt, TransferId};
use rustix::process::Signal;

use crate::client_support::parse_json_lines;
use crate::observer::OBSERVER;
use crate::support::*;

impl TestNetwork {
    pub fn get_store_url(&self) -> String {
        format!(
            "file://{}",
            self.get_genesis_path().with_file_name("store").display()
        )
    }

    pub fn wait_until_pruned(&self, index: usize, height: u64) {
        wait_until("the height is pruned", || {
            self.get_metric(index, "morrow_first_height") > height as f64
        });
    }

    async fn request_receipt(&self, index: usize, sender: PublicKey, id: TransferId) -> Answer {
        let url = format!("http://{}", self.get_address(index, 1));
        let mut channel = Connector::new(&url, None).unwrap().open_channel();
        let response = channel
            .get_receipt(GetReceiptRequest::new(&sender, &id))
            .await;
        response.unwrap().into_inner().try_into().unwrap()
    }
}

fn create_archiving_network() -> TestNetwork {
    let mut network = TestNetwork::reserve();
    network.read_output(&format!("init --directory . --base-port {} --block-interval-ms 50 --transfer-lifetime-ms 10000 --archive-url {}", network.base_port, network.get_store_url()));
    network.start_with_retention();
    network
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pruned_history_survives_lost_objects_and_the_loss_of_every_disk() {
    let mut network = create_archiving_network();
    let store_url = network.get_store_url();
    let receipt = network.submit_transfers(1_500, 1_000).await.remove(700);
    let (sender, id) = (
        receipt.transfer.to_ref().get_sender(),
        receipt.transfer.to_ref().get_id(),
    );
    let height = receipt.certified.header.height.0 + 10;
    let blocks = network.read_blocks(0, height);
    let check_history = async |network: &TestNetwork, index| {
        assert_eq!(
            network.request_receipt(index, sender, id).await,
            Answer::Receipt(receipt.clone())
        );
        assert_eq!(
            network.request_receipt(index, PublicKey([9; 32]), id).await,
            Answer::Expired
        );
        assert!(network.read_blocks(index, height) == blocks);
    };
    network.run_script("mv store/validator-3 unmounted");
    (0..3).for_each(|index| network.wait_until_pruned(index, height));
    check_history(&network, 0).await;
    assert_eq!(network.get_metric(3, "morrow_archive_failing"), 1.0);
    check_history(&network, 3).await;
    network.run_script("test ! -e store/validator-3 && mv unmounted store/validator-3");

    network.run_script("rm store/validator-1/*/*/000000000001-*");
    assert_ne!(
        network.request_receipt(1, sender, id).await,
        Answer::Expired
    );
    let started_at = std::time::Instant::now();
    network.wait_for_log(1, "filled all or part of a gap");
    // An absence is proven only once the whole gap is filled.
    loop {
        let answer = network.request_receipt(1, PublicKey([9; 32]), id).await;
        if answer == Answer::Expired {
            break;
        }
        assert_eq!(answer, Answer::Busy(morrow_api::BusyReason::Behind));
        assert!(started_at.elapsed() < TIMEOUT, "the gap is not filled");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    check_history(&network, 1).await;

    network.stop_validator(2, Signal::KILL);
    network.run_script("rm -r validator-2/data");
    network.edit_config(2, |config| config.retention_hours = Some(24.0));
    network.start_validators(2..3);
    network.wait_for_metric(2, "morrow_whole", 1.0);
    check_history(&network, 2).await;
    network.wait_for_metric(2, "morrow_peer_pruned_blocks", 0.0);

    let log = network.read_log(0);
    let signer = &log.split("signer=").nth(1).unwrap()[..64];
    let http_flag = format!("--http-listen {}", network.get_address(OBSERVER, 2));
    network.start_observer(&format!(
        "{http_flag} --archive-url {store_url}/validator-0 --archive-signer {signer}"
    ));
    network.wait_until_ready(OBSERVER);
    network.wait_for_metric(OBSERVER, "morrow_whole", 1.0);
    assert!(network.get_metric(OBSERVER, "morrow_first_height") > height as f64);
    check_history(&network, OBSERVER).await;
    network.stop_validator(OBSERVER, Signal::TERM);

    network.read_output("reconfigure rehearse --directory . --timeout 90");
    let refresh_height = network.get_metric(0, "morrow_durable_height") as u64;
    let all_blocks = network.read_blocks(0, refresh_height);
    network.read_blocks(0, refresh_height + 200);
    network.stop_founders(Signal::TERM);
    network.run_script("rm -r validator-?/data");
    network.start_new_generation();
    check_history(&network, 0).await;
    assert!(network.read_blocks(0, refresh_height) == all_blocks);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_uploads_prunes_and_repairs_its_own_archive() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "10000"]);
    network.run_script("mkdir store");
    network.start_observer(&format!(
        "--http-listen {} --retention-hours 0.001 --archive-url {} --archive-key archive.key",
        network.get_address(OBSERVER, 2),
        network.get_store_url()
    ));
    let height = get_max_height(&network.submit_transfers(100, 0).await);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_pruned(OBSERVER, height);
    network.run_script("rm store/*/*/000000000001-*");
    network.wait_for_log(OBSERVER, "filled all or part of a gap");
    assert!(network.read_blocks(OBSERVER, height) == network.read_blocks(0, height));
    for path in network.run_script("ls store/*/*/*.archive").lines() {
        network.read_output(&format!("archive verify {path} --genesis genesis.json"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_serves_no_archived_block_above_its_stored_height() {
    let mut network = create_archiving_network();
    let earlier = network.submit_transfers(1, 0).await.remove(0);
    // The observer also fetches the duplicate window before its first height.
    network.wait_until_pruned(1, earlier.certified.header.height.0);
    let first_height = network.get_metric(1, "morrow_durable_height") as u64;
    let log = network.read_log(0);
    fs::create_dir_all(network.get_path(OBSERVER, "")).unwrap();
    let line = format!(
        "observe --genesis genesis.json {} --data-directory observer --listen {} --from-height {first_height} --archive-url {}/validator-0 --archive-signer {}",
        network.get_node_flag(1),
        network.get_address(OBSERVER, 1),
        network.get_store_url(),
        &log.split("signer=").nth(1).unwrap()[..64]
    );
    network.spawn(OBSERVER, network.create_client_command(&line));
    let status_command = format!("status --json {}", network.get_node_flag(OBSERVER));
    let read_stored_height = |network: &TestNetwork| {
        let status = parse_json_lines(&network.run_client(&status_command).stdout);
        status.first().and_then(|it| it["durable_height"].as_u64())
    };
    wait_until("the observer has a block", || {
        read_stored_height(&network) >= Some(first_height)
    });
    network.stop_validator(OBSERVER, Signal::TERM);
    network.stop_validator(1, Signal::TERM);
    let later = network.submit_transfers(1, 0).await.remove(0);
    network.wait_until_pruned(0, later.certified.header.height.0);
    network.spawn(OBSERVER, network.create_client_command(&line));
    wait_until("the observer answers", || {
        read_stored_height(&network).is_some()
    });

    let request_receipt = async |receipt: &Receipt| {
        let transfer = receipt.transfer.to_ref();
        (network.request_receipt(OBSERVER, transfer.get_sender(), transfer.get_id())).await
    };
    let wait_for_archive = async {
        while request_receipt(&earlier).await != Answer::Receipt(earlier.clone()) {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_archive)
        .await
        .unwrap();
    assert_eq!(
        request_receipt(&later).await,
        Answer::Busy(morrow_api::BusyReason::Behind)
    );
    let url = format!("http://{}", network.get_address(OBSERVER, 1));
    let range = LogPosition::from_height(Height(1))..LogPosition::END;
    let request = ListTransfersRequest::new(&later.transfer.to_ref().get_sender(), range, false);
    let mut channel = Connector::new(&url, None).unwrap().open_channel();
    let end = channel
        .list_transfers(request)
        .await
        .unwrap()
        .into_inner()
        .end
        .unwrap();
    assert!(end.height <= read_stored_height(&network).unwrap() + 1);
}

#[test]
fn new_archive_and_observer_pass_an_object_that_is_lost_for_good() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "2000"]);
    network.run_script("mkdir -p store/0 store/1");
    let enable_archive = |network: &TestNetwork, index: usize| {
        let url = format!("{}/{index}", network.get_store_url());
        network.edit_config(index, |config| {
            config.archive = Some(morrow_node::ArchiveConfig::new(url.parse().unwrap()))
        });
    };
    enable_archive(&network, 0);
    network.start_with_retention();
    let list_objects = |network: &TestNetwork, index: usize| {
        let paths = network.run_script(&format!("find store/{index} -name '*.archive' | sort"));
        Vec::from_iter(paths.lines().map(str::to_owned))
    };
    wait_until("two objects exist", || list_objects(&network, 0).len() >= 2);
    let paths = list_objects(&network, 0);
    let height: u64 = paths[1].rsplit('/').next().unwrap()[..12].parse().unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, height));
    network.run_script(&format!("rm {}", paths[0]));
    network.wait_for_log(0, "missing or altered");

    network.stop_validator(1, Signal::TERM);
    enable_archive(&network, 1);
    network.start_validators(1..2);
    network.start_observer(&format!(
        "--http-listen {}",
        network.get_address(OBSERVER, 2)
    ));
    wait_until("the new archive has the block", || {
        (list_objects(&network, 1).iter()).any(|it| it.contains(&format!("/{height:012}-")))
    });
    network.wait_for_metric(OBSERVER, "morrow_first_height", height as f64);
}

#[test]
fn archive_of_version_0_4_0_is_uploaded_and_streams_the_same_blocks() {
    let network = TestNetwork::reserve();
    let fixture = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/resharings-v4/network.tar.gz"
    );
    network.run_script(&format!(
        "mkdir store && tar -xzf {fixture} && head -c -9000 blocks.archive > cut.archive"
    ));
    let upload = format!(
        "archive upload --genesis genesis.json --archive-key archive.key --archive-url {}",
        network.get_store_url()
    );
    assert_failure(
        &network.run_client(&format!("{upload} cut.archive")),
        1,
        "ends before",
    );
    assert!(
        network
            .read_output(&format!("{upload} blocks.archive"))
            .contains("heights 1 to")
    );
    let stream = |paths: &str| {
        network.read_output(&format!(
            "archive stream --json --genesis genesis.json {}",
            paths.trim()
        ))
    };
    assert_eq!(
        stream(&network.run_script("echo store/*/*/*.archive")),
        stream("blocks.archive")
    );
}

#[test]
fn malformed_archive_url_is_refused() {
    let network = TestNetwork::reserve();
    for url in [
        "/var/archive",
        "file://relative",
        "https://bucket/a",
        "s3://key:secret@bucket",
        "s3:bucket",
    ] {
        assert_failure(
            &network.run_client(&format!("init --directory . --archive-url {url}")),
            2,
            "expected s3://",
        );
    }
}

#[test]
fn joiner_fills_its_archive_and_a_full_volume_uploads_before_it_prunes() {
    let mut network = create_archiving_network();
    network.run_script("mv store/validator-3 unmounted");
    let blocks = network.read_blocks(0, 20);
    (0..3).for_each(|index| network.wait_until_pruned(index, 20));

    network.stop_validator(3, Signal::TERM);
    network.edit_config(3, |config| config.limits.disk_stop_mib = Some(u32::MAX));
    let start = || network.create_validator_command(3).output().unwrap();
    assert_failure(&start(), 1, "cannot be uploaded");
    network.run_script("mv unmounted store/validator-3");
    assert_failure(&start(), 1, "limits.disk_stop_mib");
    let export = "archive export --data-directory validator-3/data --genesis genesis.json --from-height 1 --output first.archive";
    assert_failure(&network.run_client(export), 1, "not height 1");
    network.edit_config(3, |config| config.limits.disk_stop_mib = None);
    network.start_validators(3..4);
    assert!(network.read_blocks(3, 20) == blocks);

    network.read_output("reconfigure rehearse --directory . --add 1 --timeout 90");
    network.edit_config(4, |config| config.retention_hours = Some(0.001));
    network.start_validators(4..5);
    network.wait_for_log(4, "filled all or part of a gap");
    let status = format!("status {}", network.get_node_flag(4));
    wait_until("the archive begins at height 1", || {
        network.run_json(&status)[0]["first_height"] == 1
    });
    assert!(network.read_blocks(4, 20) == blocks);
}

#[test]
fn validators_that_cannot_fetch_the_sender_index_answer_from_their_archives() {
    let mut network = create_archiving_network();
    let account = network.read_output("keygen --output old.key");
    network.read_output("keygen --output new.key");
    let submit_payment = |network: &TestNetwork, name: &str, reference: &str| {
        network.read_output(&format!(
            "submit --directory . --key {name}.key --reference {reference} --receiver {} --amount 1 --currency EUR --timeout 120",
            account.trim()
        ))
    };
    submit_payment(&network, "old", "first");
    let height = network.get_metric(0, "morrow_durable_height") as u64 + 50;
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, height));
    network.stop_validator(0, Signal::KILL);
    // Directories with the names of its temporary files fail every download from height 1 on.
    network.run_script(
        "rm -r validator-0/data && mkdir -m 700 validator-0/data && cd validator-0/data && seq -f senders-0000000001-%010.0f.bin.tmp 9999 | xargs mkdir",
    );
    network.start_validators(0..1);
    wait_until("a restart is safe", || {
        (network.get_http(0, "/safez?operation=restart")).is_some_and(|(code, _)| code == 200)
    });

    // Every member now depends on its archive for the pruned heights.
    network.stop_founders(Signal::TERM);
    network.run_script("rm -f validator-?/data/senders-*.bin validator-?/data/timestamps.bin");
    network.run_script(&format!(
        "for path in validator-?/data/index-*.bin; do dd if=/dev/zero of=$path bs=32 count={height} conv=notrunc; done"
    ));
    network.start_validators(0..VALIDATOR_COUNT);
    submit_payment(&network, "new", "first");
    submit_payment(&network, "old", "second");
}

#[test]
fn archive_key_is_sealed_like_the_other_keys() {
    let mut network = create_archiving_network();
    let read_log_signer = |network: &TestNetwork, index| {
        network.read_log(index).rsplit("signer=").next().unwrap()[..64].to_owned()
    };
    let signer = read_log_signer(&network, 0);
    network.stop_founders(Signal::TERM);
    for index in 0..2 {
        network.run_script(&format!(
            r#"printf '\n[sealing]\nseal_command = ["base64"]\nunseal_command = ["base64", "-d"]\n' >>validator-{index}/config.toml"#
        ));
    }
    network.read_output("reconfigure seal --config validator-0/config.toml");
    network
        .run_script("rm -r validator-1/archive.key store/validator-1 && mkdir store/validator-1");
    network.start_validators(0..VALIDATOR_COUNT);
    assert_eq!(read_log_signer(&network, 0), signer);
    let labels = network.run_script("head -qn 1 validator-[01]/archive.key");
    assert_eq!(labels, "morrow-sealed-1 archive\n".repeat(2));

    network.read_blocks(0, 1);
    network.read_output("archive export --data-directory validator-0/data --genesis genesis.json --output blocks.archive");
    let upload = format!(
        "archive upload blocks.archive --genesis genesis.json --archive-key validator-0/archive.key --archive-url {}/validator-0",
        network.get_store_url()
    );
    assert_failure(&network.run_client(&upload), 1, "cannot unseal");
    network.read_output(&format!(
        "{upload} --sealing-config validator-0/config.toml"
    ));
}

#[test]
fn refusal_of_a_pruned_block_names_the_first_archived_one() {
    let mut network = create_archiving_network();
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, 100));
    network.stop_validator(2, Signal::KILL);
    network.run_script("rm -r validator-2/data");
    network.edit_config(2, |config| {
        config.retention_hours = Some(24.0);
        config.archive.as_mut().unwrap().first_height = 40.try_into().ok();
    });
    network.start_validators(2..3);
    network.wait_for_metric(2, "morrow_whole", 1.0);
    let output = network.run_client(&format!(
        "follow --genesis genesis.json {} --from-height 1 --to-height 1",
        network.get_node_flag(2)
    ));
    assert_failure(&output, 1, "the next height is 40");
}

#[test]
fn members_without_an_archive_fetch_the_kept_blocks_from_a_prepared_one() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "2000"]);
    network.run_script("mkdir store");
    let url = network.get_store_url().parse().unwrap();
    network.edit_config(0, |it| {
        it.archive = Some(morrow_node::ArchiveConfig::new(url))
    });
    network.start_validators(0..VALIDATOR_COUNT);
    let get_timestamp_ms = |height: u64| {
        let line = format!("follow --directory . --from-height {height} --to-height {height}");
        network.run_json(&line)[0]["timestamp_ms"].as_u64().unwrap()
    };
    // The duplicate window of the last object then excludes the first blocks.
    let end_ms = get_timestamp_ms(1) + morrow_types::MAX_ID_LEAD_MS + 10_000;
    wait_until("the log is longer than the duplicate window", || {
        get_timestamp_ms(network.get_metric(0, "morrow_durable_height") as u64) > end_ms
    });
    network.stop_founders(Signal::KILL);
    network.run_script("rm -r validator-?/data");
    let run_step = |network: &TestNetwork, step: &str| {
        network.run_script(&format!(
            "for id in 0 1 2 3; do morrow recover {step} --channel r --config validator-$id/config.toml; done"
        ))
    };
    run_step(&network, "prepare");
    let report: serde_json::Value =
        serde_json::from_slice(&network.read_file("r/report-0.json")).unwrap();
    let height = report["summary"]["durable_height"].as_u64().unwrap();
    run_step(&network, &format!("prepare --catch-up-to {height}"));
    (0..VALIDATOR_COUNT).for_each(|id| network.spawn(id, network.create_validator_command(id)));
    for id in 1..VALIDATOR_COUNT {
        let line = format!(
            "archive export --data-directory validator-{id}/data --genesis genesis.json --from-height 1 --to-height {height} --output {id}.archive"
        );
        wait_until("the member has every block", || {
            network.run_client(&line).status.success()
        });
    }
    network.stop_founders(Signal::TERM);
    let description = network.read_output("recover propose --genesis genesis.json --channel r");
    let id = description.split_whitespace().last().unwrap();
    run_step(&network, &format!("approve --id {id}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_beside_an_empty_store_denies_no_archived_block_and_begins_no_archive() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"]);
    let url = network.get_store_url();
    network.run_script("mkdir store");
    network.edit_config(0, |config| {
        config.archive = Some(morrow_node::ArchiveConfig::new(url.parse().unwrap()))
    });
    network.start_with_retention();
    let receipt = network.submit_transfers(1, 0).await.remove(0);
    let height = receipt.certified.header.height.0;
    network.read_output(&format!("archive export --data-directory validator-1/data --genesis genesis.json --to-height {height} --output first.archive"));
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, height));
    let restart_with = async |network: &mut TestNetwork, script: &str| {
        network.stop_validator(0, Signal::TERM);
        network.run_script(script);
        network.start_validators(0..1);
        // By then, the archive's first poll has long ended.
        network.wait_for_more_blocks(0, 20);
        let transfer = receipt.transfer.to_ref();
        (network.request_receipt(0, transfer.get_sender(), transfer.get_id())).await
    };
    let busy = Answer::Busy(morrow_api::BusyReason::Behind);

    // The volume is unmounted, and both records are lost.
    let script = "mv store volume; mkdir store; mv validator-0/data/archived-heights .; rm validator-0/archive.key.heights";
    assert_eq!(restart_with(&mut network, script).await, busy);
    let upload = format!(
        "archive upload first.archive --genesis genesis.json --archive-key validator-0/archive.key --archive-url {url}"
    );
    assert_failure(&network.run_client(&upload), 1, "mount its volume");
    assert_eq!(network.run_script("ls store"), "");

    // With this permit, the directory is like a bucket that finds nothing.
    network.stop_validator(0, Signal::TERM);
    network.run_script("touch store/new-archive; mv archived-heights validator-0/data");
    network.edit_config(0, |config| config.limits.disk_stop_mib = Some(u32::MAX));
    let output = network.create_validator_command(0).output().unwrap();
    assert_failure(&output, 1, "although this node has uploaded some");
    network.edit_config(0, |config| config.limits.disk_stop_mib = None);
    network.start_validators(0..1);
    assert_eq!(restart_with(&mut network, "true").await, busy);
    network.wait_for_log(0, "lacks blocks that it had before this start");
    let script = r#"mkdir stor; sed -i 's,/store",/stor",' validator-0/config.toml"#;
    assert_eq!(restart_with(&mut network, script).await, busy);

    let script = "rm -f validator-0/data/archived-heights validator-0/archive.key.heights";
    assert_eq!(restart_with(&mut network, script).await, Answer::Pruned);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_validator_beside_an_empty_store_denies_no_archived_block() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"]);
    let url = network.get_store_url();
    network.run_script("mkdir store");
    network.edit_config(0, |config| {
        config.archive = Some(morrow_node::ArchiveConfig::new(url.parse().unwrap()))
    });
    network.start_with_retention();
    let receipt = network.submit_transfers(1, 0).await.remove(0);
    let height = receipt.certified.header.height.0;
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, height));
    let restart_with = async |network: &mut TestNetwork, script: &str| {
        network.stop_validator(0, Signal::TERM);
        network.run_script(script);
        network.start_validators(0..1);
        network.wait_for_metric(0, "morrow_whole", 1.0);
        let transfer = receipt.transfer.to_ref();
        (network.request_receipt(0, transfer.get_sender(), transfer.get_id())).await
    };
    let busy = Answer::Busy(morrow_api::BusyReason::Behind);

    // With this permit, the directory is like a bucket that finds nothing.
    let script = "rm -r validator-0/data; mv store volume; mkdir store; touch store/new-archive";
    assert_eq!(restart_with(&mut network, script).await, busy);
    network.wait_for_log(0, "lacks blocks that it had before this start");
    // A directory that was filled or restored has blocks, and no record.
    let script = "rm -f validator-0/data/archived-heights";
    assert_eq!(restart_with(&mut network, script).await, busy);
    let script = "rm -f validator-0/data/archived-heights validator-0/archive.key.heights";
    assert_eq!(restart_with(&mut network, script).await, Answer::Pruned);
    let answer = restart_with(&mut network, "rm -r store; mv volume store").await;
    assert_eq!(answer, Answer::Receipt(receipt.clone()));
}

#[test]
fn observer_begins_its_archive_during_an_import() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms", "2000"]);
    network.wait_for_more_blocks(0, 110);
    network.read_output("archive export --data-directory validator-0/data --genesis genesis.json --output first.archive");
    // The import never ends, because the second file cannot be opened without a writer.
    network.run_script("mkdir store; mkfifo second.archive");
    network.start_observer(&format!(
        "--archive-url {} --archive-key archive.key --import first.archive second.archive",
        network.get_store_url()
    ));
    wait_until("the observer has uploaded an object", || {
        !(network.run_script("find store -name '*.archive'")).is_empty()
    });
}

#[test]
fn upload_refuses_the_directory_of_another_user() {
    // Only root can create a directory that another user owns.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let network = TestNetwork::initialize(&[]);
    for directory in ["store", "keys"] {
        network.run_script(&format!(
            "mkdir -p store keys; chown 0 store keys; chown 65534 {directory}"
        ));
        let output = network.run_client(&format!(
            "archive upload day.archive --genesis genesis.json --archive-key keys/archive.key --archive-url {}",
            network.get_store_url()
        ));
        assert_failure(&output, 1, "sudo -u '#65534'");
        assert_eq!(network.run_script("find store keys -mindepth 1"), "");
    }
}

#[test]
fn first_height_is_raised_only_above_indexed_heights() {
    let mut network = create_archiving_network();
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_pruned(index, 50));
    network.stop_founders(Signal::TERM);
    network.run_script("rm validator-?/data/senders-*.bin");
    let set_first_height = |network: &TestNetwork, index, height: u64| {
        network.edit_config(index, |config| {
            config.archive.as_mut().unwrap().first_height = height.try_into().ok();
        })
    };
    set_first_height(&network, 0, 40);
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "lacks the archived heights 1 to 39");
    assert_eq!(network.wait_for_exit(0).code(), Some(1));

    for index in 0..VALIDATOR_COUNT {
        set_first_height(&network, index, 1);
        network.read_output(&format!(
            "recover export-index --config validator-{index}/config.toml --channel channel"
        ));
        set_first_height(&network, index, 40);
    }
    network.start_validators(0..VALIDATOR_COUNT);
    let account = crate::payments::Account::generate(&network, "new");
    network.run_json(&account.format_single("r1", 1));
}

#[test]
fn observer_imports_its_files_by_ascending_height() {
    let network = TestNetwork::start(&[]);
    network.read_blocks(0, 6);
    for (name, first_height) in [("day-2", 1), ("day-10", 4)] {
        network.read_output(&format!(
            "archive export --data-directory validator-0/data --genesis genesis.json --from-height {first_height} --to-height {} --output {name}",
            first_height + 2
        ));
    }
    let line = "observe --directory . --data-directory copy --to-height 6 --import day-10 day-2";
    let log = String::from_utf8(network.run_client(line).stderr).unwrap();
    let [first, second] = ["day-2", "day-10"].map(|name| log.find(name).expect(&log));
    assert!(first < second, "{log}");
}
