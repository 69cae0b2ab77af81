//! The share of blocks that a hostile validator proposes after an honest one was cut off.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const ATTACKER: usize = 3;

/// Returns the complete records of validator 0's timeline that have `step`.
fn read_steps(network: &TestNetwork, step: &str) -> Vec<Value> {
    let text = fs::read_to_string(network.get_path(0, "timeline.jsonl")).unwrap();
    let records = text
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok());
    records.filter(|record| record["step"] == step).collect()
}

/// Returns the proposer of each block that validator 0 has sequenced from a proposal it received.
fn list_block_proposers(network: &TestNetwork) -> Vec<usize> {
    let get_number = |record: &Value, field| record[field].as_u64().unwrap() as usize;
    let blocks = read_steps(network, "sequenced");
    let proposals = read_steps(network, "proposed");
    let proposers = BTreeMap::from_iter(
        proposals
            .iter()
            .map(|record| (get_number(record, "view"), get_number(record, "proposer"))),
    );
    blocks
        .iter()
        .filter_map(|record| proposers.get(&get_number(record, "view")).copied())
        .collect()
}

fn read_skip_list(network: &TestNetwork, index: usize) -> Vec<Value> {
    let output = network.read_output(&format!(
        "status --json --node http://{}",
        network.get_address(index, 1)
    ));
    let status: Value = serde_json::from_str(&output).unwrap();
    status["skipped_proposers"].as_array().unwrap().clone()
}

#[test]
fn hostile_validator_leads_under_half_of_the_blocks_after_honest_ones_were_cut_off() {
    let mut network = TestNetwork::initialize(&[]);
    let timeline_path = network.get_path(0, "timeline.jsonl");
    network.edit_config(0, |config| config.timeline_file = Some(timeline_path));
    let mut command = create_command(&[
        "attack",
        "--behavior",
        "exclude-leaders",
        "--colluders",
        "3",
        "--config",
    ]);
    command.arg(network.get_path(ATTACKER, "config.toml"));
    network.spawn(ATTACKER, command);
    network.start_validators(0..ATTACKER);

    // While one honest validator is stopped, the turns of both others fail.
    for (stopped, other) in [(1, 2), (2, 1)] {
        let earlier_count = read_steps(&network, "listed").len();
        network.signal_validator(stopped, Signal::STOP);
        wait_until("a running honest validator is listed", || {
            let is_other = |record: &Value| record["proposer"] == other;
            read_steps(&network, "listed")[earlier_count..]
                .iter()
                .any(is_other)
        });
        network.signal_validator(stopped, Signal::CONT);
        network.wait_until_ready(stopped);
    }
    wait_until("all honest validators list the same proposer", || {
        let lists = [0, 1, 2].map(|index| read_skip_list(&network, index));
        assert!(lists.iter().all(|list| list.len() <= 1), "{lists:?}");
        lists
            .iter()
            .all(|list| list.len() == 1 && *list == lists[0])
    });

    // With an expected share of a third, 200 blocks reach a half with probability 1e-6.
    let first_index = list_block_proposers(&network).len();
    for block_count in (20..=200).step_by(20) {
        wait_until("20 more blocks are sequenced", || {
            std::thread::sleep(std::time::Duration::from_millis(500));
            list_block_proposers(&network).len() >= first_index + block_count
        });
    }
    let proposers = list_block_proposers(&network).split_off(first_index);
    let hostile_count = proposers
        .iter()
        .filter(|proposer| **proposer == ATTACKER)
        .count();
    println!(
        "hostile_count={hostile_count} block_count={}",
        proposers.len()
    );
    assert!(2 * hostile_count < proposers.len());
}
