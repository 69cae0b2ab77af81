//! gRPC servers on loopback that share one log. Each request becomes a block at once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use morrow_api::proto::validator_server::{Validator, ValidatorServer};
use morrow_api::{
    Answer, HEARTBEAT_INTERVAL, MAX_REQUEST_BYTES, Node, NodeList, encode_results, proto,
};
use morrow_client::{Client, ClientConfig, Connector, FollowConfig, Follower, get_unix_ms};
use morrow_types::{
    BlockChunk, IdAge, LogPosition, Network, Parameters, Transfer, TransferId, TransferKey,
    TransferPage, ValidatorIndex,
};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::{ReceiverStream, TcpListenerStream};
use tonic::{Request, Response, Status, Streaming};

use super::{TestLog, split_block};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// It fails every call.
    Unavailable,
    /// It never returns from a call.
    Frozen,
    /// It sends heartbeats and the first chunk of a block, and nothing else.
    Stalling,
    /// It sends each block just within the client's stall timeout.
    Dripping,
    FalseExpired,
    /// It alters the sequence number in every receipt and block.
    Forging,
    /// It says expired, under the index of validator 0.
    Alias,
    /// It says expired, as a validator of another network.
    Foreign,
    /// It sends a result for no submission with each heartbeat.
    Flooding,
    /// It has pruned every block.
    Pruned,
    /// It omits a sender's last transfer from each list and count.
    Omitting,
    /// It lists a sender's first transfer in place of the last.
    Repeating,
    /// It says expired, and reports only the first block.
    Lagging,
    /// It reports a height that no block has.
    Exaggerating,
}

#[derive(Clone)]
struct MockValidator {
    index: ValidatorIndex,
    behavior: Behavior,
    log: Arc<Mutex<TestLog>>,
}

pub struct MockNetwork {
    pub network: Network,
    pub log: Arc<Mutex<TestLog>>,
    pub nodes: NodeList,
}

impl MockNetwork {
    /// The servers stop with the test's runtime.
    pub async fn start(behaviors: &[Behavior]) -> Self {
        let parameters = Parameters {
            block_interval_ms: 100,
            delay_bound_ms: 25,
            ..Parameters::default()
        };
        let log = TestLog::new(behaviors.len(), parameters);
        let (network, log) = (log.network, Arc::new(Mutex::new(log)));
        let mut nodes = Vec::new();
        for (index, &behavior) in network.iter_validators().zip(behaviors) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            nodes.push(Node {
                index,
                url: format!("http://{}", listener.local_addr().unwrap()),
                tls: None,
            });
            let service = ValidatorServer::new(MockValidator {
                index,
                behavior,
                log: log.clone(),
            });
            let service = service.max_decoding_message_size(MAX_REQUEST_BYTES);
            tokio::spawn(
                tonic::transport::Server::builder()
                    .serve_with_incoming(service, TcpListenerStream::new(listener)),
            );
        }
        Self {
            network,
            log,
            nodes: NodeList::new(nodes),
        }
    }

    /// Follows the log from the validators in index order.
    pub fn create_follower(&self, config: FollowConfig) -> Follower {
        let verifier = self.log.lock().unwrap().verifier.clone();
        let connect = |node: &Node| Connector::new(&node.url, None).unwrap();
        let connectors = self.nodes.nodes.iter().map(connect).collect();
        Follower::new(self.network, verifier, connectors, config)
    }

    pub fn create_client(&self, config: ClientConfig) -> Client {
        let verifier = self.log.lock().unwrap().verifier.clone();
        Client::new(self.network, verifier, &self.nodes, config).unwrap()
    }
}

impl MockValidator {
    async fn accept_call(&self) -> Result<(), Status> {
        match self.behavior {
            Behavior::Unavailable => Err(Status::unavailable("stopping\n\u{1b}[2J")),
            Behavior::Frozen => std::future::pending().await,
            _ => Ok(()),
        }
    }

