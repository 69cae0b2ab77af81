//! CSV files as people and spreadsheets write them.

use rustix::process::Signal;

use super::{Account, HEADER, wait_for_time};
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure};

#[test]
fn amount_with_a_comma_is_refused() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let header = "reference,receiver,currency,amount,memo";
    let ends = [
        "1,250,",
        "1,250",
        "12,50,",
        "12,5",
        "1,250.00",
        "12,50 €",
        "1,250 EUR",
        "1,2500,",
        "1,2500",
        "3,141593",
        "1,20271301",
        "12,-",
        "12,--",
        "1,250 Euro",
        "12,50 zł",
        "1,5k",
        "1,250/-",
        "1,250-",
        "1,250 rent",
        "1,٢٥٠",
    ];
    let mut files = ends
        .map(|end| format!("{header}\nINV-1,KEY,EUR,{end}\r\n"))
        .to_vec();
    files.push("receiver,currency,amount,reference,memo\nKEY,EUR,1,250,INV-1\n".to_owned());
    files.push(format!("{header},account\nINV-1,KEY,EUR,1,250,\n"));
    for text in files {
        let output = network.run_client(&account.write_csv(&network, &text));
        assert_failure(&output, 1, "may be one amount with a comma");
    }
    let rows =
        "a,KEY,EUR,1,\"250\"\nb,KEY,EUR,2,20270105\nc,KEY,EUR,3,1/5/2027\nd,KEY,EUR,4,5.1.2027";
    network.run_json(&account.write_csv(&network, &format!("{header}\n{rows}\n")));
    let text = format!("{header}\ne,KEY,EUR,5,250\n").replace(',', ";");
    network.run_json(&account.write_csv(&network, &text));
    let text = "memo;reference;receiver;currency;amount\n;f;KEY;EUR;6\n";
    network.run_json(&account.write_csv(&network, text));
    account.assert_paid(&network, 1..=6);
}

#[test]
fn rewritten_reference_is_not_paid_again() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let cases = [
        (["007", "2027-01-05"], ["7", "1/5/2027"]),
        (["008", "210000000003139471430009017"], ["8", "2.1E+26"]),
        (["Müller-1", "Müller"], ["MÃ¼ller-1", "MÃ¼ller"]),
        (["2027-01-05", ""], ["1/5/2027", ""]),
        (["1.10", ""], ["1.1", ""]),
        (["INV-1", "a"], ["inv-1", "b"]),
        (["café", "a"], ["cafe\u{301}", "b"]),
        (["INV-2", "a"], ["INV-2\u{200b}", "b"]),
    ];
    for (amount, (original, rewritten)) in (1..).zip(cases) {
        let write_row = |[reference, memo]: [&str; 2]| {
            account.write_csv(
                &network,
                &format!("{HEADER}{reference},KEY,{amount},EUR,{memo}\n"),
            )
        };
        network.run_json(&write_row(original));
        assert_failure(&network.run_client(&write_row(rewritten)), 1, original[0]);
    }
    account.assert_paid(&network, 1..=cases.len() as u64);
}

#[test]
fn error_values_comments_and_stray_quotes_are_refused() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let write_rows = |rows: &str| account.write_csv(&network, &format!("{HEADER}{rows}\n"));
    for (rows, expected) in [
        ("#N/A,KEY,1,EUR,", "an error or a missing value"),
        ("\"#REF!\",KEY,1,EUR,", "an error or a missing value"),
        (
            "\n# INV-1,KEY,1,EUR,",
            "line 3: the row starts with a comment marker",
        ),
        ("-- INV-1,KEY,1,EUR,", "starts with a comment marker"),
        ("; INV-1,KEY,1,EUR,", "starts with a comment marker"),
        ("a,KEY,1,EUR,\"Big\" order", "text after its closing quote"),
        (
            "a,KEY,1,EUR,\"Big\" \"order\"",
            "text after its closing quote",
        ),
        (
            "INV-1,KEY,1,EUR,\ninv-1,KEY,2,EUR,",
            "appears more than once",
        ),
    ] {
        assert_failure(&network.run_client(&write_rows(rows)), 1, expected);
    }
    network.run_json(&write_rows(
        "\"#1001\",KEY,1,EUR,\"\"\"Big\"\" order\" \r\nb,KEY,2,EUR,5\" disk",
    ));
    let mut transfers = network.read_ordered_transfers();
    transfers.sort_by_key(|transfer| transfer["amount"].as_u64());
    let memos: Vec<_> = transfers
        .iter()
        .map(|transfer| transfer["memo"].clone())
        .collect();
    assert_eq!(memos, ["\"Big\" order", "5\" disk"].map(hex::encode));
}

