//! Validators replicate the members' records, dial those addresses and admit those clients.

use morrow_api::proto::{ListMemberRecordsRequest, membership_client::MembershipClient};
use morrow_client::Connector;
use rcgen::{CertificateParams, DnType, KeyPair};
use rustix::process::Signal;

use super::certificates::{open_block_stream, wait_until_closed};
use super::tls_network::{TlsNetwork, YEAR};
use crate::support::*;

/// Writes a certificate that names `member` to `NAME.pem`, and returns its connector to validator 0.
fn create_client(tls: &TlsNetwork, name: &str, member: usize) -> Connector {
    create_client_from(tls, name, member, CertificateParams::default())
}

fn create_client_from(
    tls: &TlsNetwork,
    name: &str,
    member: usize,
    mut parameters: CertificateParams,
) -> Connector {
    let key = KeyPair::generate().unwrap();
    (parameters.distinguished_name).push(
        DnType::OrganizationalUnitName,
        format!("morrow-member-{member}"),
    );
    let certificate = parameters.self_signed(&key).unwrap().pem();
    tls.network.write_file(&format!("{name}.pem"), &certificate);
    let key_path = tls.network.directory.path().join(format!("{name}.key"));
    morrow_keys::create_secret_file(&key_path, key.serialize_pem()).unwrap();
    tls.create_connector(&certificate, &key.serialize_pem())
}

/// Like [`create_client`], for a certificate of member 1 that also names `joiner_id`.
fn create_sponsored_client(tls: &TlsNetwork, name: &str, joiner_id: usize) -> Connector {
    let mut parameters = CertificateParams::default();
    // rcgen keeps one value of each `DnType`, so this names the OU attribute by its identifier.
    let unit = DnType::CustomDnType(vec![2, 5, 4, 11]);
    (parameters.distinguished_name).push(unit, format!("morrow-joiner-{joiner_id}"));
    create_client_from(tls, name, 1, parameters)
}

fn format_publish_command(member: usize, flags: &str) -> String {
    format!("member publish --directory . --config validator-{member}/config.toml {flags}")
}

fn publish_client(network: &TestNetwork, member: usize, name: &str) {
    let flags = format!(
        "--address {} --client {name}.pem",
        network.get_address(member, 0)
    );
    network.read_output(&format_publish_command(member, &flags));
}

