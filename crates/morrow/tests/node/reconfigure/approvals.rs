//! A member deals only for the change that its operator approved, and only a quorum skips a member.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Instant;

use rustix::process::Signal;

use crate::disk_shim::compile_shim;
use crate::support::{TestNetwork, assert_failure};

#[test]
fn member_deals_only_for_the_approved_change_of_the_current_epoch() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json");
    network
        .read_output("reconfigure propose --directory . --channel old 0.json 1.json 2.json 3.json");
    network.approve_change(0..3, "old");
    let (step, digest) = ("step --channel old", network.read_digest("old"));

    assert!(network.run_members(3..4, step).contains("deals only after"));
    assert_eq!(network.count_dealings("old"), 0);
    network.assert_member_failure(
        3,
        &format!("{step} --digest {}", "0".repeat(64)),
        "holds another",
    );
    network.run_members(3..4, &format!("{step} --digest {digest}"));
    assert_eq!(network.count_dealings("old"), 1);

    network.approve_refresh("new");
    network.assert_member_failure(0, step, "most recently approved");
    network.change_parameters("cancellation");
    for id in 0..3 {
        network.assert_member_failure(id, &format!("{step} --digest {digest}"), "is superseded");
    }
    assert_eq!(network.count_dealings("old"), 1);
}

#[test]
fn member_without_a_recent_block_does_not_deal() {
    let mut network = TestNetwork::start(&[]);
    network.approve_refresh("change");
    network.stop_validator(3, Signal::KILL);
    let shim_directory = compile_shim("clock_shim.c");
    let shim = shim_directory.path().join("shim.so");
    let output_after_one_minute = network.run_script(&format!(
        "ln -s 60 clock; CLOCK_LINK=clock LD_PRELOAD={} morrow reconfigure step --channel change --config validator-3/config.toml",
        shim.display()
    ));
    assert!(output_after_one_minute.contains("has stored no new block"));
    network.run_script("rm -r validator-3/data/*");
    assert!(
        network
            .run_members(3..4, "step --channel change")
            .contains("has stored no new block")
    );
    assert_eq!(network.count_dealings("change"), 0);
    network.run_members(3..4, "step --channel change --assume-current-epoch");
    assert_eq!(network.count_dealings("change"), 1);
}

#[test]
fn member_does_not_deal_just_after_a_cancellation_that_its_validator_missed() {
    let mut network = TestNetwork::start(&[]);
    network.approve_refresh("cancelled");
    network.read_output("reconfigure propose --directory . --channel other --lane-weight 0=2");
    network.approve_change(0..3, "other");
    for command in ["ready", "skip --members 3"] {
        network.run_members(0..3, &format!("{command} --channel other"));
    }
    network.stop_validator(3, Signal::KILL);
    network.read_output("reconfigure submit --directory . --channel other --skip 3 --wait 90");
    let output = network.run_members(3..4, "step --channel cancelled");
    assert_eq!(network.count_dealings("cancelled"), 0);
    assert!(output.contains("has stored no new block"), "{output}");
}

#[test]
fn ready_member_whose_validator_is_stopped_is_skipped_only_by_a_quorum() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_validator(3, Signal::KILL);
    let submit = "reconfigure submit --directory . --channel changes/1-1";
    assert_failure(
        &network.run_client(&format!("{submit} --wait 1")),
        1,
        "validator-3 (member 3)",
    );

    let (skip, submit) = (
        "skip --channel changes/1-1 --members",
        format!("{submit} --skip 3 --wait 90"),
    );
    network.assert_member_failure(0, &format!("{skip} 2,3"), "above the limit of f = 1");
    network.assert_member_failure(0, &format!("{skip} 9"), "member 9 is not in epoch 1");
    let output = network.run_members(0..2, &format!("{skip} 3"));
    assert!(
        output.contains("Skipping validator-3 (member 3) counts toward f"),
        "{output}"
    );
    network.run_members(2..3, &format!("{skip} 0"));
    assert_failure(&network.run_client(&submit), 1, "2 of 4 skip signatures");
    network.run_members(2..3, &format!("{skip} 3"));
    network.read_output(&submit);
}

/// Under a slow clock, old blocks that a hostile peer delivers late look like these new ones.
#[test]
fn member_does_not_deal_on_new_blocks_without_new_answers_of_a_quorum() {
    let mut network = TestNetwork::start(&[]);
    network.approve_refresh("change");
    let (_, text) = network.get_http(3, "/status.json").unwrap();
    let mut report: serde_json::Value = serde_json::from_str(&text).unwrap();
    let reported_at = Instant::now();
    network.stop_validator(3, Signal::KILL);
    network.edit_config(3, |config| {
        config.data_directory = network.get_path(0, "data")
    });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    network.edit_config(3, |config| {
        config.http.listen = listener.local_addr().unwrap()
    });
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let mut lines = BufReader::new(&socket).lines().map_while(Result::ok);
            assert!(lines.any(|line| line.is_empty()));
            report["status_age_ms"] = (reported_at.elapsed().as_millis() as u64).into();
            socket
                .write_all(format!("HTTP/1.1 200 OK\r\n\r\n{report}").as_bytes())
                .unwrap();
        }
    });
    let output =
        network.run_client("reconfigure step --channel change --config validator-3/config.toml");
    assert!(
        output.status.success() && output.stderr.is_empty(),
        "{output:?}"
    );
    assert_eq!(network.count_dealings("change"), 0);
}
