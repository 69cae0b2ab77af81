//! Transfers that `morrow submit` cannot produce, built from the documented layout alone.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use futures::future::join_all;
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{Answer, proto};
use morrow_client::get_unix_ms;
use morrow_types::TransferId;
use sha2::{Digest, Sha512};

use crate::support::*;

const DOMAIN: &[u8] = b"morrow/v1/transfer";

fn create_contents(sender: &[u8; 32], id_byte: u8) -> Vec<u8> {
    let id = TransferId::new(get_unix_ms(), &[id_byte; 10]);
    let (receiver, amount, memo_length) = ([7; 32], 100u64.to_le_bytes(), [0; 2]);
    [
        &id.as_bytes()[..],
        sender,
        &receiver,
        &amount,
        b"EUR",
        &memo_length,
    ]
    .concat()
}

/// Returns `contents` with an Ed25519 signature whose nonce is `nonce` instead of a hash.
fn sign_with_nonce(network_id: &[u8], secret: Scalar, nonce: u64, contents: &[u8]) -> Vec<u8> {
    let commitment = EdwardsPoint::mul_base(&nonce.into()).compress().to_bytes();
    let (sender, epoch) = (&contents[16..48], [0; 8]);
    let length = u32::try_from(DOMAIN.len()).unwrap().to_le_bytes();
    let input = [
        &commitment[..],
        sender,
        &length,
        DOMAIN,
        network_id,
        &epoch,
        contents,
    ]
    .concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).into());
    let response = Scalar::from(nonce) + challenge * secret;
    [contents, &commitment, response.as_bytes()].concat()
}

async fn connect(
    network: &TestNetwork,
    index: usize,
) -> ValidatorClient<tonic::transport::Channel> {
    let url = format!("http://{}", network.get_address(index, 1));
    let endpoint = tonic::transport::Endpoint::from_shared(url).unwrap();
    ValidatorClient::new(endpoint.timeout(TIMEOUT).connect().await.unwrap())
}

async fn get_network_id(network: &TestNetwork) -> Vec<u8> {
    let status = connect(network, 0)
        .await
        .get_status(proto::GetStatusRequest::default())
        .await;
    status.unwrap().into_inner().network_id.to_vec()
}

/// Submits `transfer` to validator `index` alone, and repeats it while the answer is `busy`.
async fn submit(network: &TestNetwork, index: usize, transfer: &[u8]) -> Answer {
    let mut stub = connect(network, index).await;
    let retry = async {
        loop {
            let transfer = transfer.to_vec().into();
            let response = stub.submit(proto::SubmitRequest { transfer }).await;
            match response.unwrap().into_inner().try_into().unwrap() {
                Answer::Busy(_) => tokio::time::sleep(TIMEOUT / 1000).await,
                answer => return answer,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, retry).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfer_with_two_valid_signatures_is_ordered_once_with_the_same_bytes() {
    const TRANSFER_COUNT: u8 = 8;
    let network = TestNetwork::start(&[]);
    let network_id = get_network_id(&network).await;
    let secret = Scalar::from(12_345u64);
    let sender = EdwardsPoint::mul_base(&secret).compress().to_bytes();
    let submit_to_both_halves = async |id_byte| {
        let contents = create_contents(&sender, id_byte);
        let versions = [1, 2].map(|nonce| sign_with_nonce(&network_id, secret, nonce, &contents));
        let submissions =
            (0..VALIDATOR_COUNT).map(|index| submit(&network, index, &versions[index % 2]));
        let answers = join_all(submissions).await;
        assert!(
            answers.iter().all(|answer| *answer == answers[0]),
            "{answers:?}"
        );
        let Answer::Receipt(receipt) = answers[0].clone() else {
            panic!("expected a receipt, got {:?}", answers[0]);
        };
        receipt
    };
    let receipts = join_all((0..TRANSFER_COUNT).map(submit_to_both_halves)).await;

    // A second copy could be in a later block than the receipt.
    let height = get_max_height(&receipts) + 3;
    let expected = network.read_blocks(0, height);
    assert_eq!(
        expected.matches("\"sequence\"").count(),
        usize::from(TRANSFER_COUNT)
    );
    for index in 1..VALIDATOR_COUNT {
        assert_eq!(network.read_blocks(index, height), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_order_senders_are_refused_at_admission() {
    let network = TestNetwork::start(&[]);
    let network_id = get_network_id(&network).await;
    // The all-zero key is among these. ZIP-215 accepts a signature by the secret 0 for each.
    for point in EIGHT_TORSION {
        let contents = create_contents(point.compress().as_bytes(), 0);
        let transfer = sign_with_nonce(&network_id, Scalar::ZERO, 1, &contents);
        let answer = submit(&network, 0, &transfer).await;
        assert!(matches!(answer, Answer::Invalid(_)), "{answer:?}");
    }
}
