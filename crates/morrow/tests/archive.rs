//! `morrow archive`, run as a process against a data directory that is in use.

#[path = "../../morrow-storage/tests/storage/chain.rs"]
#[allow(dead_code)]
mod chain;

use std::fs;
use std::process::Command;

use morrow_crypto::{Bls, deal_keys};
use morrow_storage::{FileDisk, Opened, Options};
use morrow_types::{Configuration, DataRecord, EpochRecord, Genesis, Parameters};
use serde_json::Value;
use tempfile::TempDir;

use chain::{Chain, VALIDATOR, write_records};

const EXPORT: &str = "archive export --data-directory data --genesis genesis.json --json";

struct Fixture {
    root: TempDir,
    chain: Chain,
    /// Holds the directory's lock, as a running validator does.
    opened: Opened,
}

impl Fixture {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let deal = |seed| Genesis::deal::<Bls>(4, 3, Parameters::default(), [seed; 32]).0;
        fs::write(root.path().join("genesis.json"), deal(1).to_json()).unwrap();
        fs::write(root.path().join("other.json"), deal(2).to_json()).unwrap();
        let mut chain = Chain::new(deal(1).to_network());
        chain.dealing = Some(deal_keys::<Bls>(4, 3, [1; 32]));
        let disk = FileDisk::open(root.path().join("data")).unwrap();
        let options = Options::default();
        let mut opened = morrow_storage::open(disk, &chain.network, VALIDATOR, options).unwrap();
        write_records(&mut opened, &chain.add_blocks(5, 11, 1_000));
        Self {
            root,
            chain,
            opened,
        }
    }

    fn read_output(&self, arguments: &str, expected_code: i32) -> std::process::Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_morrow"));
        command.current_dir(&self.root).args(arguments.split(' '));
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        output
    }

    /// Returns standard output after exit code 0, and standard error after any other.
    fn run(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.read_output(arguments, expected_code);
        let text = if expected_code == 0 {
            output.stdout
        } else {
            assert!(
                output.stdout.is_empty(),
                "a failed command printed a result"
            );
            output.stderr
        };
        String::from_utf8(text).unwrap()
    }

    fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(arguments, 0)).unwrap()
    }
}

#[test]
fn exported_ranges_verify_link_and_give_receipts() {
    let fixture = Fixture::new();
    let first = fixture.run_json(&format!("{EXPORT} --output a --to-height 2"));
    let second = fixture.run_json(&format!("{EXPORT} --output b --from-height 3"));
    assert_eq!(first["first_height"], 1);
    assert_eq!(first["last_digest"], second["previous_digest"]);
    assert_eq!(second["last_height"], 5);
    assert_eq!(second["transfer_count"], 30);
    assert_eq!(
        fixture.run_json("archive verify b --genesis genesis.json --json"),
        second
    );

    let transfer = fixture.chain.get_block(4).body.get(7).unwrap();
    let (sender, id) = (transfer.get_sender(), transfer.get_id());
    let find = format!("archive receipt --genesis genesis.json --sender {sender} --id {id}");
    assert!(
        fixture
            .run(&format!("{find} a"), 1)
            .contains("does not hold")
    );
    fixture.run(&format!("{find} b --output receipt.json"), 0);
    let receipt = fixture.run_json("verify receipt.json --genesis genesis.json --json");
    assert_eq!(receipt["sequence"], 38);
    let error = fixture.run(&format!("{find} b --output a"), 1);
    assert!(error.contains("cannot create a"), "{error}");
}

#[test]
fn transfer_is_absent_only_if_the_archive_covers_the_range_of_its_id() {
    let fixture = Fixture::new();
    fixture.run(&format!("{EXPORT} --output whole"), 0);
    fixture.run(&format!("{EXPORT} --output start --to-height 3"), 0);
    fixture.run(&format!("{EXPORT} --output end --from-height 2"), 0);
    let expiry_ms = fixture.chain.get_block(4).certified.header.timestamp_ms;
    let id = morrow_types::TransferId::new(
        expiry_ms - Parameters::default().transfer_lifetime_ms,
        &[0; 10],
    );
    let find = format!(
        "archive receipt --genesis genesis.json --json --sender {} --id {id}",
        "01".repeat(32)
    );
    for name in ["start", "end"] {
        let error = fixture.run(&format!("{find} {name}"), 1);
        assert!(error.contains("may be in other blocks"), "{error}");
    }
    let output = fixture.read_output(&format!("{find} whole"), 1);
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["status"], "absent");
}

