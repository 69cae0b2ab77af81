//! The API clients of a removed member read no block of a later epoch.

use std::time::Duration;

use morrow_api::proto::StreamBlocksRequest;
use morrow_client::Connector;
use morrow_types::{BlockChunk, MemberId};
use rustix::process::Signal;
use tokio::sync::watch;

use super::certificates::{open_block_stream, wait_until_closed};
use super::run_check;
use super::tls_network::{TlsNetwork, YEAR};
use crate::observer::OBSERVER;
use crate::support::*;

const SUBMIT: &str = "reconfigure submit --directory . --channel changes/1-1 --wait 90";

/// The clients of the server at the API address of validator 0.
struct Clients {
    /// Belongs to member 2.
    remaining: Connector,
    /// Belongs to member 3.
    removed: Connector,
    /// Its member is not named.
    unassigned: Connector,
}

impl Clients {
    fn create(tls: &TlsNetwork) -> Self {
        let [remaining, removed, unassigned] = ["remaining", "removed", "unassigned"].map(|name| {
            let (certificate, connector) = tls.create_client(YEAR);
            tls.write_file(&format!("{name}.pem"), &certificate);
            connector
        });
        Self {
            remaining,
            removed,
            unassigned,
        }
    }

    async fn assert_only_remaining_is_admitted(&self) {
        self.remaining.get_status().await.unwrap();
        assert_refusal(&self.removed, "belongs to member 3").await;
        assert_refusal(&self.unassigned, "may belong to a departed member").await;
    }

    /// Lets the two clients that must lose their access read the log, and reconnect without end.
    /// The result holds the highest epoch of their blocks, once each has received one.
    async fn start_readers(&self) -> watch::Receiver<u64> {
        let (max_epoch, receiver) = watch::channel(0);
        for connector in [&self.removed, &self.unassigned] {
            let (height, mut heights) = watch::channel(0);
            tokio::spawn(read_blocks(connector.clone(), height, max_epoch.clone()));
            tokio::time::timeout(TIMEOUT, heights.changed())
                .await
                .unwrap()
                .unwrap();
        }
        receiver
    }
}

