//! Rows whose references a spreadsheet may have rewritten.

use super::*;

/// Each line has a reference, and then texts that a spreadsheet or an encoding makes of it.
const REWRITINGS: &str = "\
01.2027|Jan 27|sty.27|tammi.27|I.27|46388|2027年1月|January 2027
1.10|01. Okt|1,1|01.paź|1.1|46661
05.03|05. Mrz|5.03|05.03.2027
1234567890123456789|1234567890123460000|1234567890123450000
202701051234|202701000000
2027.10|2027,1|2,027.10
1.23456789012|1.23456789
4711-01|Jan-11
2027-05|maj-27|mai/27|01.05.2027|май.27
2027-01-05 14:30|46392.60417|1/5/27 2:30 PM
2027-01-05|Tuesday, January 5, 2027|20270105|5-sty-27
sty-27|sty.27|styczeń 2027|Jan-27
1234|1 234|1,234.00|$1,234|+1234|1234.0
2027-01|ม.ค.-27
1-5|1-พ.ค.
2027-04|अप्रैल-27
9:30 AM|09:30 a. m.
2027-01-05 09:00:00|5/1/2027 9:00:00 π.μ.
2027-02-05|5 февраля 2027 г.|5 de fevereiro de 2027|٢٠٢٧/٠٢/٠٥
1001|1 001,00 zł|CHF 1'001.00|27-Sep-02
1.5%|1.50%
1/5/2027|5/1/2027|05/01/2027|5/01/2027
01/11/2027|11/1/2027
02.12.27 14:30|12.02.27 14:30
03-04|04-03
31/01/2027|1/31/2027|01/31/2027
21.01.27 14:30|01.21.27 14:30
13-04|04-13
JAN-6651|01/01/51|Jan-51
SEP-428|09/01/28
DEC-6756|6756/12/01
MAR-0061|1961/03/01
4/2/6135|04/02/35|04/02/6135
3931-11-7|3931-11-07
SEP-16329|09/01/29
SEPT 428|09/01/28
Oktober 4711|01.10.11
02/9/85009|02/09/73
71728-4-24|6192-04-24
0091:3:11|91:03:11
148:02:009|148:02:09|148:2:9
2027-01-05 10:00:00.123456|2027-01-05 10:00:00.123
TRUE|WAHR|VRAI|ИСТИНА|DOĞRU|1
false|FALSCH|YANLIŞ|0
CHF 1000|CHF 1'000.00
Mensilità|MensilitÃ
Müller-1|M√ºller-1|MĂĽller-1|MÃƒÂ¼ller-1|M¸ller-1|M?ller-1|Muller-1|M眉ller-1
Łódź-1|Lódz-1
INV-1001|'INV-1001|'INV-1001'|\"INV-1001\"|=\"INV-1001\"|#INV-1001|+INV-1001|=INV-1001
Счет-3|РЎС‡РµС‚-3|Ñ÷åò-3|????-3
发票-1|鍙戠エ-1";

/// The same for values that overflow, are rounded or have unusual padding.
const RARE_REWRITINGS: &str = "\
88591-05-08|23055-05-08
-2027.8148|−2027.815
09.10e-11|9.1E−11
52.11e-10|5.211E−09
-R$ 12,5|-R$ 12,50
-R$ 1,234|-R$ 1,23
MOP$ 1,234|MOP$ 1,23
(R$ 3,2345)|-R$ 3,23
66.2027e-09|6.620E−08
10.3547e-2027|1.0E−2026
78954-09-5|13418-09-05
20271-11-9|20271-11-09
006AM|06:00:00|06:00:00 AM
4/10/1|10/04/01
06/12/0|12/06/00
012-SEP-09|09/09/12
Sept/8/2503|09/08/03
71496:08:0005|5960:08:05
0:2002:12|33:22:12
0:0:1 AM|12:00:01 AM
2012:31.6|32:31.60
25:01.217|25:01.22
11:4:005.19|11:04:05.19|11:04:05.190
-79475:0012:011|-79475:12:11
10:0011.635|10:11.63|10:11.64
JAN 0002 10AM|2002/01/01 10:00:00
00.003e-2|3.00E-02
4 012/23|4 1/2
46 7/6|47 1/6
34721.005%|34721.01%|34721005.00%
$06.2726821|$6.27
59.5e-2|5.95E-01";