/// They hold the clock state, from which `receipt` learns whether earlier blocks can have the id.
#[test]
fn altered_lane_indexes_prove_no_absence() {
    let fixture = Fixture::new();
    fixture.run(&format!("{EXPORT} --output a --from-height 2"), 0);
    let (block, path) = (fixture.chain.get_block(2), fixture.root.path().join("a"));
    let (mut bytes, encoded) = (
        fs::read(&path).unwrap(),
        morrow_types::encode(&block.lane_indexes),
    );
    let offset = bytes.windows(encoded.len()).position(|it| it == encoded);
    bytes[offset.unwrap() + encoded.len() - 1] ^= 1;
    fs::write(path, bytes).unwrap();
    let transfer = block.body.get(0).unwrap();
    let (sender, id) = (morrow_crypto::PublicKey([9; 32]), transfer.get_id());
    let find = format!("archive receipt a --genesis genesis.json --sender {sender} --id {id}");
    assert!(fixture.run(&find, 1).contains("height 2 is malformed"));
}

#[test]
fn bad_input_names_its_cause_and_leaves_no_file() {
    let fixture = Fixture::new();
    let path = |name| fixture.root.path().join(name);
    fixture.run(&format!("{EXPORT} --output a"), 0);
    let mut bytes = fs::read(path("a")).unwrap();
    let last_block_offset = bytes.len() - 5 * 8 - 1;
    fs::write(path("truncated"), &bytes[..last_block_offset]).unwrap();
    fs::write(path("short-index"), &bytes[..bytes.len() - 1]).unwrap();
    bytes[last_block_offset] ^= 1;
    fs::write(path("changed"), bytes).unwrap();
    let mut segment = fs::read(path("data/data-0000000000.log")).unwrap();
    segment[300] ^= 1;
    fs::write(path("data/data-0000000000.log"), segment).unwrap();
    let file_count = fs::read_dir(&fixture.root).unwrap().count();

    let export = |flags| format!("{EXPORT} {flags}");
    let verify = |name| format!("archive verify {name} --genesis genesis.json");
    for (arguments, code, cause) in [
        (export("--output a"), 1, "already exists"),
        (export("--output b"), 1, "height 1 is damaged"),
        (export("--output b --to-height 6"), 1, "heights 1 to 5"),
        (export("--output b --from-height 6"), 1, "heights 1 to 5"),
        (export("--output b --from-height 0"), 2, "--from-height"),
        (
            export("--output b --from-height 3 --to-height 2"),
            2,
            "is above",
        ),
        (export("--output missing/b"), 1, "cannot create"),
        (
            export("--output b").replace(" data ", " . "),
            1,
            "holds no block",
        ),
        (
            export("--output b").replace(" data ", " missing "),
            1,
            "cannot open directory",
        ),
        (
            export("--output b").replace("genesis.json", "other.json"),
            1,
            "belongs to network",
        ),
        (
            verify("a").replace("genesis.json", "other.json"),
            1,
            "belongs to network",
        ),
        (verify("truncated"), 1, "ends before the block at height 5"),
        (verify("short-index"), 1, "index of the archive"),
        (verify("changed"), 1, "Merkle root"),
        (verify("genesis.json"), 1, "not a Morrow archive"),
    ] {
        let message = fixture.run(&arguments, code);
        assert!(message.contains(cause), "{arguments}: {message}");
    }
    assert_eq!(fs::read_dir(&fixture.root).unwrap().count(), file_count);
}

#[test]
fn receipt_reads_only_the_blocks_that_can_order_its_id() {
    let mut fixture = Fixture::new();
    let chain = &mut fixture.chain;
    let mut records = chain.add_blocks(15, 1, 20_000);
    let early = chain::create_transfer(chain.now_ms + 200_000, 1 << 40, 0);
    records.extend([chain.add_transfers(0, &[early]), chain.add_block(1_000)]);
    records.extend(chain.add_blocks(40, 1, 20_000));
    write_records(&mut fixture.opened, &records);
    fixture.run(&format!("{EXPORT} --output a"), 0);
    let path = fixture.root.path().join("a");
    let mut bytes = fs::read(&path).unwrap();
    bytes[60..1_000].fill(0);
    fs::write(path, bytes).unwrap();
    fixture.run("archive verify a --genesis genesis.json", 1);
    for height in [18, 21, 61] {
        let transfer = fixture.chain.get_block(height).body.get(0).unwrap();
        let (sender, id) = (transfer.get_sender(), transfer.get_id());
        let find =
            format!("archive receipt a --genesis genesis.json --json --sender {sender} --id {id}");
        assert_eq!(fixture.run_json(&find)["height"], height);
    }
}

