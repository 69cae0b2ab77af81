//! URLs, and connections that carry nothing.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use morrow_api::ClientCredentials;
use morrow_client::{ClientError, Connector};
use tokio::net::TcpListener;
use tokio::time::timeout;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

fn write_credentials(directory: &Path) -> ClientCredentials {
    let identity = rcgen::generate_simple_self_signed([]).unwrap();
    let (certificate, private_key) = (directory.join("client.pem"), directory.join("client.key"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    std::fs::write(&private_key, identity.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(&private_key, Permissions::from_mode(0o600)).unwrap();
    ClientCredentials {
        ca_certificate: certificate.clone(),
        certificate,
        private_key,
        server_name: None,
    }
}

#[test]
fn url_without_credentials_must_be_http_on_loopback() {
    for host in ["127.0.0.1", "127.8.0.1", "[::1]", "LocalHost"] {
        Connector::new(&format!("http://{host}:7001"), None).unwrap();
    }
    for url in [
        "127.0.0.1:7001",
        "https://127.0.0.1:7001",
        "http://192.0.2.1:7001",
        "http://validator.example:7001",
        "ftp://127.0.0.1",
        "",
    ] {
        let result = Connector::new(url, None);
        assert!(
            matches!(result, Err(ClientError::InvalidUrl { .. })),
            "{url}"
        );
    }
}

#[test]
fn authority_file_needs_a_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let mut credentials = write_credentials(directory.path());
    let text = std::fs::read_to_string(&credentials.certificate).unwrap();
    std::fs::write(&credentials.certificate, format!("\u{feff}{text}")).unwrap();
    Connector::new("https://localhost:7001", Some(&credentials)).unwrap();
    credentials.ca_certificate = credentials.private_key.clone();
    let error = Connector::new("https://localhost:7001", Some(&credentials)).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("client.key has no PEM section CERTIFICATE"),
        "{error}"
    );
}

#[test]
fn private_key_that_other_users_can_access_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = write_credentials(directory.path());
    let load_with_mode = |mode| {
        std::fs::set_permissions(&credentials.private_key, Permissions::from_mode(mode)).unwrap();
        Connector::new("https://localhost:7001", Some(&credentials))
    };
    for mode in [0o400, 0o440, 0o640] {
        load_with_mode(mode).unwrap();
    }
    for mode in [0o644, 0o604, 0o660] {
        let message = load_with_mode(mode).unwrap_err().to_string();
        assert!(
            message.contains(&format!("mode {mode:o}; run `chmod 600")),
            "{message}"
        );
    }
}

/// A submit stream reconnects for ever, so a socket that outlives its call exhausts the descriptors.
#[tokio::test]
async fn socket_to_a_silent_server_closes_after_its_call_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = write_credentials(directory.path());
    for (scheme, credentials) in [("http", None), ("https", Some(&credentials))] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let connector = Connector::new(&url, credentials).unwrap();
        let call = tokio::spawn(async move { connector.get_status().await });
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.readable().await.unwrap();
        call.abort();
        let result = timeout(
            TEST_TIMEOUT,
            tokio::io::copy(&mut socket, &mut tokio::io::sink()),
        )
        .await;
        assert!(result.is_ok(), "the {scheme} socket is still open");
    }
}

#[test]
fn port_above_65535_is_refused() {
    for url in ["http://127.0.0.1:99999", "http://[::1]:65536"] {
        let error = Connector::new(url, None).unwrap_err();
        assert!(error.to_string().contains("port"), "{error}");
    }
    assert!(Connector::new("http://[::1]", None).is_ok());
}
