//! Damage reaches the machine, whichever operation finds it.

#[path = "../../../morrow-storage/tests/storage/chain.rs"]
#[allow(dead_code)]
mod chain;

use crossbeam_channel::Receiver;
use morrow_archive::{StoreError, Uploader};
use morrow_core::{Input, MemberInput};
use morrow_crypto::{Digest, ShareSigner, Signer};
use morrow_storage::DataLog;
use morrow_types::{Evidence, Genesis, Height, Parameters, Subject, View, Vote, encode};
use tokio::sync::watch;

use self::chain::{Chain, create_disk, create_network, damage_bytes, open_disk, write_records};
use super::*;
use crate::driver::InputSender;
use crate::metrics::Metrics;
use crate::peer::Wakeup;
use crate::threads::Supervisor;

/// Stores five blocks, and damages the headers at heights 2 and 3.
fn open_damaged_log() -> (Chain, DataLog, Reader, Receiver<MemberInput>) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &chain.add_blocks(5, 1, 1_000));
    for height in [2, 3] {
        damage_bytes(&disk, &encode(&chain.get_block(height).certified.header));
    }
    let poll = mio::Poll::new().unwrap();
    let wakeup = Wakeup::new(poll.registry(), mio::Token(0)).unwrap();
    let (inputs, receiver) = InputSender::new(Arc::new(wakeup));
    let reader = Reader {
        blocks: opened.reader,
        archive: None,
        inputs,
        metrics: Arc::new(Metrics::new().unwrap()),
        monitor: Default::default(),
        damage_report_count: Arc::default(),
    };
    (chain, opened.data_log, reader, receiver)
}

/// Takes the inputs up to the first sync, and returns the heights that they report as damaged.
fn take_damaged_heights(inputs: &Receiver<MemberInput>) -> Vec<u64> {
    let inputs = inputs.try_iter();
    let before_sync = inputs.take_while(|input| !matches!(input, Input::DataSynced { .. }));
    Vec::from_iter(before_sync.filter_map(|input| match input {
        Input::BlockDamaged(height) => Some(height.0),
        _ => None,
    }))
}

#[test]
fn damaged_successor_is_reported_before_the_sync_of_a_repair() {
    let (chain, data_log, reader, inputs) = open_damaged_log();
    assert!(reader.read(|it| it.read_header(Height(2))).is_none());
    assert_eq!(take_damaged_heights(&inputs), [2]);
    let (stored_height, _) = watch::channel(Height(5));
    let (mut writer, thread) =
        spawn_data_log(&Supervisor::new().0, data_log, reader, stored_height).unwrap();
    writer.push(chain.fetch_block(2));
    writer.flush();
    drop(writer);
    thread.join().unwrap();
    assert_eq!(take_damaged_heights(&inputs), [3]);
}

#[test]
fn damage_is_reported_although_the_read_succeeds() {
    let (_, _, reader, inputs) = open_damaged_log();
    assert!(reader.read(|it| it.scrub_block(Height(3))).is_some());
    assert_eq!(take_damaged_heights(&inputs), [3]);
}

#[test]
fn proof_of_an_earlier_generation_is_recovered_from_a_damaged_log() {
    let (genesis, keys) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    let signer =
        ShareSigner::<Bls>::new(&genesis.threshold, 0, &keys.shares[0], &keys.identities[0]);
    let sign_vote = |subject: Subject| {
        let statement = subject.to_vote_statement(&genesis.to_network());
        let shares = Arc::new(signer.as_ref().unwrap().sign(&statement));
        Vote { subject, shares }
    };
    let [first, second] = [1, 2].map(|byte| {
        sign_vote(Subject::Notarize {
            view: View(9),
            proposal: Digest([byte; 32]),
        })
    });
    let signer = ValidatorIndex(0);
    let evidence = Evidence::ConflictingVotes {
        signer,
        first,
        second,
    };
    let mut table = genesis.to_trust_table().unwrap();
    let row = morrow_types::TrustRow {
        generation: Digest([3; 32]),
        epoch: 1,
        min_timestamp_ms: 1,
        ..table.get_last_row().clone()
    };
    table.add_generation(row).unwrap();
    let genesis = genesis.with_trust_table(&table);
    assert_ne!(genesis.to_network().generation, genesis.to_network().id);

    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    opened.unverified_evidence = vec![evidence.clone()];
    recover_records(&mut opened, &genesis).unwrap();
    assert_eq!(opened.restored.evidence, [evidence]);
}

/// Its directory `root/store` does not exist yet.
fn open_file_archive(genesis: &Genesis, root: &Path) -> OpenArchive {
    let url = format!("file://{}/store", root.display());
    let config = crate::ArchiveConfig {
        key_file: Some(root.join("archive.key")),
        ..crate::ArchiveConfig::new(url.parse().unwrap())
    };
    OpenArchive::open_for_node(&config, genesis, None, root).unwrap()
}

#[test]
fn start_without_free_inodes_uploads_if_it_can_and_needs_no_store() {
    let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    let (network, disk) = (genesis.to_network(), morrow_storage::MemoryDisk::new());
    let options = Options::default();
    let mut opened =
        morrow_storage::open(disk.clone(), &network, chain::VALIDATOR, options).unwrap();
    write_records(&mut opened, &Chain::new(network).add_blocks(5, 1, 1_000));
    disk.set_inode_limit(0);
    let root = tempfile::tempdir().unwrap();
    let archive = open_file_archive(&genesis, root.path());
    let prepare = || (archive.prepare_directory(disk.clone(), &network, options)).unwrap();
    assert_eq!(prepare().verified_end_height, 0);
    std::fs::create_dir(root.path().join("store")).unwrap();
    assert_eq!(prepare().verified_end_height, 5);
}

#[test]
fn first_object_needs_both_a_quorum_and_a_new_block() {
    let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    let network = genesis.to_network();
    for (has_quorum, lead_ms, expected) in [
        (true, -1_000, false),
        (false, 3_600_000, false),
        (true, 3_600_000, true),
    ] {
        let (mut chain, root) = (Chain::new(network), tempfile::tempdir().unwrap());
        let archive = open_file_archive(&genesis, root.path());
        std::fs::create_dir(root.path().join("store")).unwrap();
        let disk = morrow_storage::MemoryDisk::new();
        let mut opened =
            morrow_storage::open(disk, &network, chain::VALIDATOR, Options::default()).unwrap();
        chain.now_ms = crate::clock::read_unix_ms().saturating_add_signed(lead_ms);
        write_records(&mut opened, &[chain.add_block(1)]);
        archive.defer_first_object(Some(opened.reader.clone()), &network, move || has_quorum);
        archive.archive.load_coverage().unwrap();
        let result = Uploader::new(archive.publisher.unwrap(), opened.reader).upload_object(true);
        match expected {
            true => assert!(result.unwrap()),
            false => assert!(matches!(result, Err(StoreError::EmptyStore))),
        }
    }
}
