//! The API without TLS, on a network from the ceremony.

use morrow_api::proto::StreamBlocksRequest;
use morrow_client::Connector;
use rustix::process::{Signal, Uid, geteuid};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tonic::{Code, Status};

use crate::observer::OBSERVER;
use crate::payments::Account;
use crate::support::*;

const OTHER_USER_ID: u32 = 65_534;

/// Reads the first block from the process at `index`, on a thread that runs as `user_id`.
fn read_block_as_user(network: &TestNetwork, index: usize, user_id: Uid) -> Result<(), Status> {
    let read_block = async {
        let request = StreamBlocksRequest {
            from_height: 1,
            to_height: Some(1),
            is_header_only: false,
        };
        let url = format!("http://{}", network.get_address(index, 1));
        let response = Connector::new(&url, None)
            .unwrap()
            .open_channel()
            .stream_blocks(request)
            .await?;
        assert!(response.into_inner().message().await?.is_some());
        Ok(())
    };
    let run_as_user = || {
        rustix::thread::set_thread_uid(user_id).unwrap();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build().unwrap().block_on(read_block)
    };
    std::thread::scope(|scope| scope.spawn(run_as_user).join().unwrap())
}

fn start_rehearsal() -> TestNetwork {
    let mut network = TestNetwork::reserve();
    let mut rehearsal = create_command(&["dkg"]);
    rehearsal.args(network.create_network_command("rehearse").get_args());
    assert!(rehearsal.output().unwrap().status.success());
    network.start_validators(0..3);
    network
}

#[test]
fn ceremony_network_serves_only_its_own_and_listed_users() {
    let mut network = start_rehearsal();
    network.start_observer("");
    for index in [0, OBSERVER] {
        read_block_as_user(&network, index, geteuid()).unwrap();
    }
    if !geteuid().is_root() {
        return eprintln!("the steps as another user are skipped, because they need root");
    }

    let read_as_other_user = || read_block_as_user(&network, 0, Uid::from_raw(OTHER_USER_ID));
    let error = read_as_other_user().unwrap_err();
    assert_eq!(error.code(), Code::PermissionDenied, "{error}");
    assert!(error.message().contains("api.allowed_user_ids"), "{error}");

    network.edit_config(0, |config| {
        config.api.allowed_user_ids = Some(vec![OTHER_USER_ID])
    });
    network.signal_validator(0, Signal::HUP);
    network.wait_for_log(0, "configuration reloaded");
    read_as_other_user().unwrap();
    assert!(read_block_as_user(&network, 0, Uid::from_raw(OTHER_USER_ID - 1)).is_err());

    let other_user = Uid::from_raw(OTHER_USER_ID);
    let error = read_block_as_user(&network, OBSERVER, other_user).unwrap_err();
    assert_eq!(error.code(), Code::PermissionDenied, "{error}");
    network.stop_validator(OBSERVER, Signal::TERM);
    network.start_observer(&format!("--allow-user-id {OTHER_USER_ID}"));
    read_block_as_user(&network, OBSERVER, other_user).unwrap();
}

#[test]
fn listener_of_another_user_gets_no_transfer() {
    if !geteuid().is_root() {
        return eprintln!("the test is skipped, because a socket of another user needs root");
    }
    let network = start_rehearsal();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    std::os::unix::fs::fchown(&listener, Some(OTHER_USER_ID), None).unwrap();
    let (address, target) = (listener.local_addr().unwrap(), network.get_address(0, 1));
    runtime.spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let account = Account::generate(&network, "bank");
    let line = format!("{} --node http://{address}", account.format_single("r1", 1));
    let output = network.run_client(&format!("{line} --timeout 5"));
    assert_failure(&output, 1, "MORROW_SERVER_USER_IDS=65534");
    account.assert_paid(&network, []);
    let id = morrow_types::TransferId::new(morrow_client::get_unix_ms(), &[0; 10]);
    let sender = morrow_crypto::SigningKey::from_seed([1; 32]).public_key();
    let lookup = format!(
        "receipt --sender {sender} --id {id} --genesis genesis.json --node http://{address}"
    );
    assert_failure(
        &network.run_client(&lookup),
        1,
        "MORROW_SERVER_USER_IDS=65534",
    );
    crate::gateway::wait_for_unready_reason(
        &network,
        &account,
        &format!("--node http://{address}"),
        "untrusted local user",
    );
    let mut command = network.create_client_command(&line);
    let output = command.env("MORROW_SERVER_USER_IDS", "1, 65534").output();
    assert!(output.unwrap().status.success());
}