#[test]
fn stream_joins_overlapping_archives_and_refuses_a_gap() {
    let fixture = Fixture::new();
    fixture.run(&format!("{EXPORT} --output a --to-height 2"), 0);
    fixture.run(
        &format!("{EXPORT} --output b --from-height 2 --to-height 3"),
        0,
    );
    fixture.run(&format!("{EXPORT} --output c --from-height 4"), 0);
    let stream = "archive stream --genesis genesis.json --json";
    let read_sequences = |flags| -> Vec<u64> {
        let text = fixture.run(&format!("{stream} {flags}"), 0);
        let blocks = text.lines().map(|line| line.parse::<Value>().unwrap());
        let transfers = blocks.flat_map(|block| block["transfers"].as_array().unwrap().clone());
        transfers
            .map(|transfer| transfer["sequence"].as_u64().unwrap())
            .collect()
    };
    assert_eq!(read_sequences("c a b"), Vec::from_iter(1..=50));
    assert_eq!(
        read_sequences("c a b --from-height 3 --to-height 4"),
        Vec::from_iter(21..=40)
    );
    let error = fixture.read_output(&format!("{stream} a c"), 1).stderr;
    assert!(
        String::from_utf8(error)
            .unwrap()
            .contains("no archive holds height 3")
    );
}

impl Fixture {
    /// Stores the block that starts `epoch`, and returns its handover.
    fn add_handover_block(&mut self, epoch: u64) -> DataRecord {
        let genesis = Genesis::load(&self.root.path().join("genesis.json"))
            .unwrap()
            .0;
        let mut configuration = Configuration::from_genesis(&genesis);
        configuration.change.epoch = epoch;
        let [block, handover] = self.chain.add_handover(configuration);
        write_records(&mut self.opened, &[block]);
        handover
    }

    /// Runs `observe` on `directory`, with a source that never answers.
    fn run_observer(&self, directory: &str, arguments: &str, expected_code: i32) -> String {
        let source = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = source.local_addr().unwrap();
        let command = format!("observe --genesis genesis.json --node http://{address}");
        self.run(
            &format!("{command} --data-directory {directory} {arguments}"),
            expected_code,
        )
    }
}

#[test]
fn missing_handover_is_refused_and_an_import_repairs_it() {
    let mut fixture = Fixture::new();
    let [first, second] = [1, 2].map(|epoch| fixture.add_handover_block(epoch));
    write_records(&mut fixture.opened, &[second]);
    let export = format!("{EXPORT} --output partial");
    for command in [
        &export,
        "archive verify partial --genesis genesis.json --json",
    ] {
        assert!(fixture.run(command, 1).contains("handovers of epochs [1]"));
        let summary = fixture.run_json(&format!("{command} --allow-missing-handovers"));
        assert_eq!(summary["missing_handovers"][0], 1);
    }
    fixture.run_observer("copy", "--import partial --to-height 7", 0);

    write_records(&mut fixture.opened, &[first]);
    fixture.run(&format!("{EXPORT} --output complete"), 0);
    fixture.run_observer("copy", "--import complete --to-height 7", 0);
    fixture.run(
        &format!("{} --output again", EXPORT.replace(" data ", " copy ")),
        0,
    );
}

#[test]
fn archive_without_any_handover_of_its_epochs_is_refused() {
    let mut fixture = Fixture::new();
    fixture.add_handover_block(1);
    fixture.run(&format!("{EXPORT} --output a --allow-missing-handovers"), 0);
    let verify = "archive verify a --genesis genesis.json";
    assert!(fixture.run(verify, 1).contains("handovers of epochs [1]"));
    fixture.run(&format!("{verify} --allow-missing-handovers"), 0);
}

/// After a generation, `verify` excuses an invalid handover, because it may be withdrawn.
#[test]
fn handover_that_does_not_verify_counts_as_missing() {
    let mut fixture = Fixture::new();
    let handover = fixture.add_handover_block(1);
    write_records(&mut fixture.opened, &[handover]);
    fixture.run(&format!("{EXPORT} --output a"), 0);
    let file = fs::File::open(fixture.root.path().join("a")).unwrap();
    let mut reader = morrow_storage::ArchiveReader::new(file, &fixture.chain.network).unwrap();
    while reader.read_chunk().unwrap().is_some() {}
    for (name, expected) in [("genesis.json", vec![]), ("other.json", vec![1])] {
        let genesis = Genesis::load(&fixture.root.path().join(name)).unwrap().0;
        let verifier = morrow_types::LogVerifier::new(genesis.to_trust_table().unwrap()).unwrap();
        assert_eq!(reader.list_missing_handovers(&verifier), expected);
    }
}

