//! The token and TLS.

use std::os::unix::fs::PermissionsExt;

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::*;
use crate::support::assert_failure;

#[test]
fn token_is_required_and_reloaded() {
    let network = TestNetwork::initialize(&[]);
    let account = Account::generate(&network, "bank");
    morrow_keys::create_secret_file(&network.directory.path().join("metrics-token"), "monitor")
        .unwrap();
    let gateway =
        GatewayProcess::spawn(&network, &account, 0, "--metrics-token-file metrics-token");
    let monitor = HttpClient {
        token: "monitor",
        ..gateway.client.clone()
    };
    monitor.wait_for_status("GET /metrics", 200);
    monitor.assert_error(PAYMENT, &format_payment(1), 401, "unauthorized");
    let other = HttpClient {
        token: "renewed",
        ..gateway.client.clone()
    };
    for line in [
        PAYMENT,
        LOOKUP,
        "POST /v1/batches",
        "GET /v1/blocks?from_height=1",
        "GET /metrics",
    ] {
        other.assert_error(line, "", 401, "unauthorized");
        let socket = other.send_bytes(&format!("{line} HTTP/1.0\r\n\r\n"));
        assert_eq!(read_response(socket.unwrap()).unwrap().0, 401);
    }
    other.wait_for_status("GET /healthz", 200);
    other.assert_error("GET /readyz", "", 503, "no recent block");

    network.write_file("token", "\n");
    send_signal(gateway.child.id(), Signal::HUP);
    wait_until("the reload fails", || {
        gateway.read_log().contains("keeping the previous")
    });
    gateway.client.wait_for_status("GET /metrics", 200);
    network.write_file("token", "renewed\r\n");
    send_signal(gateway.child.id(), Signal::HUP);
    other.wait_for_status("GET /metrics", 200);
    gateway
        .client
        .assert_error("GET /metrics", "", 401, "unauthorized");

    let token_path = network.directory.path().join("token");
    fs::set_permissions(token_path, fs::Permissions::from_mode(0o644)).unwrap();
    let flags = format!("--listen {} --token-file token", other.address);
    assert_failure(
        &network.run_client(&account.format_command("gateway", &flags)),
        1,
        "chmod 600",
    );
}

#[test]
fn certificate_is_served_and_reloaded() {
    let network = TestNetwork::start(&[]);
    let write_certificate = || {
        let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        network.write_file("server.pem", issued.cert.pem());
        network.write_file("server.key", issued.signing_key.serialize_pem());
        let key_path = network.directory.path().join("server.key");
        fs::set_permissions(key_path, fs::Permissions::from_mode(0o600)).unwrap();
        issued.cert
    };
    let first = write_certificate();
    let flags = "--server-certificate server.pem --server-private-key server.key";
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, flags);
    let send_payment = |trusted: &rcgen::Certificate| {
        let mut roots = RootCertStore::empty();
        roots.add(trusted.der().clone()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions();
        let config = builder
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connection = ClientConnection::new(config.into(), "localhost".try_into().unwrap());
        let mut stream = StreamOwned::new(connection.unwrap(), gateway.client.send_bytes("")?);
        let request = gateway.client.format_request(PAYMENT, &format_payment(1));
        stream.write_all(request.as_bytes()).ok()?;
        Some(read_response(stream)?.0)
    };
    assert_eq!(send_payment(&first), Some(200));
    assert_eq!(gateway.client.try_request("GET /healthz", ""), None);
    let second = write_certificate();
    send_signal(gateway.child.id(), Signal::HUP);
    wait_until("the new certificate is served", || {
        send_payment(&second) == Some(200)
    });
    assert_eq!(send_payment(&first), None);
}

#[test]
fn idle_sockets_without_a_token_do_not_exclude_the_hub() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::spawn(&network, &account, 0, "");
    gateway.stop(Signal::KILL);
    let flags = format!("--listen {} --token-file token", gateway.client.address);
    let script = format!(
        "ulimit -n 128 && exec \"$0\" {}",
        account.format_command("gateway", &flags)
    );
    let mut shell = std::process::Command::new("sh");
    shell
        .args(["-c", &script, env!("CARGO_BIN_EXE_morrow")])
        .current_dir(&network.directory);
    gateway.child = shell
        .stderr(File::create(&gateway.log_path).unwrap())
        .spawn()
        .unwrap();
    let client = &gateway.client;
    client.wait_for_status("GET /readyz", 200);
    let mut blocks = client.stream_blocks("from_height=1");
    blocks.next().unwrap();

    let mut sockets: Vec<_> = (0..150).map(|_| client.send_bytes("").unwrap()).collect();
    assert_eq!(client.pay_reference("r1", 1).0, 200);
    assert!(blocks.any(|block| block["transfers"][0]["amount"] == 1));
    // The first was replaced, and the last runs into the timeout.
    for index in [0, 149] {
        assert_eq!(sockets[index].read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn metrics_on_loopback_need_no_token() {
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let socket = gateway.client.send_bytes("GET /metrics HTTP/1.0\r\n\r\n");
    assert_eq!(read_response(socket.unwrap()).unwrap().0, 200);
}

#[test]
fn reload_ends_a_stream_only_if_its_token_is_withdrawn() {
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let mut blocks = gateway.client.stream_blocks("from_height=1");
    blocks.next().unwrap();
    gateway.reload_config();
    gateway.client.pay_until_acknowledged(1..=1);
    for (height, block) in (2..).zip(blocks.by_ref()) {
        assert_eq!(block["height"], height);
        if block["transfers"][0]["amount"] == 1 {
            break;
        }
    }
    gateway.client.wait_for_metric("block_streams 1");

    network.write_file("token", "renewed");
    gateway.reload_config();
    gateway.client.wait_for_metric("block_streams 0");
}

#[test]
fn token_is_reloaded_while_the_only_node_is_down() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, &network.get_node_flag(0));
    network.stop_validator(0, Signal::TERM);
    network.write_file("token", "renewed");
    gateway.reload_config();
    assert_eq!(gateway.client.look_up("r1").0, 401);

    network.write_file("token", TOKEN);
    gateway.reload_config();
    network.start_validators(0..1);
    gateway.client.pay_until_acknowledged(1..=1);
}

