//! API certificates that expire, are renewed or cannot be used.

use std::time::{Duration, SystemTime};

use morrow_api::proto;
use morrow_client::Connector;
use morrow_service::certificates::{CertificateFile, CertificateReport};
use morrow_service::tls::TlsServer;
use rustix::process::Signal;
use tonic::Streaming;

use super::run_check;
use super::tls_network::{TlsNetwork, YEAR};
use crate::support::*;

const RELOAD_FAILED: &str = "morrow_config_reload_failed";
const CLIENT_FILE: &str = "clients/development.pem";

pub async fn open_block_stream(connector: &Connector) -> Streaming<proto::BlockChunk> {
    let request = proto::StreamBlocksRequest {
        from_height: 1,
        to_height: None,
        is_header_only: false,
    };
    let response = connector.open_channel().stream_blocks(request).await;
    response.unwrap().into_inner()
}

pub async fn wait_until_closed(mut stream: Streaming<proto::BlockChunk>) {
    let read_to_end = async { while let Ok(Some(_)) = stream.message().await {} };
    let result = tokio::time::timeout(TIMEOUT, read_to_end).await;
    result.expect("the validator closes the connection");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_server_certificate_is_reported_until_it_is_renewed() {
    let mut tls = TlsNetwork::initialize();
    let (certificate, client) = tls.create_client(YEAR);
    tls.write_file(CLIENT_FILE, &certificate);
    tls.write_server_certificate(SystemTime::UNIX_EPOCH + 50 * YEAR);
    tls.network
        .spawn(0, tls.network.create_validator_command(0));
    // The others become ready only if validator 0 still votes.
    tls.network.start_validators(1..3);
    let network = &tls.network;
    wait_until("/readyz names the certificate", || {
        let response = network.get_http(0, "/readyz");
        response.is_some_and(|(code, reason)| code == 503 && reason.contains("certificate"))
    });
    network.wait_for_log(0, "api.pem expired at 2019-12-20");
    let path = network.get_path(0, "api.pem");
    let series =
        format!("morrow_certificate_expiry_timestamp_seconds{{path={path:?},role=\"server\"}}");
    network.wait_for_metric(0, &series, (50 * YEAR).as_secs_f64());
    assert_failure(&run_check(network), 1, "api.pem expired at");

    tls.write_server_certificate(SystemTime::now() + YEAR);
    assert!(run_check(network).status.success());
    tls.reload_config();
    network.wait_until_ready(0);
    client.get_status().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connection_is_closed_when_its_client_certificate_expires() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(1..VALIDATOR_COUNT);
    let (certificate, client) = tls.create_client(Duration::from_secs(15));
    tls.write_file(CLIENT_FILE, &certificate);
    tls.network
        .spawn(0, tls.network.create_validator_command(0));
    tls.network
        .wait_for_metric(0, "morrow_client_connections", 0.0);
    wait_until_closed(open_block_stream(&client).await).await;
    tls.network.wait_for_log(0, "development.pem expires at");
    tls.network.wait_for_log(0, "development.pem expired at");
    assert!(client.get_status().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_file_admits_each_certificate_but_not_their_issuer() {
    let mut tls = TlsNetwork::initialize();
    let [(old_certificate, old_client), (new_certificate, new_client)] =
        [(); 2].map(|()| tls.create_client(YEAR));
    let issuer = tls.authority.pem();
    tls.write_file(
        CLIENT_FILE,
        &format!("{old_certificate}{issuer}{new_certificate}"),
    );
    tls.network.start_validators(0..3);
    old_client.get_status().await.unwrap();
    new_client.get_status().await.unwrap();
    let issuer_client = tls.create_connector(&issuer, &tls.authority.key().serialize_pem());
    assert!(issuer_client.get_status().await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appended_certificate_is_admitted_unless_it_is_commented_out() {
    let mut tls = TlsNetwork::initialize();
    let prefixes = ["", "", "\u{feff}", "\r\n\u{feff}", "\n ", "\n# "];
    let clients = prefixes.map(|prefix| (prefix, tls.create_client(YEAR)));
    let sections = (clients.iter()).map(|(prefix, (text, _))| format!("{prefix}{}", text.trim()));
    tls.write_file(CLIENT_FILE, &String::from_iter(sections));
    tls.network.start_validators(0..3);
    for (prefix, (_, client)) in clients {
        let is_admitted = client.get_status().await.is_ok();
        assert_eq!(is_admitted, !prefix.contains('#'), "prefix={prefix:?}");
    }
}

#[test]
fn version_1_certificate_is_refused_at_the_start() {
    for name in [CLIENT_FILE, "api.pem"] {
        let mut tls = TlsNetwork::initialize();
        tls.write_file(name, include_str!("version_1.pem"));
        tls.network
            .spawn(0, tls.network.create_validator_command(0));
        assert_eq!(tls.network.wait_for_exit(0).code(), Some(1));
        let expected = format!("{name} has an X.509 version 1 certificate");
        assert!(tls.network.read_log(0).contains(&expected));
        assert_failure(&run_check(&tls.network), 1, &expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reload_adds_and_removes_clients_and_a_failed_one_changes_nothing() {
    let mut tls = TlsNetwork::initialize();
    let [removed, kept, added] = ["removed.pem", "kept.pem", "added.pem"].map(|name| {
        let (certificate, client) = tls.create_client(YEAR);
        tls.write_file(name, &certificate);
        client
    });
    let list_clients = |network: &TestNetwork, names: &[&str]| {
        let paths = names.iter().map(Into::into).collect();
        network.edit_config(0, |config| config.api.tls.as_mut().unwrap().clients = paths);
    };
    list_clients(&tls.network, &["removed.pem", "kept.pem"]);
    tls.network.start_validators(0..3);
    let network = &tls.network;
    let removed_stream = open_block_stream(&removed).await;
    let mut kept_stream = open_block_stream(&kept).await;

    list_clients(network, &["added.pem", "missing.pem"]);
    network.signal_validator(0, Signal::HUP);
    network.wait_for_metric(0, RELOAD_FAILED, 1.0);
    network.wait_for_log(0, "missing.pem");
    removed.get_status().await.unwrap();
    assert!(added.get_status().await.is_err());

    list_clients(network, &["kept.pem", CLIENT_FILE, "added.pem"]);
    tls.reload_config();
    assert_eq!(network.get_metric(0, RELOAD_FAILED), 0.0);
    added.get_status().await.unwrap();
    wait_until_closed(removed_stream).await;
    assert!(removed.get_status().await.is_err());
    // Each chunk is one empty block, so the last ones were made after the reload.
    for _ in 0..network.get_metric(0, "morrow_durable_height") as u64 + 5 {
        kept_stream.message().await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_admits_only_listed_clients_and_reloads_them() {
    let mut tls = TlsNetwork::initialize();
    let (listed_certificate, listed) = tls.create_client(YEAR);
    let (later_certificate, later) = tls.create_client(YEAR);
    tls.write_file(CLIENT_FILE, &listed_certificate);
    let command = tls.network.create_client_command(&format!(
        "observe --directory . --data-directory observer --listen {} \
         --server-certificate validator-0/api.pem --server-private-key validator-0/api.key \
         --allow-client validator-0/{CLIENT_FILE}",
        tls.network.get_address(0, 1)
    ));
    tls.network.spawn(0, command);
    tls.network.wait_for_log(0, "observer started");
    assert!(listed.get_status().await.is_ok() && later.get_status().await.is_err());
    tls.write_file(CLIENT_FILE, &later_certificate);
    tls.network.signal_validator(0, Signal::HUP);
    tls.network.wait_for_log(0, "configuration reloaded");
    assert!(listed.get_status().await.is_err() && later.get_status().await.is_ok());
}

#[test]
fn check_refuses_an_authority_as_the_server_certificate() {
    let tls = TlsNetwork::initialize();
    tls.write_file("api.pem", &tls.authority.pem());
    tls.write_file("api.key", &tls.authority.key().serialize_pem());
    assert_failure(&run_check(&tls.network), 1, "CA:FALSE");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reload_keeps_a_working_server_certificate() {
    let mut tls = TlsNetwork::initialize();
    let (certificate, client) = tls.create_client(YEAR);
    tls.write_file(CLIENT_FILE, &certificate);
    tls.network.start_validators(0..3);
    tls.write_server_certificate(SystemTime::UNIX_EPOCH + 50 * YEAR);
    for expected in [
        "api.pem is valid only from",
        "api.pem has CA:TRUE, so no morrow",
    ] {
        tls.network.signal_validator(0, Signal::HUP);
        tls.network.wait_for_log(0, expected);
        assert_eq!(tls.network.get_metric(0, RELOAD_FAILED), 1.0);
        client.get_status().await.unwrap();
        tls.write_file("api.pem", &tls.authority.pem());
        tls.write_file("api.key", &tls.authority.key().serialize_pem());
    }
}

#[test]
fn expired_cross_certificate_is_only_a_warning() {
    let mut tls = TlsNetwork::initialize();
    append_expired_cross_certificate(&tls);
    assert!(run_check(&tls.network).status.success());
    tls.network.start_validators(0..3);
    tls.network.wait_for_log(0, "api.pem expired at 2020-05-30");
    tls.network.wait_until_ready(0);
}

#[test]
fn issuer_is_identified_by_its_signature_when_subjects_are_equal() {
    let [issuer_key, key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let parameters = rcgen::CertificateParams::default();
    let issuer = rcgen::CertifiedIssuer::self_signed(parameters.clone(), issuer_key).unwrap();
    let issued = parameters.signed_by(&key, &issuer).unwrap();
    let [old, renewed] = [(); 2].map(|()| parameters.self_signed(&key).unwrap());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        [issued.pem(), issuer.pem(), old.pem(), renewed.pem()].concat(),
    )
    .unwrap();
    let admitted = CertificateFile::read_client_certificates(file.path()).unwrap();
    let actual = Vec::from_iter(admitted.certificates.iter().map(|it| &it.der));
    assert_eq!(actual, [issued.der(), old.der(), renewed.der()]);
}

/// Returns a valid certificate with the issuer that clients need, which expires in `year`.
fn create_chain(year: i32) -> CertificateFile {
    let [issuer_key, key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
    let issuer = rcgen::CertifiedIssuer::self_signed(parameters, issuer_key).unwrap();
    let issued = rcgen::CertificateParams::default()
        .signed_by(&key, &issuer)
        .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, issued.pem() + &issuer.pem()).unwrap();
    CertificateFile::read_server_chain(file.path()).unwrap()
}

#[test]
fn reload_refuses_a_new_expired_issuer() {
    let [valid, expired] = [3000, 2020].map(create_chain);
    assert!(expired.check_renewal(Some(&valid)).is_err());
    assert!(expired.check_renewal(Some(&expired)).is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_of_an_expired_issuer_is_logged() {
    check_expired_issuer(async |_, client| assert!(client.get_status().await.is_err())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusal_of_an_expired_issuer_needs_no_alert() {
    check_expired_issuer(async |network, _| {
        let mut client = create_anonymous_client();
        let mut socket = std::net::TcpStream::connect(network.get_address(0, 1)).unwrap();
        client.write_tls(&mut socket).unwrap();
        client.read_tls(&mut socket).unwrap();
    })
    .await;
}

/// `refuse_chain` gets a client that needs the expired issuer.
async fn check_expired_issuer(refuse_chain: impl AsyncFn(&TestNetwork, &Connector)) {
    let mut tls = TlsNetwork::initialize();
    let (first_certificate, root_client) = tls.create_client(YEAR);
    let mut parameters = rcgen::CertificateParams::default();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    tls.authority = rcgen::CertifiedIssuer::signed_by(parameters, key, &tls.authority).unwrap();
    tls.write_server_certificate(SystemTime::now() + YEAR);
    let chain = std::fs::read_to_string(tls.network.get_path(0, "api.pem")).unwrap();
    tls.write_file("api.pem", &(chain + &tls.authority.pem()));
    let (second_certificate, issuer_client) = tls.create_client(YEAR);
    tls.write_file(CLIENT_FILE, &(first_certificate + &second_certificate));
    tls.network.start_validators(0..3);

    refuse_chain(&tls.network, &root_client).await;
    tls.network
        .wait_for_log(0, "a client has refused the server certificate");
    tls.network.wait_until_ready(0);
    issuer_client.get_status().await.unwrap();
    tls.reload_config();
    assert!(root_client.get_status().await.is_err());
    tls.network.wait_until_ready(0);
}

#[test]
fn expired_issuer_ends_readiness_if_the_own_record_names_only_its_root() {
    let mut tls = TlsNetwork::initialize();
    tls.network.write_file("root.pem", tls.authority.pem());
    let mut parameters = rcgen::CertificateParams::default();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    tls.authority = rcgen::CertifiedIssuer::signed_by(parameters, key, &tls.authority).unwrap();
    tls.network.write_file("issuer.pem", tls.authority.pem());
    tls.write_server_certificate(SystemTime::now() + YEAR);
    let network = &mut tls.network;
    network.run_script("cat issuer.pem >> validator-0/api.pem");
    network.start_validators(0..VALIDATOR_COUNT);
    for (authority, expected) in [("root.pem", 0.0), ("issuer.pem", 1.0)] {
        network.read_output(&format!(
            "member publish --directory . --config validator-0/config.toml --address {} --api-url https://{} --ca-certificate {authority}",
            network.get_address(0, 0),
            network.get_address(0, 1)
        ));
        network.wait_for_metric(0, "morrow_ready", expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn known_issue_expired_issuer_ends_readiness_without_an_own_record() {
    check_expired_issuer(async |network, client| {
        assert!(client.get_status().await.is_err());
        network.wait_for_log(0, "a client has refused the server certificate");
        let response = network.get_http(0, "/readyz");
        assert!(
            response.is_some_and(|(code, reason)| code == 503 && reason.contains("certificate")),
            "known issue: /readyz does not report the expired issuer"
        );
    })
    .await;
}

#[tokio::test]
async fn anonymous_client_cannot_end_readiness_after_an_unneeded_certificate_expires() {
    let tls = TlsNetwork::initialize();
    append_expired_cross_certificate(&tls);
    let [chain_path, key_path] = ["api.pem", "api.key"].map(|name| tls.network.get_path(0, name));
    let verifier = rustls::server::WebPkiClientVerifier::no_client_auth();
    let server = TlsServer::load(&chain_path, &key_path, verifier, &[]).unwrap();
    let get_problem =
        || CertificateReport::new(Some(&server), std::iter::empty()).get_server_problem();
    assert_eq!(get_problem(), None);

    let mut client_hello = Vec::new();
    create_anonymous_client()
        .write_tls(&mut client_hello)
        .unwrap();
    let socket = tokio::io::join(client_hello.as_slice(), tokio::io::sink());
    assert!(server.accept_client(socket).await.is_err());
    assert_eq!(get_problem(), None,);
}

/// Adds an expired certificate that no client needs to the server's chain.
fn append_expired_cross_certificate(tls: &TlsNetwork) {
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(2020, 5, 30);
    let expired = parameters.self_signed(tls.authority.key()).unwrap();
    let chain = std::fs::read_to_string(tls.network.get_path(0, "api.pem")).unwrap();
    tls.write_file("api.pem", &(chain + &expired.pem()));
}

/// Returns a TLS client without a certificate or a trust anchor.
fn create_anonymous_client() -> rustls::ClientConnection {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();

    rustls::ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap()
}

#[test]
fn encrypted_private_key_is_named_as_such() {
    let tls = TlsNetwork::initialize();
    let label = "ENCRYPTED PRIVATE KEY-----";
    tls.write_file(
        "api.key",
        &format!("-----BEGIN {label}\nAAAA\n-----END {label}\n"),
    );
    let [chain_path, key_path] = ["api.pem", "api.key"].map(|name| tls.network.get_path(0, name));
    let verifier = rustls::server::WebPkiClientVerifier::no_client_auth();
    let error = TlsServer::load(&chain_path, &key_path, verifier, &[])
        .err()
        .unwrap();
    assert!(error.to_string().contains("is encrypted"), "{error}");
}