/// Each line has the references of payments with one receiver, amount and currency.
const SERIES: &str = "\
INV-9|INV-10|PO-10|INV-1001|1001|998|100000|INV-2027-0001|a
RENT-2027-01|2027-01|RENT-2027-02|2027-02|2027-10
1/5/2027|1/12/2027|10/1/2027
VAT 19% invoice 2027.1|VAT 19% invoice 2027.10
Jan-27|Feb-27|Mar-27
01.01.2027|01.02.2027|01.03.2027|13.01.2027
2027-01-02|2027-02-01
SEP-11|SEP-99|SEP-100|SEP-111|SEP-4712|SEP-4812
01/27/4711|01/27/4712|01/27/4811
1/99|1/100|1/199|1/200
10:13|13:10
2027:59|2027:60|2027:61|2028:00|2028:01
65535-05-08|65536-05-08|65537-05-08|88591-05-08|88591-08-05|100000-05-08|165536-05-08
JAN-2027-0099|JAN-2027-0100|FEB-2027-0001|FEB-2027-0100
1001|PM-1001|AM-1002|INV-1003-PM
5.121%|5.122%|5.25%
4711 1/12|4711 2/12|4711 6/12|4711 12/12|4712 1/12
4711.01|4711.10
2027.001|2027.100
100234|SEPA-1001|SETTLE-1001|MARKET-1002|SEPA-47110
SEPA-11|SEPA-4711
2027-01-05 10:00:00.123|2027-01-05 10:00:00.456|2027-01-05 10:00:00.12|2027-01-05 10:00:00.012
TRUE|FALSCH|2
Miete Januar 2027|Miete Februar 2027|Miete März 2027
2027/99|2027/100|2027/7
39999|40000|46389|46419
1234567890123456781|1234567890123456782
3f2b8c1e-5d47-4a09-b6e3-71c9d0a4f582|12345678-1234-4123-8123-12345678901a
Müller-1|Müller-2|Köhler-1|Иванов 2027-01|Петров 2027-01|家賃一月|家賃二月|Счет №1|Счет №2";

fn create_row(reference: &str, amount: u64) -> Order {
    Order {
        origin: Origin::Spreadsheet,
        ..create_order(reference, amount)
    }
}

/// Runs `check` on an empty record in memory.
fn run_on_empty_state_file<T>(fixture: &Fixture, check: impl FnOnce(&mut Tables) -> T) -> T {
    let connection = rusqlite::Connection::open_in_memory().unwrap();
    file::create_tables(&connection, &Summary::new(fixture.key.public_key())).unwrap();
    let (account, mut index) = (
        Account::new(&fixture.key, &fixture.network),
        index::Index::default(),
    );
    check(&mut Tables::open(&connection, &account, &mut index).unwrap())
}

#[test]
fn rewriting_is_refused_in_both_directions_and_after_a_restore() {
    assert_rewritings_refused(REWRITINGS);
}

#[test]
fn rare_rewritings_of_libreoffice_are_refused() {
    assert_rewritings_refused(RARE_REWRITINGS);
}

fn assert_rewritings_refused(lines: &str) {
    let (fixture, mut paid_twice) = (Fixture::load(4), Vec::new());
    for (original, texts) in lines.lines().map(|line| line.split_once('|').unwrap()) {
        for pair in texts
            .split('|')
            .flat_map(|text| [[original, text], [text, original]])
        {
            let [paid, new] = pair.map(|text| create_row(text, 1));
            let (receipt, decision) = run_on_empty_state_file(&fixture, |tables| {
                (pay_order(tables, &paid), describe_decision(tables, &new))
            });
            let restored_decision = run_on_empty_state_file(&fixture, |tables| {
                tables.settle_transfer(&receipt, false).unwrap();
                describe_decision(tables, &new)
            });
            let is_refused = [decision, restored_decision].map(|it| it.contains("--allow-repeat"));
            paid_twice.extend((is_refused != [true; 2]).then_some((pair, is_refused)));
        }
    }
    assert_eq!(paid_twice, []);
}

