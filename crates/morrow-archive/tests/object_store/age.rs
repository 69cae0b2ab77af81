//! The number of requests in a long history.

use std::sync::Arc;
use std::time::Instant;

use morrow_archive::{ArchiveOptions, MemoryStore, Uploader};
use morrow_storage::{ArchiveLink, Lookup, MemoryDisk, Options};

use crate::chain::{Chain, VALIDATOR, write_records};
use crate::support::*;

/// Returns the most requests of a start, a receipt and a listing. A directory has one object of two
/// blocks. The block rate changes by up to five times, and 1 in 1,000 blocks follows a day's outage.
fn count_requests(directory_count: u64) -> [u64; 3] {
    let layout = ArchiveOptions {
        directory_heights: 2,
        ..ArchiveOptions::default()
    };
    let (mut chain, mut random) = (
        Chain::new(create_genesis().to_network()),
        fastrand::Rng::with_seed(directory_count),
    );
    let options = Options {
        archive: Some(ArchiveLink::default()),
        ..Options::default()
    };
    let mut storage =
        morrow_storage::open(MemoryDisk::new(), &chain.network, VALIDATOR, options).unwrap();
    let records = Vec::from_iter((0..2 * directory_count).map(|index| {
        chain.add_batch(0, 1, 0);
        let outage_ms = u64::from(random.u16(..1_000) == 0) * 86_400_000;
        chain.add_block(outage_ms + 2_048_000 / (1 + 7 * index / directory_count % 5))
    }));
    write_records(&mut storage, &records);
    let store = Arc::<MemoryStore>::default();
    let (archive, publisher) = open_archive(&store, 1, layout);
    let mut uploader = Uploader::new(publisher.clone(), storage.reader);
    archive.load_coverage().unwrap();
    while publisher.update_summary().unwrap() || uploader.upload_object(true).unwrap() {}

    let (mut max_counts, mut max_times) = ([0; 3], [Default::default(); 3]);
    for _ in 0..200 {
        let (archive, _) = open_archive(&store, 1, layout);
        let transfer = random
            .choice(&chain.blocks)
            .unwrap()
            .body
            .iter()
            .next()
            .unwrap();
        let (sender, id) = (transfer.get_sender(), transfer.get_id());
        let operations: [&dyn Fn(); 3] = [
            &|| archive.load_coverage().unwrap(),
            &|| {
                assert!(matches!(
                    archive.find_transfer(&sender, &id, |_| Lookup::Pending),
                    Ok(Lookup::Found(_))
                ))
            },
            &|| assert_eq!(list_receipts(&archive, sender).0.len(), 1),
        ];
        for (index, operation) in operations.iter().enumerate() {
            let (count, started_at) = (store.get_request_count(), Instant::now());
            operation();
            max_counts[index] = max_counts[index].max(store.get_request_count() - count);
            max_times[index] = started_at.elapsed().max(max_times[index]);
        }
    }
    println!("{directory_count} directories: at most {max_counts:?} requests and {max_times:?}");
    max_counts
}

#[test]
fn requests_grow_only_with_the_logarithm_of_the_age() {
    let [start, receipt, listing] = count_requests(2_500);
    assert!(
        start == 1 && receipt <= 20 && listing <= 250,
        "{start}, {receipt}, {listing}"
    );
}

#[test]
#[ignore = "a measurement for journal/archive-store.md"]
fn ten_years_need_few_requests() {
    let [start, receipt, listing] = count_requests(77_000);
    assert!(
        start == 1 && receipt <= 25 && listing <= 350,
        "{start}, {receipt}, {listing}"
    );
}