async fn read_blocks(
    connector: Connector,
    height: watch::Sender<u64>,
    max_epoch: watch::Sender<u64>,
) {
    loop {
        let request = StreamBlocksRequest {
            from_height: *height.borrow() + 1,
            to_height: None,
            is_header_only: false,
        };
        if let Ok(mut response) = connector.open_channel().stream_blocks(request).await {
            while let Ok(Some(chunk)) = response.get_mut().message().await {
                let header = BlockChunk::try_from(chunk).unwrap().certified.header;
                // A handover has the view that precedes the next epoch's first.
                max_epoch
                    .send_modify(|epoch| *epoch = header.view.minus(1).get_epoch().max(*epoch));
                height.send_replace(header.height.0);
            }
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn assert_refusal(connector: &Connector, expected: &str) {
    let error = connector.get_status().await.unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

/// Completes the key ceremony in which member 4 replaces member 3, and starts member 4.
fn prepare_replacement(network: &mut TestNetwork) {
    network.write_file("joiners", "127.0.0.1\n");
    network.read_output(
        "reconfigure rehearse --directory . --add 1 --remove 3 --hosts joiners --no-submit",
    );
    network.spawn(4, network.create_validator_command(4));
}

/// Validator 0 admits the clients only after `ready`, so that command has not checked them.
fn start_network_with_clients() -> (TestNetwork, Clients) {
    let mut tls = TlsNetwork::initialize();
    tls.network.start_validators(0..VALIDATOR_COUNT);
    prepare_replacement(&mut tls.network);
    let clients = Clients::create(&tls);
    tls.network.edit_config(0, |config| {
        let settings = config.api.tls.as_mut().unwrap();
        (settings.clients)
            .extend(["remaining.pem", "removed.pem", "unassigned.pem"].map(Into::into));
        for (path, id) in [("remaining.pem", 2), ("removed.pem", 3)] {
            settings.client_members.insert(path.into(), MemberId(id));
        }
    });
    tls.reload_config();
    (tls.network, clients)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn skipped_validator_refuses_every_client_that_may_belong_to_a_removed_member() {
    let (network, clients) = start_network_with_clients();
    let ready = "reconfigure ready --channel changes/1-1 --config validator-0/config.toml";
    assert_failure(&network.run_client(ready), 1, "unassigned.pem");
    for ids in [1..3, 4..5] {
        network.run_members(ids, "skip --channel changes/1-1 --members 0");
    }
    let max_epoch = clients.start_readers().await;
    let stream = open_block_stream(&clients.removed).await;
    network.read_output(&format!("{SUBMIT} --skip 0"));
    wait_until_closed(stream).await;
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    network.wait_for_more_blocks(0, 5);
    assert_eq!(*max_epoch.borrow(), 0);
    clients.assert_only_remaining_is_admitted().await;

    assert_failure(
        &run_check(&network),
        1,
        "with id 0 for this bank's own clients",
    );
    network.edit_config(0, |config| {
        let members = &mut config.api.tls.as_mut().unwrap().client_members;
        members.insert("unassigned.pem".into(), MemberId(0));
    });
    network.signal_validator(0, Signal::HUP);
    wait_until("the bank's own client reads again", || {
        *max_epoch.borrow() == 1
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_that_has_lost_its_handovers_or_its_disk_serves_no_removed_member() {
    let (mut network, clients) = start_network_with_clients();
    let max_epoch = clients.start_readers().await;
    network.read_output(SUBMIT);
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    network.wait_for_more_blocks(0, 5);
    for (lost_path, has_blocks) in [("data/epochs.log", true), ("data", false)] {
        network.stop_validator(0, Signal::TERM);
        network.run_script(&format!("rm -r validator-0/{lost_path}"));
        // While no peer answers, member 3 is in the only epoch that validator 0 knows.
        (1..5).for_each(|id| network.signal_validator(id, Signal::STOP));
        network.spawn(0, network.create_validator_command(0));
        network.wait_for_metric(0, "morrow_epoch", 0.0);
        for connector in [&clients.removed, &clients.unassigned] {
            assert_eq!(connector.get_status().await.is_err(), has_blocks);
        }
        (1..5).for_each(|id| network.signal_validator(id, Signal::CONT));
        network.wait_until_safe_to_stop(0);
        assert_eq!(*max_epoch.borrow(), 0, "without {lost_path}");
        clients.assert_only_remaining_is_admitted().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_serves_no_removed_member_even_without_its_handovers() {
    let tls = TlsNetwork::initialize();
    let (clients, mut network) = (Clients::create(&tls), tls.network);
    // The observer takes the API address and the certificate of validator 0.
    network.edit_config(0, |config| {
        config.api.listen = network.get_address(OBSERVER, 1).parse().unwrap()
    });
    network.start_validators(0..VALIDATOR_COUNT);
    prepare_replacement(&mut network);
    std::fs::create_dir(network.get_path(OBSERVER, "")).unwrap();
    let start_observer = |network: &mut TestNetwork| {
        let command = network.create_client_command(&format!(
            "observe --directory . --data-directory observer --listen {} \
             --server-certificate validator-0/api.pem --server-private-key validator-0/api.key \
             --allow-client validator-0/remaining.pem --client-member validator-0/remaining.pem=2 \
             --allow-client validator-0/removed.pem --client-member validator-0/removed.pem=3 \
             --allow-client validator-0/unassigned.pem",
            network.get_address(0, 1)
        ));
        network.spawn(OBSERVER, command);
        network.wait_for_log(OBSERVER, "observer started");
    };
    start_observer(&mut network);
    network.wait_for_log(OBSERVER, "no member is named for this client");
    let max_epoch = clients.start_readers().await;
    network.read_output(SUBMIT);
    let (epoch, remaining_epoch) = watch::channel(0);
    tokio::spawn(read_blocks(
        clients.remaining.clone(),
        watch::Sender::new(0),
        epoch,
    ));
    wait_until("the observer serves epoch 1", || {
        *remaining_epoch.borrow() == 1
    });
    clients.assert_only_remaining_is_admitted().await;

    network.stop_validator(OBSERVER, Signal::TERM);
    network.run_script("rm observer/epochs.log");
    (0..5).for_each(|id| network.signal_validator(id, Signal::STOP));
    start_observer(&mut network);
    assert_refusal(&clients.removed, "belongs to member 3").await;
    assert_eq!(*max_epoch.borrow(), 0);
}