#[test]
fn ordinary_references_are_paid_in_one_file_or_in_several() {
    let fixture = Fixture::load(4);
    for line in SERIES.lines() {
        let rows = Vec::from_iter(line.split('|').map(|text| create_row(text, 1)));
        let pair = crate::find_similar_pair(&Vec::from_iter(&rows));
        assert!(pair.is_none(), "{pair:?}");
        run_on_empty_state_file(&fixture, |tables| {
            for row in &rows {
                assert_eq!(describe_decision(tables, row), "new", "{}", row.reference);
                pay_order(tables, row);
            }
        });
    }
}

#[test]
fn series_continues_after_one_confirmed_change_of_notation() {
    Fixture::load(4).run_transaction(|tables| {
        pay_order(tables, &create_row("2027-01", 1));
        assert_eq!(describe_decision(tables, &create_row("02/2027", 2)), "new");
        let mut row = create_row("02/2027", 1);
        assert!(describe_decision(tables, &row).contains("another notation"));
        row.is_repeat_allowed = true;
        assert_eq!(describe_decision(tables, &row), "new");
        pay_order(tables, &row);
        assert_eq!(describe_decision(tables, &create_row("03/2027", 1)), "new");
        assert!(describe_decision(tables, &create_row("01/2027", 1)).contains("2027-01"));
    });
}

#[test]
fn format_4_keeps_its_payments_receipts_and_cursor_and_gains_their_keys() {
    let fixture = Fixture::load(4);
    let holder = fs::File::create(fixture.path.with_added_extension("lock")).unwrap();
    holder.lock_shared().unwrap();
    fixture.assert_refused("an older release");
    drop(holder);
    drop(StateFile::open(&fixture.path, &fixture.key, &fixture.network, false).unwrap());
    let results = fs::read_to_string(fixture.directory.path().join("results.jsonl")).unwrap();
    let rewritings = ["inv-1001", "01. Okt", "M√ºller-1", "Jan-11", "$1,001"];
    fixture.run_transaction(|tables| {
        assert_eq!(tables.get_paid_count().unwrap(), 5);
        for ((mut order, line), rewritten) in fixture
            .read_orders()
            .into_iter()
            .zip(results.lines())
            .zip(rewritings)
        {
            let Decision::Paid(paid) = decision::decide_order(tables, &order).unwrap() else {
                panic!("reference {} was lost", order.reference);
            };
            assert_eq!(line.parse::<Value>().unwrap()["id"], paid.id.to_string());
            assert_eq!(
                tables.get_receipt(paid).unwrap().is_some(),
                paid.sequence == 1
            );
            assert!(tables.get_cursor().next_height > paid.height);
            (order.reference, order.origin) = (rewritten.parse().unwrap(), Origin::Spreadsheet);
            assert!(
                describe_decision(tables, &order).contains("--allow-repeat"),
                "{rewritten}"
            );
        }
    });
}

#[test]
fn dates_with_swapped_fields_are_paid_in_one_file() {
    let rows = ["1/5/2027", "5/1/2027"].map(|text| create_row(text, 1));
    assert!(crate::find_similar_pair(&Vec::from_iter(&rows)).is_none());
    run_on_empty_state_file(&Fixture::load(4), |tables| {
        assert_eq!(
            rows.each_ref().map(|row| describe_decision(tables, row)),
            ["new"; 2]
        );
        rows.iter().for_each(|row| drop(pay_order(tables, row)));
    });
}

#[test]
fn one_date_in_both_orders_is_refused_in_one_file() {
    let rows = ["31/01/2027", "1/31/2027"].map(|text| create_row(text, 1));
    assert!(crate::find_similar_pair(&Vec::from_iter(&rows)).is_some());
}

