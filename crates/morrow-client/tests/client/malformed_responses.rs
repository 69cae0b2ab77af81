//! Responses that attack the client's process instead of its results.

use std::convert::Infallible;

use http_body_util::{BodyExt, Empty};
use morrow_api::{decode_block_receipts, proto};
use morrow_client::Connector;
use morrow_types::{BlockChunk, Parameters, Receipt};
use prost::bytes::Bytes;
use tokio::net::TcpListener;
use tokio_stream::wrappers::TcpListenerStream;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Response};

use crate::support::{START_UNIX_MS, TestLog, sign_transfers, split_block};

#[tokio::test]
async fn status_details_that_are_not_base64_are_an_ordinary_error() {
    for is_trailer in [false, true] {
        let respond = move |_| async move {
            let fields = HeaderMap::from_iter([
                (Status::GRPC_STATUS, "14".parse().unwrap()),
                (Status::GRPC_STATUS_DETAILS, "!".parse().unwrap()),
            ]);
            let mut response = Response::new(Body::empty());
            if is_trailer {
                let body = Empty::<Bytes>::new().with_trailers(async { Some(Ok(fields)) });
                *response.body_mut() = Body::new(body);
            } else {
                *response.headers_mut() = fields;
            }
            Ok::<_, Infallible>(response)
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = tonic::transport::Server::builder();
        tokio::spawn(
            server
                .serve_with_incoming(tower::service_fn(respond), TcpListenerStream::new(listener)),
        );
        let error = Connector::new(&url, None)
            .unwrap()
            .get_status()
            .await
            .unwrap_err();
        assert!(error.to_string().contains("Unavailable"), "{error}");
    }
}

/// Returns whether the result of `convert` keeps the received bytes of `message` allocated.
fn retains_message<M: prost::Message + Default, T>(message: M, convert: impl Fn(M) -> T) -> bool {
    let bytes = Bytes::from(message.encode_to_vec());
    let _value = convert(M::decode(bytes.clone()).unwrap());
    !bytes.is_unique()
}

#[test]
fn decoded_values_release_their_message() {
    let mut log = TestLog::new(4, Parameters::default());
    let block = log.append_block(START_UNIX_MS, &sign_transfers(&log.network, 0..2));
    let chunk = proto::BlockChunk::from(split_block(&block, 1).remove(0));
    assert!(!retains_message(chunk, |it| BlockChunk::try_from(it).unwrap()));
    let receipt = proto::Receipt::from(block.get_receipt(0).unwrap());
    assert!(!retains_message(receipt.clone(), |it| Receipt::try_from(
        it
    )
    .unwrap()));
    let receipts = proto::BlockReceipts {
        certified: receipt.certified,
        entries: vec![proto::ReceiptEntry {
            transfer: receipt.transfer,
            ..Default::default()
        }],
    };
    assert!(!retains_message(receipts, |it| decode_block_receipts(it).unwrap()));
}
