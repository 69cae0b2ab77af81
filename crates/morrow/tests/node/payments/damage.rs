//! A damaged state file pays nothing again.

use std::process::Stdio;

use super::{Account, SHORT_LIFETIME, wait_for_time};
use crate::support::{TestNetwork, assert_failure};

#[test]
fn flipped_bit_in_a_tag_pays_nothing_again() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let command = account.format_single("r1", 1);
    let id = network.run_json(&command)[0]["id"]
        .as_str()
        .unwrap()
        .replace('-', "");
    wait_for_time(account.get_slot_end_ms(&network) + 500);
    network.run_json(&account.format_command("reconcile", ""));
    let (intact, tag) = (account.read_state(), hex::decode(&id[12..]).unwrap());
    let mut refusal_count = 0;
    for offset in (0..intact.len()).filter(|offset| intact[*offset..].starts_with(&tag)) {
        let mut damaged = intact.clone();
        damaged[offset + tag.len() - 1] ^= 1;
        account.restore_state(&damaged);
        let output = network.run_client(&command);
        refusal_count +=
            usize::from(String::from_utf8_lossy(&output.stderr).contains("it is damaged"));
    }
    account.assert_paid(&network, [1]);
    assert!(refusal_count > 0);
}

#[test]
fn torn_copy_is_refused_by_concurrent_and_later_commands() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, 1..=2000));
    let earlier = account.read_state();
    let command = account.write_rows(&network, 1..=3000);
    network.run_json(&command);
    let offset = (earlier.len() / 2).next_multiple_of(4096);
    account.restore_state(&[&earlier[..offset], &account.read_state()[offset..]].concat());
    let children = [(); 4].map(|()| {
        let mut command = network.create_client_command(&command);
        command.stderr(Stdio::piped()).spawn().unwrap()
    });
    for child in children {
        assert_failure(
            &child.wait_with_output().unwrap(),
            1,
            "cannot use state file",
        );
    }
    assert_failure(
        &network.run_client(&account.format_single("r1", 1)),
        1,
        "it is damaged",
    );
    std::fs::remove_file(&account.state_path).unwrap();
    let flag = format!("--adopt-state {}", network.get_network().id);
    network.run_json(&account.format_command("reconcile", &flag));
    network.run_json(&command);
    account.assert_paid(&network, 1..=3000);
}