#[test]
fn handover_of_another_branch_counts_as_missing_and_is_not_imported() {
    let (mut fixture, mut other) = (Fixture::new(), Fixture::new());
    other.chain.now_ms += 1;
    let abandoned = other.add_handover_block(1);
    let [_, second] = [1, 2].map(|epoch| fixture.add_handover_block(epoch));
    write_records(&mut fixture.opened, &[abandoned, second]);
    fixture.run(&format!("{EXPORT} --output a --allow-missing-handovers"), 0);
    let error = fixture.run("archive verify a --genesis genesis.json", 1);
    assert!(error.contains("handovers of epochs [1]"));
    fixture.run_observer("copy", "--import a --to-height 7", 0);
    let disk = FileDisk::open_read_only(fixture.root.path().join("copy")).unwrap();
    let records = morrow_storage::read_epochs(disk, &fixture.chain.network).unwrap();
    let epochs = records
        .iter()
        .map(|it| it.get_handover().unwrap().get_epoch());
    assert_eq!(Vec::from_iter(epochs), [2]);
}

#[test]
fn valid_records_after_a_damaged_frame_header_are_recovered() {
    let mut fixture = Fixture::new();
    let valid = [1, 2].map(|epoch| fixture.add_handover_block(epoch));
    fixture.chain.dealing = None;
    let forged = fixture.add_handover_block(3);
    write_records(&mut fixture.opened, &[&valid[..], &[forged]].concat());
    let directory = fixture.root.path().join("copy");
    let mut bytes = fs::read(fixture.root.path().join("data/epochs.log")).unwrap();
    bytes[58] ^= 1;
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("epochs.log"), bytes).unwrap();
    fixture.run(&format!("{EXPORT} --output a --to-height 1"), 0);
    fixture.run_observer("copy", "--fill-validator 2 --import a --to-height 1", 0);
    let disk = FileDisk::open_read_only(directory).unwrap();
    let records = morrow_storage::read_epochs(disk, &fixture.chain.network).unwrap();
    let epochs = records
        .iter()
        .map(|it| it.get_handover().unwrap().get_epoch());
    assert_eq!(Vec::from_iter(epochs), [2]);
}

#[test]
fn export_skips_a_leading_gap_and_fill_refuses_a_pruned_one() {
    let mut fixture = Fixture::new();
    let records = fixture.chain.add_blocks(2, 1, 1_000);
    let store_records = |fixture: &Fixture, records: &[DataRecord], retention_ms| {
        let disk = FileDisk::open(fixture.root.path().join("copy")).unwrap();
        let options = Options {
            retention_ms,
            ..Options::default()
        };
        let opened = morrow_storage::open(disk, &fixture.chain.network, VALIDATOR, options);
        write_records(&mut opened.unwrap(), records);
    };
    store_records(&fixture, &records, None);
    let export = format!("{} --output a", EXPORT.replace(" data ", " copy "));
    assert_eq!(fixture.run_json(&export)["first_height"], 6);
    let warning = String::from_utf8(fixture.read_output(&format!("{export}2"), 0).stderr).unwrap();
    assert!(warning.contains("lacks heights 1 to 5"), "{warning}");

    fixture.chain.dealing = None;
    let records = fixture.chain.add_blocks(400, 1, 1_000);
    store_records(&fixture, &records, Some(0));
    let error = fixture.run_observer("copy", "--fill-validator 2 --to-height 5", 1);
    assert!(error.contains("has pruned the heights below"), "{error}");
}

#[test]
fn import_replaces_a_block_whose_damage_is_not_yet_known() {
    let mut fixture = Fixture::new();
    write_records(&mut fixture.opened, &fixture.chain.add_blocks(20, 1, 1_000));
    fixture.run(&format!("{EXPORT} --output a"), 0);
    let import = || fixture.run_observer("copy", "--import a --to-height 25", 0);
    // The second start writes a manifest, so the third replays no block.
    import();
    import();
    let path = fixture.root.path().join("copy/data-0000000000.log");
    let mut bytes = fs::read(&path).unwrap();
    let transfer = fixture.chain.get_block(25).body.get(0).unwrap().as_bytes();
    let offset = bytes.windows(transfer.len()).position(|it| it == transfer);
    bytes[offset.unwrap()] ^= 1;
    fs::write(path, bytes).unwrap();
    import();
    fixture.run(
        &format!("{} --output b", EXPORT.replace(" data ", " copy ")),
        0,
    );
}