#[test]
fn closed_output_neither_stops_a_file_nor_hides_a_refusal() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let run_with_closed_output = |line: String| {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = network.create_client_command(&format!("{line} --json"));
        command.stdout(writer).output().unwrap()
    };
    // The results of a whole paid chunk are printed before any further row is sent.
    network.run_json(&account.write_rows(&network, 1..=4096));
    run_with_closed_output(account.write_rows(&network, 1..=4100));
    account.assert_paid(&network, 1..=4100);
    let output = run_with_closed_output(account.format_single("r1", 2));
    assert_failure(&output, 1, "other contents");
}

#[test]
fn ditto_marks_and_padded_references_are_refused() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    for (rows, expected) in [
        (
            "a,KEY,1,EUR,\"\r\nb,KEY,2,EUR,\"\r\n",
            "line 2: the value in column 5 has a line break",
        ),
        ("a,KEY,1,EUR,\"rent\n\"\n", "has a line break"),
        ("\"a  \",KEY,1,EUR,\n", "white space"),
        ("\u{a0}a,KEY,1,EUR,\n", "white space"),
    ] {
        let command = account.write_csv(&network, &format!("{HEADER}{rows}"));
        assert_failure(&network.run_client(&command), 1, expected);
    }
    let text = "receiver,amount,currency,reference\r\nKEY, 1 ,EUR,a\r\nKEY,2,EUR,\"b\"\r\n";
    network.run_json(&account.write_csv(&network, text));
    account.assert_paid(&network, [1, 2]);
}

#[test]
fn conflict_with_an_attempt_refuses_the_file_without_a_quorum_of_nodes() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    account.write_old_state(&network, morrow_client::get_unix_ms());
    let command = account.write_csv(&network, &format!("{HEADER}r1,KEY,9,EUR,\nr2,KEY,2,EUR,\n"));
    let [first, second] = [0, 1].map(|index| network.get_address(index, 1));
    let flags = format!(" --node http://{first} --node http://{second}");
    assert_failure(
        &network.run_client(&(command + &flags)),
        1,
        "nothing was submitted",
    );
    account.assert_paid(&network, []);
}

/// The check of the first 4,096 rows times out, and the network returns during that of the others.
#[test]
fn outage_during_the_check_of_a_conflicting_file_pays_no_row() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, [1]));
    network.run_json(&account.format_single("r2", 0xffff));
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    let line = account.write_rows(&network, 1..=4100) + " --timeout 15";
    let mut command = network.create_client_command(&line);
    let started_ms = morrow_client::get_unix_ms();
    let submission = std::thread::spawn(move || command.output().unwrap());
    wait_for_time(started_ms + 17_000);
    network.start_validators(0..VALIDATOR_COUNT);
    assert_eq!(submission.join().unwrap().status.code(), Some(1));
    account.assert_paid(&network, [1, 0xffff]);
}

#[test]
fn commented_row_of_the_allowed_receivers_permits_nothing() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let text = format!("name,receiver\n# Closed Bank,{}\n", account.key);
    network.write_file("receivers.csv", text);
    let command = account.format_single("a", 1) + " --allowed-receivers receivers.csv";
    assert_failure(
        &network.run_client(&command),
        1,
        "line 2: the row starts with a comment marker",
    );
    account.assert_paid(&network, []);
}
