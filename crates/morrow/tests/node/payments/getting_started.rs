//! Runs the commands of docs/getting-started.md.

use crate::commands::Devnet;
use crate::support::TestNetwork;

/// The page's network gets other ports, and the test's binary stands in for `cargo install`.
#[test]
fn guide_works_as_written() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/getting-started.md");
    let page = std::fs::read_to_string(path).unwrap();
    let mut blocks = page
        .split("```")
        .filter_map(|block| block.strip_prefix("sh\n"));
    let (install, start) = blocks.next().unwrap().split_once("\nmorrow ").unwrap();
    assert_eq!(install, "cargo install --locked --path crates/morrow");
    let network = TestNetwork::reserve();
    let start = format!("{start} --base-port {}", network.base_port);
    let _devnet = Devnet::spawn(network.create_client_command(&start));

    let script = blocks
        .collect::<String>()
        .replace("127.0.0.1:7001", &network.get_address(0, 1));
    assert!(!script.contains("127.0.0.1:70"), "{script}");
    let text = network.run_script(&script);
    for expected in [
        "durable height",
        "status    acknowledged",
        "status    verified",
        "2 of 2 transfers are acknowledged, 0 of them",
        "2 of 2 transfers are acknowledged, 2 of them",
        "\"height\":5",
    ] {
        assert!(text.contains(expected), "{expected}: {text}");
    }
}