#[test]
fn stream_takes_a_damaged_block_from_another_archive() {
    let fixture = Fixture::new();
    fixture.run(&format!("{EXPORT} --output intact"), 0);
    let mut bytes = fs::read(fixture.root.path().join("intact")).unwrap();
    let transfer = fixture.chain.get_block(3).body.get(0).unwrap().as_bytes();
    let offset = bytes.windows(transfer.len()).position(|it| it == transfer);
    bytes[offset.unwrap() + transfer.len() - 1] ^= 1;
    fs::write(fixture.root.path().join("damaged"), bytes).unwrap();
    let stream = "archive stream --genesis genesis.json --json";
    assert_eq!(
        fixture.run(&format!("{stream} damaged intact"), 0),
        fixture.run(&format!("{stream} intact"), 0)
    );
    fixture.read_output(&format!("{stream} damaged"), 1);
}

#[test]
fn export_deletes_the_file_of_its_interrupted_run() {
    let fixture = Fixture::new();
    let list_names = || {
        let entries = fixture.root.path().read_dir().unwrap();
        std::collections::BTreeSet::from_iter(entries.map(|it| it.unwrap().file_name()))
    };
    std::fs::write(fixture.root.path().join("a.partial-notes"), "").unwrap();
    let mut expected = list_names();
    // SIGXFSZ ends it at its first write.
    let status = std::process::Command::new("sh")
        .args([
            "-c",
            "ulimit -c 0; ulimit -f 0; exec \"$@\"",
            "sh",
            env!("CARGO_BIN_EXE_morrow"),
        ])
        .args(format!("{EXPORT} --output a").split_whitespace())
        .current_dir(fixture.root.path())
        .output()
        .unwrap()
        .status;
    assert_eq!(
        (status.code(), list_names().len()),
        (None, expected.len() + 1)
    );
    fixture.run(&format!("{EXPORT} --output a"), 0);
    expected.insert("a".into());
    assert_eq!(list_names(), expected);
}

#[test]
fn upload_takes_a_missing_handover_from_another_file() {
    let mut fixture = Fixture::new();
    let handover = fixture.add_handover_block(1);
    fixture.run(&format!("{EXPORT} --output a --allow-missing-handovers"), 0);
    write_records(&mut fixture.opened, &[handover]);
    fixture.run(&format!("{EXPORT} --output b --from-height 6"), 0);
    let store = fixture.root.path().join("store");
    fs::create_dir(&store).unwrap();
    let flags = "--genesis genesis.json --archive-key key --archive-url";
    fixture.run(
        &format!("archive upload a b {flags} file://{}", store.display()),
        0,
    );
    let generation = fixture.chain.network.generation;
    let object = format!("store/{generation}/000000000000/000000000001-000000000006.archive");
    fixture.run(
        &format!("archive verify {object} --genesis genesis.json"),
        0,
    );
}

#[test]
fn observer_stores_no_added_key_link() {
    let mut fixture = Fixture::new();
    let (genesis, _) = Genesis::load(&fixture.root.path().join("genesis.json")).unwrap();
    let (current, dealing) = (
        Configuration::from_genesis(&genesis),
        deal_keys::<Bls>(4, 3, [2; 32]),
    );
    let [block, record] =
        (fixture.chain).add_handover(chain::create_fresh_configuration(&current, dealing.public));
    write_records(&mut fixture.opened, &[block]);
    let DataRecord::Epoch(EpochRecord::Handover(expected)) = &record else {
        unreachable!("the record is a handover");
    };
    write_records(
        &mut fixture.opened,
        &[chain::add_invalid_key_link(expected)],
    );
    fixture.run(&format!("{EXPORT} --output a"), 0);
    fixture.run_observer("copy", "--import a --to-height 6", 0);
    let disk = FileDisk::open_read_only(fixture.root.path().join("copy")).unwrap();
    let reader = morrow_storage::open_reader(disk, &fixture.chain.network).unwrap();
    assert_eq!(
        reader.read_handovers().unwrap(),
        std::slice::from_ref(expected)
    );
}