    fn create_heartbeat(&self) -> proto::Heartbeat {
        let mut network_id = self.log.lock().unwrap().network.id.0;
        network_id[0] ^= u8::from(self.behavior == Behavior::Foreign);
        proto::Heartbeat {
            epoch: 0,
            network_id: network_id.to_vec().into(),
            validator_index: if self.behavior == Behavior::Alias {
                0
            } else {
                self.index.0.into()
            },
            is_ready: true,
        }
    }

    fn look_up(&self, key: TransferKey, id: TransferId) -> Answer {
        let log = self.log.lock().unwrap();
        match (self.behavior, log.find_receipt(key)) {
            (
                Behavior::FalseExpired | Behavior::Alias | Behavior::Foreign | Behavior::Lagging,
                _,
            ) => Answer::Expired,
            (Behavior::Pruned, _) => Answer::Pruned,
            (Behavior::Stalling, _) => Answer::NotYetKnown,
            (behavior, Some(mut receipt)) => {
                receipt.certified.header.first_sequence += u64::from(behavior == Behavior::Forging);
                Answer::Receipt(receipt)
            }
            _ if is_expired(&log.network, id) => Answer::Expired,
            _ => Answer::NotYetKnown,
        }
    }

    fn answer_submissions(
        &self,
        submissions: Vec<proto::Submission>,
    ) -> Vec<proto::SubmitStreamResponse> {
        let (tags, transfers): (Vec<u64>, Vec<Transfer>) = submissions
            .into_iter()
            .map(|submission| {
                (
                    submission.tag,
                    Transfer::decode(submission.transfer).unwrap(),
                )
            })
            .unzip();
        if matches!(self.behavior, Behavior::Honest | Behavior::Forging) {
            let mut log = self.log.lock().unwrap();
            let mut current = transfers.clone();
            current.retain(|transfer| !is_expired(&log.network, transfer.to_ref().get_id()));
            log.append_block(get_unix_ms(), &current);
        }
        self.create_first_block();
        let answers = transfers
            .iter()
            .map(Transfer::to_ref)
            .map(|transfer| self.look_up(transfer.compute_key(), transfer.get_id()));
        encode_results(tags.into_iter().zip(answers))
    }

    /// An expiry counts only with a header that names the current epoch.
    fn create_first_block(&self) {
        let mut log = self.log.lock().unwrap();
        if log.blocks.is_empty() {
            log.append_block(get_unix_ms(), &[]);
        }
    }

