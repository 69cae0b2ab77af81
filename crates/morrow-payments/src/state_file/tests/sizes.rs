//! What a payment takes on disk.

use morrow_types::{MerkleTree, hash_leaf};

use super::*;
use crate::engine::LogPage;

/// Pays `count` orders in one block, in which every `stride`-th transfer is the account's.
fn pay_block(engine: &mut Engine, count: usize, stride: usize, delay_ms: u64) -> Vec<Receipt> {
    let (height, created) = (
        engine.get_cursor().next_height,
        Timestamp(engine.get_cursor().timestamp_ms),
    );
    let mut receipts = Vec::from_iter((0..count).map(|index| {
        let order = Order {
            origin: Origin::Request { created },
            ..create_order(&format!("{:017}-{index:018}", height.0), 1)
        };
        send_order(engine, &order)
    }));
    let leaves = (0..count * stride).map(|position| match position % stride {
        0 => hash_leaf(receipts[position / stride].transfer.to_ref().as_bytes()),
        _ => hash_leaf(&position.to_le_bytes()),
    });
    let tree = MerkleTree::new(leaves.collect());
    let header = LogHeader {
        timestamp_ms: created.0 + delay_ms,
        first_sequence: height.0 << 20,
        transfer_count: (count * stride) as u32,
        transfers_root: tree.get_root(),
        ..create_header(height)
    };
    for (receipt, position) in receipts.iter_mut().zip((0..).step_by(stride)) {
        (receipt.certified.header, receipt.position) = (header, position as u32);
        receipt.path = tree.get_path(position);
    }
    let page = LogPage {
        first_height: height,
        next_height: height.plus(1),
        receipts: receipts.clone(),
        header: Some(header),
        stores_receipts: true,
    };
    engine.apply_change(Change::Page(page.into())).unwrap();
    receipts
}

fn assert_stored(fixture: &Fixture, receipts: &[Receipt]) {
    fixture.run_transaction(|engine| {
        for receipt in receipts {
            assert_eq!(
                engine.get_receipt(receipt.into()).unwrap().unwrap().receipt,
                *receipt
            );
        }
    });
}

#[test]
fn receipts_are_rebuilt_exactly_in_trees_of_any_shape() {
    let fixture = Fixture::load(5);
    let shapes = [1, 2, 3, 7, 64, 65, 200].map(|count| [1, 2, 3, 37].map(|stride| (count, stride)));
    let receipts = fixture.run_transaction(|engine| {
        Vec::from_iter(
            (shapes.as_flattened().iter())
                .flat_map(|&(count, stride)| pay_block(engine, count, stride, 1)),
        )
    });
    assert_stored(&fixture, &receipts);
}

#[test]
fn payment_with_its_reference_index_and_receipt_takes_under_300_bytes() {
    const PAYMENT_COUNT: usize = 20_000;
    let fixture = Fixture::load(5);
    fixture.run_transaction(|engine| pay_block(engine, PAYMENT_COUNT, 1, 1));
    let payment_bytes = fixture.path.metadata().unwrap().len() as usize / PAYMENT_COUNT;
    assert!(payment_bytes < 300, "{payment_bytes}");
}

#[test]
fn window_bounds_the_file_and_refuses_a_forgotten_payment_also_after_its_removal() {
    const WINDOW_MS: u64 = 600_000;
    let fixture = Fixture::load(5);
    let cursor = fixture.run_transaction(|engine| {
        engine.summary.reference_window_ms = Some(WINDOW_MS);
        engine.get_cursor().clone()
    });
    let lengths = Vec::from_iter((0..40).map(|_| {
        assert_stored(
            &fixture,
            &fixture.run_transaction(|it| pay_block(it, 500, 1, WINDOW_MS)),
        );
        fixture.path.metadata().unwrap().len()
    }));
    assert!(lengths[39] < lengths[9] * 3 / 2, "{lengths:?}");
    let first = Order {
        origin: Origin::Request {
            created: Timestamp(cursor.timestamp_ms),
        },
        ..create_order(&format!("{:017}-{:018}", cursor.next_height.0, 0), 1)
    };
    fixture.run_transaction(|engine| {
        engine.summary.reference_window_ms = None;
        assert!(describe_decision(engine, &first).contains("before the reference window"));
    });
}
