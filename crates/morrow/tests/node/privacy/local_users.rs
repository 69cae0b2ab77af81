//! The API without TLS, on a network from the ceremony.

use morrow_api::proto::StreamBlocksRequest;
use morrow_client::Connector;
use rustix::process::{Signal, Uid, geteuid};
use tonic::{Code, Status};

use crate::observer::OBSERVER;
use crate::support::*;

const OTHER_USER_ID: u32 = 65_534;

/// Reads the first block from the process at `index`, on a thread that runs as `user_id`.
fn read_block_as_user(network: &TestNetwork, index: usize, user_id: Uid) -> Result<(), Status> {
    let read_block = async {
        let request = StreamBlocksRequest {
            from_height: 1,
            to_height: Some(1),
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

#[test]
fn ceremony_network_serves_only_its_own_and_listed_users() {
    let mut network = TestNetwork::reserve();
    let mut rehearsal = create_command(&["dkg"]);
    rehearsal.args(network.create_network_command("rehearse").get_args());
    assert!(rehearsal.output().unwrap().status.success());
    network.start_validators(0..3);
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

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_plaintext_client_submits_to_any_listener_on_the_port() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut channel = morrow_client::Connector::new(&url, None)
        .unwrap()
        .open_channel();
    let request = morrow_api::proto::SubmitRequest {
        transfer: "payment".into(),
    };
    let receive_request = async {
        let socket = listener.accept().await.unwrap().0;
        h2::server::handshake(socket)
            .await
            .ok()?
            .accept()
            .await?
            .ok()
    };
    let is_received = tokio::select! {
        received = receive_request => received.is_some(),
        _ = channel.submit(request) => false,
    };
    assert!(
        !is_received,
        "known issue: the listener has proved no identity"
    );
}
