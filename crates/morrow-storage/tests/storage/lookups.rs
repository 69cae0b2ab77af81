//! The answers of `find_transfer` and `resolve`.

use morrow_storage::{Lookup, Options, Resolution};
use morrow_types::{Height, MAX_ID_LEAD_MS, Transfer};

use crate::chain::*;

fn change_byte(transfer: &Transfer, index: usize) -> Transfer {
    let mut bytes = transfer.to_bytes().to_vec();
    bytes[index] ^= 1;
    Transfer::decode(bytes.into()).unwrap()
}

#[test]
fn resolve_compares_contents_but_not_signatures() {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(1, 5, 1_000));
    let receipt = chain.get_block(1).get_receipt(3).unwrap();
    let resolve = |index| {
        opened
            .reader
            .resolve(&change_byte(&receipt.transfer, index))
            .unwrap()
    };
    let (sender_index, amount_index, signature_index) = (16, 80, 169);
    assert_eq!(
        resolve(signature_index),
        Resolution::Receipt(receipt.clone())
    );
    assert_eq!(resolve(amount_index), Resolution::Conflict(receipt.clone()));
    assert_eq!(resolve(sender_index), Resolution::Unknown);
}

#[test]
fn transfers_at_both_ends_of_their_range_are_found() {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(60, 2, 1_000));
    let block_ms = chain.now_ms + 1_000;
    let transfers = [
        create_transfer(block_ms + MAX_ID_LEAD_MS, 1 << 40, 0),
        create_transfer(block_ms - LIFETIME_MS, 1 << 41, 0),
    ];
    write_records(
        &mut opened,
        &[chain.add_transfers(0, &transfers), chain.add_block(1_000)],
    );
    write_records(&mut opened, &chain.add_blocks(60, 2, 1_000));
    check_block(&opened.reader, chain.get_block(61)).unwrap();
}

#[test]
fn an_id_expires_with_the_first_block_after_its_range() {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    let absent = create_transfer(START_MS, u64::MAX, 0);
    let reader = opened.reader.clone();
    let find = || find_transfer(&reader, absent.to_ref()).unwrap();
    assert_eq!(find(), Lookup::Pending);
    write_records(&mut opened, &[chain.add_block(LIFETIME_MS)]);
    assert_eq!(find(), Lookup::Pending);
    write_records(&mut opened, &[chain.add_block(1)]);
    assert_eq!(find(), Lookup::Expired);
    for (created_ms, expected) in [(0, Lookup::Expired), ((1 << 48) - 1, Lookup::Pending)] {
        let transfer = create_transfer(created_ms, 0, 0);
        assert_eq!(find_transfer(&reader, transfer.to_ref()).unwrap(), expected);
    }
}

#[test]
fn any_one_missing_block_of_the_range_prevents_expiry() {
    let mut chain = Chain::new(create_network());
    chain.add_blocks(20, 1, 5_000);
    // The range is from 22 s to 72 s: heights 5 to 14, between heights 4 and 15.
    let absent = create_transfer(START_MS + 52_000, u64::MAX, 0);
    for missing_height in 1..20 {
        let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
        let heights = (1..=20).filter(|height| *height != missing_height);
        write_records(
            &mut opened,
            &heights.map(|h| chain.fetch_block(h)).collect::<Vec<_>>(),
        );
        let expected = match missing_height {
            4..=15 => Lookup::Incomplete,
            _ => Lookup::Expired,
        };
        assert_eq!(
            find_transfer(&opened.reader, absent.to_ref()).unwrap(),
            expected
        );
    }
}

#[test]
fn a_long_history_is_read_through_several_index_files() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    for _ in 0..700 {
        write_records(&mut opened, &chain.add_blocks(100, 1, 200));
    }
    let reader = open_disk(&disk, Options::default()).unwrap().reader;
    assert_eq!(reader.get_height(), Height(70_000));
    for height in (1..70_000).step_by(997).chain(65_534..65_538) {
        check_block(&reader, chain.get_block(height)).unwrap();
    }
}
