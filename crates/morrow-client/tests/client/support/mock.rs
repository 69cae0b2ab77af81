//! gRPC servers on loopback that share one log. Each request becomes a block at once.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use morrow_api::proto::membership_server::{Membership, MembershipServer};
use morrow_api::proto::validator_server::{Validator, ValidatorServer};
use morrow_api::{
    Answer, Claim, ClaimSigner, ExpiryKey, HEARTBEAT_INTERVAL, MAX_REQUEST_BYTES, Node, NodeList,
    encode_results, proto,
};
use morrow_client::{Client, ClientConfig, Connector, FollowConfig, Follower, get_unix_ms};
use morrow_crypto::SigningKey;
use morrow_types::{
    BlockChunk, DurableBlock, Handover, IdAge, LogPosition, LogVerifier, Network, Parameters,
    Transfer, TransferId, TransferKey, TransferPage, ValidatorIndex, encode,
};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::{ReceiverStream, TcpListenerStream};
use tonic::{Request, Response, Status, Streaming};

use super::{TestLog, deal_members, split_block};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// It fails every call but that for its status.
    Unavailable,
    /// It fails the call for its status too.
    Stopped,
    /// It never returns from a call.
    Frozen,
    /// It sends heartbeats and the first chunk of a block, and nothing else.
    Stalling,
    /// It sends each block just within the client's stall timeout.
    Dripping,
    FalseExpired,
    /// It alters the sequence number in every receipt and block.
    Forging,
    /// It says expired, under the index and the key of validator 0.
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
    /// It says expired, and reports only the first block and epoch 0.
    Lagging,
    /// It reports a height that no block has.
    Exaggerating,
    /// It says expired and omits transfers, under its listed index but with no member's key.
    Impersonating,
    /// It says expired, with its signature for another transfer.
    Replaying,
    /// It reports that it is not ready.
    Unready,
    /// It lacks the block at this height.
    Gap(u64),
    /// It accepts block streams and sends nothing.
    Isolated,
    /// It sends a chunk every 50 ms.
    Throttled,
    /// It has pruned every block, and sends its status after this many milliseconds.
    SlowStatus(u64),
    /// It says expired, and serves the log and the handover from before the latest generation.
    Abandoned {
        is_ready: bool,
    },
    /// It serves the blocks and the receipts from before the latest generation.
    AbandonedReceipts,
    /// It serves an abandoned receipt, also in place of the last one of a list, and sends no block.
    ReceiptReplaying,
}

#[derive(Clone)]
struct MockValidator {
    index: ValidatorIndex,
    behavior: Behavior,
    key: SigningKey,
    call_count: Arc<AtomicUsize>,
    log: Arc<Mutex<TestLog>>,
}

pub struct MockNetwork {
    pub network: Network,
    pub log: Arc<Mutex<TestLog>>,
    pub nodes: NodeList,
    /// That of the genesis file from which new clients start.
    verifier: LogVerifier,
    call_counts: Vec<Arc<AtomicUsize>>,
}

impl MockNetwork {
    /// The servers stop with the test's runtime.
    pub async fn start(behaviors: &[Behavior]) -> Self {
        Self::start_with_founders(behaviors, behaviors.len()).await
    }

    /// The validators after the first `founder_count` join in epoch 1.
    pub async fn start_with_founders(behaviors: &[Behavior], founder_count: usize) -> Self {
        Self::start_with_delay_bound(behaviors, founder_count, 25).await
    }

