//! Each refresh makes a group key that validators remember, and that retired shares cannot replace.

use morrow_crypto::GroupKey;
use morrow_types::{Configuration, Genesis};

use crate::support::TestNetwork;

impl TestNetwork {
    /// Returns the group key of the member's only share after that of genesis.
    pub(super) fn read_stored_group_key(&self, id: usize) -> GroupKey {
        let text = self.run_script(&format!("cat validator-{id}/epochs/*/configuration.json"));
        let configuration: Configuration = serde_json::from_str(&text).unwrap();
        configuration.threshold.get_group_key()
    }

    fn list_genesis_keys(&self) -> Vec<GroupKey> {
        let (_, verifier) = Genesis::load(&self.get_genesis_path()).unwrap();
        Vec::from_iter(
            verifier
                .get_table()
                .get_rows()
                .iter()
                .map(|row| row.group_key),
        )
    }
}

#[test]
fn refresh_adds_a_key_to_the_genesis_file_and_a_change_of_parameters_does_not() {
    let network = TestNetwork::start(&[]);
    let (network_id, mut expected) = (network.get_network().id, network.list_genesis_keys());
    for index in 0..2 {
        network.read_output("reconfigure rehearse --directory . --timeout 90");
        network.wait_until_only_current_secrets_remain(0);
        let key = network.read_stored_group_key(0);
        assert!(!expected.contains(&key));
        expected.push(key);
        assert_eq!(network.list_genesis_keys(), expected);
        if index == 0 {
            network.change_parameters("parameters");
        }
    }
    assert_eq!(network.get_network().id, network_id);
}

/// Members 0 to 2 return to snapshots of epoch 0, and continue it with their retired shares.
#[test]
fn wiped_validator_takes_no_block_of_a_retired_key_above_its_handover() {
    let mut network = TestNetwork::start(&[]);
    network.terminate_validators(0..4);
    network.run_script("mkdir snapshots; mv validator-[012] snapshots; cp -Rp snapshots/* .");
    network.run_script(
        "for path in validator-[012]; do ln -f snapshots/$path/data/votes.log $path/data; done",
    );
    network.start_validators(0..4);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_only_current_secrets_remain(3);
    let (genesis, _) = Genesis::load(&network.get_genesis_path()).unwrap();
    let first_height = genesis.trust[0].first_height.0 as f64;

    network.terminate_validators(0..4);
    network.run_script("rm -r validator-[012] validator-3/data; mv snapshots/* .");
    network.start_validators(0..3);
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "forged-certificate");
    crate::support::wait_until("the retired key has certified 50 more blocks", || {
        network.get_metric(0, "morrow_durable_height") > first_height + 50.0
    });
    assert!(network.get_metric(3, "morrow_durable_height") < first_height);
}
