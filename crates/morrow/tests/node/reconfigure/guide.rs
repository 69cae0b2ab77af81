//! Runs the commands of docs/operate/reconfiguration.md.

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure};

#[test]
fn guide_works_as_written() {
    let page = include_str!("../../../../../docs/operate/reconfiguration.md");
    let mut network = TestNetwork::start(&[]);
    let script: String = page
        .split("```")
        .filter_map(|block| block.strip_prefix("sh\n"))
        .collect();
    let script = script.replace("127.0.0.1:7012", &network.get_address(4, 0));
    assert!(!script.contains("127.0.0.1:70"), "{script}");
    let text = network.run_script(&format!("trap 'kill $(jobs -p)' EXIT\n{script}"));
    for expected in [
        "- Removes validator-0 (member 0).",
        "- Adds new-bank (member 4)",
        "Missing: validator-0 (member 0)",
        "Epoch 1 has a durable block.",
        "- Changes the lane weight of new-bank (member 4) from 1 to 3.",
        "Epoch 2 has a durable block.",
        "new-bank (member 4) is not ready",
        "with label share-1-",
    ] {
        assert!(text.contains(expected), "{expected}: {text}");
    }

    assert_eq!(
        network.run_script("grep -L '^morrow-sealed-1 ' validator-1/epochs/*/*.key || true"),
        ""
    );
    network.stop_validator(1, Signal::TERM);
    network.start_validators(1..2);
    network.stop_validator(1, Signal::TERM);
    network.run_script("rm wrapping-keys/share-1-*");
    assert_failure(
        &network.create_validator_command(1).output().unwrap(),
        75,
        "cannot unseal",
    );
}