    pub async fn start_with_delay_bound(
        behaviors: &[Behavior],
        founder_count: usize,
        delay_bound_ms: u64,
    ) -> Self {
        let parameters = Parameters {
            block_interval_ms: 100,
            delay_bound_ms,
            ..Parameters::default()
        };
        let mut log = TestLog::new(founder_count, parameters);
        let verifier = (*log.verifier).clone();
        if behaviors.len() > founder_count {
            log.grow_network(behaviors.len());
        }
        let (_, keys) = deal_members(behaviors.len());
        let (network, log) = (log.network, Arc::new(Mutex::new(log)));
        let (mut nodes, mut call_counts) = (Vec::new(), Vec::new());
        for (index, &behavior) in (0..).map(ValidatorIndex).zip(behaviors) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            nodes.push(Node {
                index,
                url: format!("http://{}", listener.local_addr().unwrap()),
                tls: None,
            });
            let key = match behavior {
                Behavior::Alias => keys[0].clone(),
                Behavior::Impersonating => SigningKey::from_seed([index.0 as u8; 32]),
                _ => keys[index.as_usize()].clone(),
            };
            let validator = MockValidator {
                index,
                behavior,
                key,
                call_count: Arc::default(),
                log: log.clone(),
            };
            call_counts.push(validator.call_count.clone());
            let service = ValidatorServer::new(validator.clone());
            tokio::spawn(
                tonic::transport::Server::builder()
                    .add_service(service.max_decoding_message_size(MAX_REQUEST_BYTES))
                    .add_service(MembershipServer::new(validator))
                    .serve_with_incoming(TcpListenerStream::new(listener)),
            );
        }
        Self {
            network,
            log,
            nodes: NodeList::new(nodes),
            verifier,
            call_counts,
        }
    }

    /// Returns the number of calls to the validator at `index`, without those for its status.
    pub fn count_calls(&self, index: usize) -> usize {
        self.call_counts[index].load(Ordering::SeqCst)
    }

    /// Gives later clients a genesis file with the log's generations and keys.
    pub fn install_genesis(&mut self) {
        let log = self.log.lock().unwrap();
        (self.network, self.verifier) = (log.network, (*log.verifier).clone());
        self.verifier.trust_learned_keys();
    }

    pub fn create_verifier(&self) -> Arc<LogVerifier> {
        Arc::new(self.verifier.clone())
    }

    /// Follows the log from the validators in index order.
    pub fn create_follower(&self, config: FollowConfig) -> Follower {
        let verifier = self.create_verifier();
        let connect = |node: &Node| Connector::new(&node.url, None).unwrap();
        let connectors = self.nodes.nodes.iter().map(connect).collect();
        Follower::new(self.network, verifier, connectors, config)
    }

    pub fn create_client(&self, config: ClientConfig) -> Client {
        let verifier = self.create_verifier();
        Client::new(self.network, verifier, &self.nodes, config).unwrap()
    }
}

impl MockValidator {
    async fn accept_call(&self) -> Result<(), Status> {
        self.call_count.fetch_add(1, Ordering::SeqCst);
        match self.behavior {
            Behavior::Unavailable | Behavior::Stopped => {
                Err(Status::unavailable("stopping\n\u{1b}[2J"))
            }
            Behavior::Frozen => std::future::pending().await,
            _ => Ok(()),
        }
    }