async fn wait_until_admitted(connector: &Connector) {
    let poll_status = async {
        while connector.get_status().await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_admits_or_renews_a_client_and_a_removal_ends_its_access() {
    // The commands cannot reach validator 0, so it has each record from a peer.
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let [old, renewed, removed] = [("old", 2), ("renewed", 2), ("removed", 3)]
        .map(|(name, member)| create_client(&tls, name, member));
    assert!(old.get_status().await.is_err());
    publish_client(&tls.network, 2, "old");
    wait_until_admitted(&old).await;
    let stream = open_block_stream(&old).await;
    publish_client(&tls.network, 2, "renewed");
    wait_until_closed(stream).await;
    renewed.get_status().await.unwrap();
    assert!(old.get_status().await.is_err());

    publish_client(&tls.network, 3, "removed");
    let foreign_client = format_publish_command(3, "--client renewed.pem");
    assert_failure(
        &tls.network.run_client(&foreign_client),
        1,
        "lacks OU=morrow-member-3",
    );
    wait_until_admitted(&removed).await;
    tls.reload_config();
    let stream = open_block_stream(&removed).await;
    tls.network.write_file("joiners", "127.0.0.1\n");
    tls.network
        .read_output("reconfigure rehearse --directory . --add 1 --remove 3 --hosts joiners");
    wait_until_closed(stream).await;
    assert!(removed.get_status().await.is_err());
    renewed.get_status().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_records_connect_validators_that_have_all_moved() {
    let mut network = TestNetwork::start(&[]);
    for id in 0..VALIDATOR_COUNT {
        let address = network.get_address(id + VALIDATOR_COUNT, 0);
        let flags = format!(
            "--address {address} --api-url http://{}",
            network.get_address(id, 1)
        );
        network.read_output(&format_publish_command(id, &flags));
        network.edit_config(id, |config| config.peer.listen = address.parse().unwrap());
    }
    for id in 0..VALIDATOR_COUNT {
        let command = format!(
            "member list --genesis genesis.json --node http://{}",
            network.get_address(id, 1)
        );
        wait_until("the validator has every record", || {
            !network.read_output(&command).contains("no record")
        });
    }
    for id in 0..VALIDATOR_COUNT {
        network.stop_validator(id, Signal::KILL);
    }
    network.run_script("truncate -s 9 validator-3/data/documents/*");
    network.start_validators(0..VALIDATOR_COUNT);

    let url = format!("http://{}", network.get_address(3, 1));
    let command = format!("member list --genesis genesis.json --node {url}");
    wait_until("peers replace the damaged records", || {
        !network.read_output(&command).contains("no record")
    });
    let mut client =
        MembershipClient::new(tonic::transport::Endpoint::new(url).unwrap().connect_lazy());
    let mut request = ListMemberRecordsRequest {
        first_member: 1,
        ..Default::default()
    };
    for expected_count in [3, 0] {
        let response = client
            .list_member_records(request.clone())
            .await
            .unwrap()
            .into_inner();
        assert_eq!(response.records.len(), expected_count);
        request.known_digest = response.digest;
    }
}

#[test]
fn invalid_record_is_refused_with_its_cause() {
    let network = TestNetwork::start(&[]);
    network.read_output("keygen --output other.key");
    for (flags, code, expected) in [
        ("--client", 2, "the first record needs --address"),
        ("--address localhost", 1, "expected HOST:PORT"),
        (
            "--address localhost:1 --api-url https://localhost:2",
            1,
            "has 0 CA certificates",
        ),
        (
            "--address localhost:1 --client genesis.json",
            1,
            "no valid PEM certificate",
        ),
        (
            "--address localhost:1 --admin-key other.key",
            1,
            "is not that of admin key",
        ),
    ] {
        assert_failure(
            &network.run_client(&format_publish_command(1, flags)),
            code,
            expected,
        );
    }
    assert_eq!(
        network
            .read_output("member list --directory .")
            .matches("no record")
            .count(),
        VALIDATOR_COUNT
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn connector_trusts_only_the_authority_in_the_latest_record() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let (network, directory) = (&tls.network, tls.network.directory.path());
    let mut list = morrow_api::NodeList::read_file(&directory.join("nodes.json")).unwrap();
    let credentials = list.nodes.remove(0).tls.unwrap();
    let identity = morrow_api::ClientIdentity {
        certificate: credentials.certificate,
        private_key: credentials.private_key,
    };
    list.member_records = Some(morrow_api::RecordAccess {
        tls: Some(identity),
    });
    // This authority issued the certificate that `TlsNetwork` has replaced.
    let flags = format!(
        "--address {} --api-url https://{} --ca-certificate {}",
        network.get_address(0, 0),
        network.get_address(0, 1),
        credentials.ca_certificate.display()
    );
    network.read_output(&format_publish_command(0, &flags));

    let (genesis, verifier) = morrow_types::Genesis::load(&directory.join("genesis.json")).unwrap();
    let discovery = morrow_client::NodeDiscovery::new(genesis.to_network(), verifier.into());
    if discovery.create_connectors(&list).await.unwrap().len() < VALIDATOR_COUNT {
        let changes = discovery.get_member_changes();
        tokio::time::timeout(TIMEOUT, changes.notified())
            .await
            .unwrap();
    }
    let connector = discovery.create_connectors(&list).await.unwrap().remove(1);
    let error = connector.get_status().await.unwrap_err().to_string();
    assert!(error.contains("certificate"), "{error}");

    // The root of a bundle counts too, although it has issued the other certificate.
    network.write_file(
        "authority.pem",
        tls.create_client(YEAR).0 + &tls.authority.pem(),
    );
    network.read_output(&format_publish_command(0, "--ca-certificate authority.pem"));
    wait_until_admitted(&connector).await;

    let stream = open_block_stream(&connector).await;
    let flags = format!("--ca-certificate {}", credentials.ca_certificate.display());
    network.read_output(&format_publish_command(0, &flags));
    wait_until_closed(stream).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_client_does_not_return_with_backups_of_every_directory() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let [revoked, renewed, other] = [("revoked", 2), ("renewed", 2), ("other", 3)]
        .map(|(name, member)| create_client(&tls, name, member));
    publish_client(&tls.network, 2, "revoked");
    wait_until_admitted(&revoked).await;
    tls.network.stop_founders(Signal::TERM);
    tls.network
        .run_script("mkdir backup && cp -a validator-? backup");
    tls.network.start_validators(0..VALIDATOR_COUNT);
    publish_client(&tls.network, 2, "renewed");
    tls.network.stop_founders(Signal::KILL);
    tls.network
        .run_script("rm -r validator-? && cp -a backup/* .");
    for index in 0..VALIDATOR_COUNT {
        (tls.network).spawn(index, tls.network.create_validator_command(index));
    }
    (tls.network).wait_for_metric(0, "morrow_connected_peers", 3.0);
    for _ in 0..10 {
        assert!(revoked.get_status().await.is_err());
    }
    tls.network.stop_founders(Signal::TERM);
    tls.network.start_new_generation();

    publish_client(&tls.network, 3, "other");
    wait_until_admitted(&other).await;
    for _ in 0..10 {
        assert!(revoked.get_status().await.is_err());
    }
    let members = tls.network.read_output("member list --directory .");
    assert_eq!(members.matches("which are refused").count(), 1, "{members}");
    let output = (tls.network).run_client(&format_publish_command(2, "--address a:1"));
    assert_failure(&output, 2, "pass the current ones with --client");
    publish_client(&tls.network, 2, "renewed");
    wait_until_admitted(&renewed).await;
    assert!(revoked.get_status().await.is_err());

    // A single wiped validator admits the clients again once it has recovered.
    tls.network.stop_validator(0, Signal::KILL);
    tls.network.run_script("rm -r validator-0/data");
    tls.network.start_validators(0..1);
    wait_until_admitted(&renewed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn joiner_writes_no_card_with_a_certificate_that_outlives_its_removal() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let marked = create_sponsored_client(&tls, "marked", 4);
    create_client(&tls, "unmarked", 1);
    publish_client(&tls.network, 1, "marked.pem unmarked");
    wait_until_admitted(&marked).await;
    let network = &tls.network;
    network.write_file("authority.pem", tls.authority.pem());
    network.read_output(
        "reconfigure join --genesis genesis.json --address 127.0.0.1:7012 --output joiner",
    );
    let write_card = |name: &str| {
        network.run_client(&format!(
            "reconfigure card --genesis genesis.json --config joiner/config.toml --output card.json --name joiner --address 127.0.0.1:7012 --node https://{} --tls-ca-certificate authority.pem --tls-certificate {name}.pem --tls-private-key {name}.key",
            network.get_address(0, 1)
        ))
    };
    assert_failure(
        &write_card("unmarked"),
        1,
        "/OU=morrow-member-1/OU=morrow-joiner-4/",
    );
    let output = write_card("marked");
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sponsored_certificate_ends_with_the_removal_of_its_joiner() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let (joiner, own) = (
        create_sponsored_client(&tls, "joiner", 4),
        create_client(&tls, "own", 1),
    );
    create_sponsored_client(&tls, "later", 5);
    let flags = format!(
        "--address {} --client later.pem",
        tls.network.get_address(1, 0)
    );
    let output = tls.network.run_client(&format_publish_command(1, &flags));
    assert_failure(&output, 1, "issue it with OU=morrow-joiner-4");
    publish_client(&tls.network, 1, "own.pem joiner");
    wait_until(
        "validator 1 reports the expiry of its record's certificates",
        || {
            let metrics = tls.network.get_http(1, "/metrics").unwrap().1;
            metrics.contains("2 of the member record")
        },
    );

    tls.network.write_file("joiners", "127.0.0.1\n");
    tls.network
        .read_output("reconfigure rehearse --directory . --add 1 --hosts joiners");
    wait_until_admitted(&joiner).await;
    let stream = open_block_stream(&joiner).await;
    tls.network
        .read_output("reconfigure rehearse --directory . --remove 4");
    wait_until_closed(stream).await;
    let error = joiner.get_status().await.unwrap_err().to_string();
    assert!(error.contains("such a member has left"), "{error}");
    own.get_status().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn known_issue_unmarked_sponsored_certificate_ends_with_the_removal_of_its_joiner() {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    let marked = create_sponsored_client(&tls, "marked", 4);
    let unmarked = create_client(&tls, "unmarked", 1);
    publish_client(&tls.network, 1, "marked.pem unmarked");
    tls.network.write_file("joiners", "127.0.0.1\n");
    tls.network
        .read_output("reconfigure rehearse --directory . --add 1 --hosts joiners");
    wait_until_admitted(&unmarked).await;
    // This stream ends once validator 0 has applied the removal.
    let stream = open_block_stream(&marked).await;
    tls.network
        .read_output("reconfigure rehearse --directory . --remove 4");
    wait_until_closed(stream).await;
    // A failed request is retried, because only a lasting refusal shows that the access has ended.
    for _ in 0..10 {
        assert!(
            unmarked.get_status().await.is_err(),
            "known issue: the certificate without OU=morrow-joiner-4 keeps its access"
        );
    }
}