#[test]
fn entry_without_a_fingerprint_does_not_establish_a_notation() {
    for has_fingerprint in [true, false] {
        run_on_empty_state_file(&Fixture::load(4), |tables| {
            let pay_row = |tables: &mut Tables, text, amount, has_fingerprint: bool| {
                pay_order(tables, &create_row(text, amount));
                let entry = tables.get_entry(&tables.account.tag_key.derive_tag(text));
                let edit =
                    |it: &mut Entry| it.fingerprint = it.fingerprint.filter(|_| has_fingerprint);
                tables.replace_entry(entry.unwrap().unwrap(), edit).unwrap();
            };
            pay_row(tables, "lut.26", 2, false);
            let row = create_row("lut.27", 1);
            pay_row(tables, "02.2027", 1, has_fingerprint);
            assert!(describe_decision(tables, &row).contains("another notation"));
            let unrelated = describe_decision(tables, &create_row("lut.28", 2));
            assert_eq!(unrelated == "new", has_fingerprint);
        });
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_rewriting_that_looks_like_a_new_reference_is_refused() {
    // The cell format `"INV-"0`, and one cell read with two orders of day and month.
    let decisions = [["1001", "INV-1001"], ["2027-01-02", "2027-02-01"]].map(|[paid, new]| {
        run_on_empty_state_file(&Fixture::load(4), |tables| {
            pay_order(tables, &create_row(paid, 1));
            describe_decision(tables, &create_row(new, 1))
        })
    });
    assert_ne!(decisions, ["new"; 2], "known issue");
}

#[test]
fn reference_without_its_accents_is_refused_after_a_restore() {
    for [paid, new] in [
        ["Müller-1001", "Muller-1001"],
        ["Mu\u{308}ller-1001", "MULLER-1001"],
        ["Łódź-1001", "Lodz-1001"],
        ["Jiří Dvořák 1001", "Jiri Dvorak 1001"],
        [
            "Facture Société Générale 1001",
            "Facture Societe Generale 1001",
        ],
        [
            "Rückzahlung Müller und Söhne 1001",
            "Ruckzahlung Muller und Sohne 1001",
        ],
        ["Yılmaz-1001", "Yilmaz-1001"],
        ["İzmir-1001", "Izmir-1001"],
    ] {
        let [same, next] = describe_after_restore(paid, 0, [new, &new.replace("1001", "1002")]);
        assert!(same.contains("--allow-repeat"), "{new} is {same}");
        assert_eq!(next, "new");
    }
}

#[test]
fn original_is_found_after_more_than_one_page_of_equal_payments() {
    let [decision] = describe_after_restore("Müller-1001", 4200, ["Muller-1001"]);
    assert!(decision.contains("müller-1001"), "{decision}");
}

/// Returns the decisions of a record that knows `paid` and `other_count` equal payments only from the log.
fn describe_after_restore<const N: usize>(
    paid: &str,
    other_count: usize,
    references: [&str; N],
) -> [String; N] {
    let fixture = Fixture::load(4);
    let texts = (0..other_count)
        .map(|it| format!("OTHER-{it:04}"))
        .chain([paid.to_owned()]);
    let receipts = run_on_empty_state_file(&fixture, |tables| {
        Vec::from_iter(texts.map(|it| pay_order(tables, &create_row(&it, 1))))
    });
    run_on_empty_state_file(&fixture, |tables| {
        for receipt in &receipts {
            tables.settle_transfer(receipt, false).unwrap();
        }
        references.map(|it| describe_decision(tables, &create_row(it, 1)))
    })
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_reference_without_many_accents_is_refused_after_a_restore() {
    let decision = describe_after_restore(
        "Příliš žluťoučký kůň 1001",
        0,
        ["Prilis zlutoucky kun 1001"],
    );
    assert_ne!(
        decision,
        ["new"],
        "known issue: the log has only a hash of the reference"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_interrupted_file_with_swapped_dates_resumes() {
    let rows = ["01/02/2027", "02/01/2027"].map(|text| create_row(text, 1));
    run_on_empty_state_file(&Fixture::load(4), |tables| {
        let decisions = rows.each_ref().map(|row| describe_decision(tables, row));
        assert_eq!(decisions, ["new"; 2]);
        pay_order(tables, &rows[0]);
        let decisions = rows.each_ref().map(|row| describe_decision(tables, row));
        assert_eq!(decisions, ["paid", "new"], "known issue");
    });
}