    fn get_own_handover<'a>(&self, log: &'a TestLog) -> Option<&'a Handover> {
        match self.behavior {
            Behavior::Lagging => None,
            Behavior::Abandoned { .. } => log.previous_handover.as_ref(),
            Behavior::AbandonedReceipts if log.network.generation == log.network.id => {
                log.previous_handover.as_ref()
            }
            Behavior::AbandonedReceipts => log.previous_handover.as_ref().or(log.handover.as_ref()),
            _ => log.handover.as_ref(),
        }
    }

    fn create_signer(&self) -> ClaimSigner {
        let log = self.log.lock().unwrap();
        let mut network = log.network;
        network.id.0[0] ^= u8::from(self.behavior == Behavior::Foreign);
        if matches!(
            self.behavior,
            Behavior::Foreign | Behavior::Abandoned { .. } | Behavior::AbandonedReceipts
        ) {
            network.generation = network.id;
        }
        ClaimSigner {
            network,
            epoch: self.get_own_handover(&log).map_or(0, Handover::get_epoch),
            key: self.key.clone(),
        }
    }

    fn create_heartbeat(&self) -> proto::Heartbeat {
        let ClaimSigner { network, epoch, .. } = self.create_signer();
        proto::Heartbeat {
            delay_estimate_ms: 0,
            credit_bytes_per_second: 0,
            epoch,
            generation: network.generation.0.to_vec().into(),
            network_id: network.id.0.to_vec().into(),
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
                Behavior::FalseExpired
                | Behavior::Alias
                | Behavior::Foreign
                | Behavior::Lagging
                | Behavior::Impersonating
                | Behavior::Replaying
                | Behavior::Abandoned { .. },
                _,
            ) => Answer::Expired,
            (Behavior::Pruned | Behavior::SlowStatus(_), _) => Answer::Pruned,
            (Behavior::AbandonedReceipts, _) => (log.previous_blocks.iter())
                .filter_map(|block| block.get_receipt(0))
                .find(|receipt| receipt.transfer.to_ref().compute_key() == key)
                .map_or(Answer::NotYetKnown, Answer::Receipt),
            (Behavior::ReceiptReplaying, None) => Answer::Receipt(log.get_abandoned_receipt()),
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
        let answers = transfers
            .iter()
            .map(Transfer::to_ref)
            .map(|transfer| self.look_up(transfer.compute_key(), transfer.get_id()));
        let keys = transfers
            .iter()
            .map(|it| self.choose_signed_key(it.to_ref().into()));
        self.create_signer()
            .encode_results(tags.into_iter().zip(answers), keys)
    }

    fn choose_signed_key(&self, requested: ExpiryKey) -> ExpiryKey {
        match self.behavior {
            Behavior::Replaying => {
                ExpiryKey::new(&self.key.public_key(), &TransferId::new(0, &[0; 10]))
            }
            _ => requested,
        }
    }

    fn list_blocks(&self) -> Vec<Arc<DurableBlock>> {
        let log = self.log.lock().unwrap();
        match self.behavior {
            Behavior::Abandoned { .. } | Behavior::AbandonedReceipts => log.previous_blocks.clone(),
            _ => log.blocks.clone(),
        }
    }

    async fn wait_for_chunks(&self, height: u64) -> Vec<BlockChunk> {
        loop {
            if let Some(block) = self.list_blocks().get(height as usize - 1) {
                self.log.lock().unwrap().streamed_block_count += 1;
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
        let answer = self.look_up(TransferKey::new(&sender, &id), id);
        let key = self.choose_signed_key(ExpiryKey::new(&sender, &id));
        Ok(Response::new(
            self.create_signer().encode_result(answer, Some(key)),
        ))
    }

    async fn list_transfers(
        &self,
        request: Request<proto::ListTransfersRequest>,
    ) -> Result<Response<proto::ListTransfersResponse>, Status> {
        self.accept_call().await?;
        let ((sender, range), heartbeat) = (request.get_ref().parse()?, self.create_heartbeat());
        let blocks = self.list_blocks();
        let mut receipts: Vec<_> = (blocks.iter())
            .flat_map(|block| (0..).map_while(|position| block.get_receipt(position)))
            .filter(|it| it.transfer.to_ref().get_sender() == sender && range.contains(&it.into()))
            .collect();
        match self.behavior {
            Behavior::Omitting | Behavior::Alias | Behavior::Foreign | Behavior::Impersonating => {
                drop(receipts.pop())
            }
            Behavior::Repeating => *receipts.last_mut().unwrap() = receipts[0].clone(),
            Behavior::ReceiptReplaying => {
                *receipts.last_mut().unwrap() = self.log.lock().unwrap().get_abandoned_receipt()
            }
            Behavior::Forging => receipts[0].certified.header.first_sequence += 1,
            Behavior::Pruned => return Err(Status::out_of_range("the block was pruned")),
            _ => {}
        }
        let certified = blocks.last().unwrap().certified;
        let mut page = TransferPage {
            transfer_count: receipts.len() as u64,
            receipts,
            end: LogPosition::from_height(certified.header.height.plus(1)),
            certified: Some(certified),
            is_last: true,
        };
        if self.behavior == Behavior::Exaggerating {
            (page.end, page.certified) = (LogPosition::END, None);
        }
        let claim = Claim::from_count(&sender, range.start..page.end, page.transfer_count);
        Ok(Response::new(proto::ListTransfersResponse {
            signature: Some(self.create_signer().sign_claim(&claim)),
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
            if matches!(
                validator.behavior,
                Behavior::Isolated | Behavior::ReceiptReplaying
            ) {
                return sender.closed().await;
            }
            for height in request.from_height..=request.to_height.unwrap_or(u64::MAX) {
                if validator.behavior == Behavior::Gap(height) {
                    return drop(
                        sender
                            .send(Err(Status::out_of_range("the block was pruned")))
                            .await,
                    );
                }
                for mut chunk in validator.wait_for_chunks(height).await {
                    chunk.certified.header.first_sequence +=
                        u64::from(validator.behavior == Behavior::Forging);
                    if sender.send(Ok(chunk.into())).await.is_err()
                        || validator.behavior == Behavior::Stalling
                    {
                        return sender.closed().await;
                    }
                    if validator.behavior == Behavior::Throttled {
                        sleep(Duration::from_millis(50)).await;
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

    async fn submit_batch(
        &self,
        _: Request<proto::SubmitBatchRequest>,
    ) -> Result<Response<proto::SubmitBatchResponse>, Status> {
        Err(Status::unimplemented("the client submits on a stream"))
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        if self.behavior == Behavior::Stopped {
            return Err(Status::unavailable("stopped"));
        }
        if let Behavior::SlowStatus(delay_ms) = self.behavior {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let heartbeat = self.create_heartbeat();
        let height = match self.behavior {
            Behavior::Lagging => 1,
            Behavior::Exaggerating => u64::MAX,
            _ => self.list_blocks().len() as u64,
        };
        let mut status = proto::GetStatusResponse {
            epoch: heartbeat.epoch,
            generation: heartbeat.generation,
            network_id: heartbeat.network_id,
            validator_index: heartbeat.validator_index,
            members: vec![heartbeat.validator_index],
            is_ready: !self.log.lock().unwrap().is_halted
                && !matches!(
                    self.behavior,
                    Behavior::Unavailable
                        | Behavior::Unready
                        | Behavior::Abandoned { is_ready: false }
                ),
            durable_height: height,
            finalized_height: height,
            first_height: u64::from(self.behavior == Behavior::Pruned) * height.saturating_add(2),
            ..Default::default()
        };
        if let Ok(nonce) = request.get_ref().nonce[..].try_into() {
            status.signature = Some(
                self.create_signer()
                    .sign_claim(&Claim::from_status(nonce, &status)),
            );
        }
        Ok(Response::new(status))
    }
}

#[tonic::async_trait]
impl Membership for MockValidator {
    async fn get_handover(
        &self,
        _: Request<proto::GetHandoverRequest>,
    ) -> Result<Response<proto::GetHandoverResponse>, Status> {
        let log = self.log.lock().unwrap();
        let handover = self.get_own_handover(&log);
        Ok(Response::new(proto::GetHandoverResponse {
            handover: handover.map(encode).unwrap_or_default().into(),
            genesis: encode(&log.genesis).into(),
            digest: Vec::from_iter(
                handover
                    .iter()
                    .flat_map(|it| it.certified.header.compute_digest().0),
            )
            .into(),
        }))
    }

    async fn get_generation(
        &self,
        _: Request<proto::GetGenerationRequest>,
    ) -> Result<Response<proto::GetGenerationResponse>, Status> {
        let generation = self
            .log
            .lock()
            .unwrap()
            .genesis
            .generations
            .last()
            .map(encode);
        Ok(Response::new(proto::GetGenerationResponse {
            generation: generation.unwrap_or_default().into(),
        }))
    }

    async fn submit_package(
        &self,
        _: Request<proto::SubmitPackageRequest>,
    ) -> Result<Response<proto::SubmitPackageResponse>, Status> {
        Err(Status::unimplemented("the tests submit no package"))
    }

    async fn list_member_records(
        &self,
        _: Request<proto::ListMemberRecordsRequest>,
    ) -> tonic::Result<Response<proto::ListMemberRecordsResponse>> {
        Ok(Response::new(Default::default()))
    }

    async fn get_membership(
        &self,
        _: Request<proto::GetMembershipRequest>,
    ) -> Result<Response<proto::GetMembershipResponse>, Status> {
        Err(Status::unimplemented("the client believes no such report"))
    }
}
