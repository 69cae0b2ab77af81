//! Reading `nodes.json`.

use morrow_api::{NodeList, NodeListError};

fn read_nodes(directory: &tempfile::TempDir, nodes: &str) -> Result<NodeList, NodeListError> {
    let path = directory.path().join("nodes.json");
    std::fs::write(
        &path,
        format!("\u{feff}{{\"format_version\": 1,\r\n\"nodes\": [{nodes}]}}"),
    )
    .unwrap();
    NodeList::read_file(&path)
}

#[test]
fn credential_paths_start_at_the_directory_of_the_list() {
    let directory = tempfile::tempdir().unwrap();
    let node = r#"{"index": 2, "url": "https://127.0.0.1:1", "tls":
        {"ca_certificate": "ca.pem", "certificate": "/client.pem", "private_key": "client/key.pem"}}"#;
    let tls = read_nodes(&directory, node)
        .unwrap()
        .nodes
        .remove(0)
        .tls
        .unwrap();
    assert_eq!(tls.ca_certificate, directory.path().join("ca.pem"));
    assert_eq!(tls.certificate.to_str(), Some("/client.pem"));
    assert_eq!(tls.private_key, directory.path().join("client/key.pem"));
}

#[test]
fn ambiguous_list_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    for (nodes, expected) in [
        ("", "empty"),
        (
            r#"{"index": 0, "url": "a"}, {"index": 0, "url": "b"}"#,
            "validator 0 more than once",
        ),
        (
            r#"{"index": 0, "url": "a"}, {"index": 1, "url": "a"}"#,
            "URL \"a\" more than once",
        ),
        (
            r#"{"index": 0, "url": "a", "tsl": {}}"#,
            "unknown field `tsl`",
        ),
    ] {
        let message = read_nodes(&directory, nodes).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