    async fn wait_for_chunks(&self, height: u64) -> Vec<BlockChunk> {
        loop {
            if let Some(block) = self.log.lock().unwrap().blocks.get(height as usize - 1) {
                return split_block(block, 2);
            }
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn is_expired(network: &Network, id: TransferId) -> bool {
    network.get_id_age(id.get_created_ms(), get_unix_ms()) == IdAge::Expired
}

#[tonic::async_trait]
impl Validator for MockValidator {
    type SubmitStreamStream = ReceiverStream<Result<proto::SubmitStreamResponse, Status>>;
    type StreamBlocksStream = ReceiverStream<Result<proto::BlockChunk, Status>>;

    async fn submit_stream(
        &self,
        request: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>, Status> {
        self.accept_call().await?;
        let (sender, receiver) = mpsc::channel(16);
        let (validator, mut requests) = (self.clone(), request.into_inner());
        let heartbeat = self.create_heartbeat();
        tokio::spawn(async move {
            let mut responses = Vec::new();
            while sender.send(Ok(heartbeat.clone().into())).await.is_ok() {
                for response in responses.drain(..) {
                    let _ = sender.send(Ok(response)).await;
                }
                match tokio::time::timeout(HEARTBEAT_INTERVAL, requests.message()).await {
                    Ok(Ok(Some(_))) if validator.behavior == Behavior::Stalling => {}
                    Ok(Ok(Some(request))) => {
                        responses = validator.answer_submissions(request.submissions)
                    }
                    Ok(_) => return,
                    Err(_) if validator.behavior == Behavior::Flooding => {
                        responses = encode_results([(0, Answer::Pruned)])
                    }
                    Err(_) => {}
                }
            }
        });
        Ok(Response::new(ReceiverStream::new(receiver)))
    }

    async fn get_receipt(
        &self,
        request: Request<proto::GetReceiptRequest>,
    ) -> Result<Response<proto::TransferResult>, Status> {
        self.accept_call().await?;
        let (sender, id) = request.into_inner().parse()?;
        self.create_first_block();
        Ok(Response::new(
            self.look_up(TransferKey::new(&sender, &id), id).into(),
        ))
    }

    async fn list_transfers(
        &self,
        request: Request<proto::ListTransfersRequest>,
    ) -> Result<Response<proto::ListTransfersResponse>, Status> {
        self.accept_call().await?;
        let ((sender, range), heartbeat) = (request.get_ref().parse()?, self.create_heartbeat());
        let blocks = self.log.lock().unwrap().blocks.clone();
        let mut receipts: Vec<_> = (blocks.iter())
            .flat_map(|block| (0..).map_while(|position| block.get_receipt(position)))
            .filter(|it| it.transfer.to_ref().get_sender() == sender && range.contains(&it.into()))
            .collect();
        match self.behavior {
            Behavior::Omitting | Behavior::Alias | Behavior::Foreign => drop(receipts.pop()),
            Behavior::Repeating => *receipts.last_mut().unwrap() = receipts[0].clone(),
            Behavior::Forging => receipts[0].certified.header.first_sequence += 1,
            Behavior::Pruned => return Err(Status::out_of_range("the block was pruned")),
            _ => {}
        }
        let certified = blocks.last().unwrap().certified;
        let page = TransferPage {
            transfer_count: receipts.len() as u64,
            receipts,
            end: LogPosition::from_height(certified.header.height.plus(1)),
            certified: Some(certified),
            is_last: true,
        };
        Ok(Response::new(proto::ListTransfersResponse {
            network_id: heartbeat.network_id,
            validator_index: heartbeat.validator_index,
            ..page.into()
        }))
    }

    async fn stream_blocks(
        &self,
        request: Request<proto::StreamBlocksRequest>,
    ) -> Result<Response<Self::StreamBlocksStream>, Status> {
        self.accept_call().await?;
        if self.behavior == Behavior::Pruned {
            return Err(Status::out_of_range("the block was pruned"));
        }
        let (sender, receiver) = mpsc::channel(1);
        let (validator, request) = (self.clone(), request.into_inner());
        tokio::spawn(async move {
            for height in request.from_height..=request.to_height.unwrap_or(u64::MAX) {
                for mut chunk in validator.wait_for_chunks(height).await {
                    chunk.certified.header.first_sequence +=
                        u64::from(validator.behavior == Behavior::Forging);
                    if sender.send(Ok(chunk.into())).await.is_err()
                        || validator.behavior == Behavior::Stalling
                    {
                        return sender.closed().await;
                    }
                }
                if validator.behavior == Behavior::Dripping {
                    sleep(Duration::from_millis(500)).await;
                }
            }
        });
        Ok(Response::new(ReceiverStream::new(receiver)))
    }

    async fn submit(
        &self,
        _: Request<proto::SubmitRequest>,
    ) -> Result<Response<proto::TransferResult>, Status> {
        Err(Status::unimplemented("the client submits on a stream"))
    }

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        let heartbeat = self.create_heartbeat();
        let height = match self.behavior {
            Behavior::Lagging => 1,
            Behavior::Exaggerating => u64::MAX,
            _ => self.log.lock().unwrap().blocks.len() as u64,
        };
        Ok(Response::new(proto::GetStatusResponse {
            network_id: heartbeat.network_id,
            validator_index: heartbeat.validator_index,
            is_ready: self.behavior != Behavior::Unavailable,
            durable_height: height,
            finalized_height: height,
            ..Default::default()
        }))
    }
}
