//! The quorum as a parameter of genesis and of a change.

use morrow_types::Genesis;
use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure};

#[test]
fn dealer_and_ceremony_make_keys_with_each_safe_quorum_and_no_other() {
    for command in [&["init"][..], &["dkg", "rehearse"]] {
        for quorum in 3..=6 {
            let directory = tempfile::tempdir().unwrap();
            let output = crate::support::create_command(command)
                .args([
                    "--validators",
                    "6",
                    "--quorum",
                    &quorum.to_string(),
                    "--directory",
                ])
                .arg(directory.path())
                .output()
                .unwrap();
            if let 4 | 5 = quorum {
                assert!(output.status.success(), "{output:?}");
                let (genesis, _) = Genesis::load(&directory.path().join("genesis.json")).unwrap();
                assert_eq!(genesis.to_network().quorum, quorum);
            } else {
                assert_failure(&output, 2, "expected 4 to 5 for 6 validators");
            }
        }
    }
}

#[test]
fn smallest_quorum_outlasts_a_refresh_and_the_loss_of_a_third_of_the_members() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --add 2 --quorum 4 --timeout 90");
    network.start_validators(4..6);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    for index in 0..4 {
        network.wait_for_metric(index, "morrow_epoch", 2.0);
        network.wait_for_metric(index, "morrow_quorum", 4.0);
    }
    for index in 4..6 {
        network.stop_validator(index, Signal::KILL);
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let receipt = runtime.block_on(network.submit_with_generated_id());
    assert_eq!(receipt.certified.header.view.get_epoch(), 2);
}