#[test]
fn reload_keeps_the_client_certificate_if_no_node_admits_the_new_one() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    fs::write(&hosts, "127.0.0.1\n".repeat(4)).unwrap();
    let network = TestNetwork::start(&["--hosts", hosts.path().to_str().unwrap()]);
    let node = network.read_nodes().nodes.remove(0);
    let tls = node.tls.unwrap();
    let flags = format!(
        "--node {} --tls-ca-certificate {} --tls-certificate {} --tls-private-key {}{}",
        node.url,
        tls.ca_certificate.display(),
        tls.certificate.display(),
        tls.private_key.display(),
        (tls.server_name).map_or(String::new(), |name| format!(" --tls-server-name {name}")),
    );
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), &flags);

    let unlisted = rcgen::generate_simple_self_signed(["hub".to_owned()]).unwrap();
    fs::write(tls.private_key, unlisted.signing_key.serialize_pem()).unwrap();
    fs::write(tls.certificate, unlisted.cert.pem()).unwrap();
    gateway.reload_config();
    assert!(
        gateway
            .read_log()
            .contains("cannot reload the client certificates")
    );
    gateway.client.wait_for_metric("reload_failed 1");
    gateway.client.pay_until_acknowledged(1..=1);
}

#[test]
fn client_certificate_is_reloaded() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    fs::write(&hosts, "127.0.0.1\n".repeat(4)).unwrap();
    let network = TestNetwork::start(&["--hosts", hosts.path().to_str().unwrap()]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    gateway.client.pay_until_acknowledged(1..=1);

    let renewed = rcgen::generate_simple_self_signed(["hub".to_owned()]).unwrap();
    for (index, node) in network.read_nodes().nodes.into_iter().enumerate() {
        let credentials = node.tls.unwrap();
        fs::write(credentials.private_key, renewed.signing_key.serialize_pem()).unwrap();
        for path in [
            credentials.certificate,
            network.get_path(index, "clients/development.pem"),
        ] {
            fs::write(path, renewed.cert.pem()).unwrap();
        }
        network.signal_validator(index, Signal::HUP);
        network.wait_for_log(index, "configuration reloaded");
    }
    gateway.client.wait_for_status("GET /readyz", 503);
    send_signal(gateway.child.id(), Signal::HUP);
    gateway.client.wait_for_status("GET /readyz", 200);
    gateway.client.pay_until_acknowledged(2..=2);
}

#[test]
fn reload_refuses_an_expired_certificate_unless_it_is_already_in_use() {
    let network = TestNetwork::initialize(&[]);
    let key = rcgen::KeyPair::generate().unwrap();
    morrow_keys::create_secret_file(
        &network.directory.path().join("server.key"),
        key.serialize_pem(),
    )
    .unwrap();
    let write_certificate = |end_year| {
        let mut parameters = rcgen::CertificateParams::default();
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        network.write_file("server.pem", parameters.self_signed(&key).unwrap().pem());
    };
    write_certificate(2020);
    let flags = "--server-certificate server.pem --server-private-key server.key";
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, flags);
    gateway.reload_config();
    write_certificate(4000);
    gateway.reload_config();
    write_certificate(2020);
    send_signal(gateway.child.id(), Signal::HUP);
    wait_until("the reload fails", || {
        gateway.read_log().contains("is valid only from")
    });
}

#[test]
fn oldest_anonymous_connection_closes_at_their_own_limit() {
    morrow_service::sockets::raise_descriptor_limit().unwrap();
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let client = &gateway.client;
    let _sockets = Vec::from_iter((0..4_200).map(|_| client.send_bytes("").unwrap()));
    // The gateway accepts this request after all of the sockets.
    let (_, text) = client.try_request("GET /metrics", "").unwrap();
    let count = (text.lines()).find_map(|line| line.strip_prefix("morrow_gateway_connections "));
    assert!(
        count.unwrap().parse::<usize>().unwrap() <= 4_096,
        "{count:?}"
    );
}

#[test]
fn monitor_is_told_that_its_connection_closes() {
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let mut socket = (gateway.client.send_bytes("GET /metrics HTTP/1.1\r\n\r\n")).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    assert!(response.contains("connection: close"), "{response}");
}
