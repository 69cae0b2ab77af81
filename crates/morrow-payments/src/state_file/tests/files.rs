//! What the state file supplies to the rule for files.

use super::*;
use crate::Timestamp;
use crate::engine::HistoryScan;

fn list_history(engine: &mut Engine, time: Timestamp) -> BTreeSet<String> {
    let mut next_page = Some(HistoryScan::Since(time));
    let mut references = BTreeSet::new();
    while let Some(scan) = next_page {
        let page = engine.visit_history_page(scan, |payment| {
            if *payment.times.end() >= time || payment.unfinished_file.is_some() {
                references.extend(payment.reference.map(|it| it.as_str().to_owned()));
            }
        });
        next_page = page.unwrap();
    }
    references
}

#[test]
fn converted_payment_counts_as_paid_at_any_time_of_its_slot() {
    let fixture = Fixture::load(5);
    fixture.run_transaction(|engine| {
        let mut row = fixture.read_orders().remove(3);
        let Decision::Paid(paid) = decision::decide_order(engine, &row).unwrap() else {
            panic!("reference {} was lost", row.reference);
        };
        let (start_ms, end_ms) = fixture
            .network
            .get_id_range(paid.id.get_created_ms())
            .into_inner();
        for (created_ms, expected) in [
            (start_ms, "paid"),
            (start_ms + 1, "is already paid, and an earlier release"),
            (end_ms, "is already paid, and an earlier release"),
            (end_ms + 1, "was already paid by"),
        ] {
            row.origin = Origin::File {
                created: Timestamp(created_ms),
            };
            let decision = describe_decision(engine, &row);
            assert!(decision.starts_with(expected), "{decision}");
        }
        assert!(list_history(engine, Timestamp(end_ms)).contains("2027-01-05"));
    });
}

#[test]
fn history_has_the_rows_of_an_older_file_until_they_are_finished_or_abandoned() {
    let (created, later) = (Timestamp(1), Timestamp(u64::MAX));
    let fixture = Fixture::load(5);
    let first_id = fixture.run_transaction(|engine| {
        let converted = engine.list_unfinished_files();
        assert!(converted.into_iter().all(|it| engine.abandon_file(it)));
        let ids = Vec::from_iter((0..5000).map(|index| {
            let mut row = create_order(&format!("row-{index}"), 1);
            row.origin = Origin::File { created };
            Settlement::from(&send_order(engine, &row)).id
        }));
        // This rewrites each attempt.
        engine.skip_blocks(Height(1000)).unwrap();
        ids[0]
    });
    fixture.run_transaction(|engine| {
        assert_eq!(list_history(engine, later).len(), 5000);
        engine.finish_file_rows(|id| *id == first_id).unwrap();
        assert_eq!(list_history(engine, later).len(), 4999);
        assert!(!engine.abandon_file(later) && engine.abandon_file(created));
        assert!(list_history(engine, later).is_empty());
        assert_eq!(list_history(engine, created).len(), 5005);
    });
}

#[test]
fn converted_attempt_and_the_payments_of_its_slot_are_an_unfinished_file() {
    // One payment of format 5 has no reference.
    for (version, expected_count) in [(1, 6), (2, 6), (3, 6), (4, 0), (5, 5)] {
        Fixture::load(version).run_transaction(|engine| {
            let later = Timestamp(u64::MAX);
            assert_eq!(
                list_history(engine, later).len(),
                expected_count,
                "{version}"
            );
            let files = engine.list_unfinished_files();
            assert_eq!(files.len(), expected_count.min(1));
            assert!(files.into_iter().all(|it| engine.abandon_file(it)));
            assert!(list_history(engine, later).is_empty());
        });
    }
}
