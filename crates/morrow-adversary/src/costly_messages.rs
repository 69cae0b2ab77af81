//! One message of every kind, built to make its recipient verify, store or send as much as it can.
//!
//! Lists are as long as the channel allows, requests name things that exist, and claims are new and
//! close to the current view, so that no cheap check discards them.

use std::sync::Arc;

use morrow_core::get_rank_count;
use morrow_crypto::Signature;
use morrow_types::*;

use crate::lane::HostileLane;
use crate::member::Member;
use crate::reports::create_statements;

/// What a message's other fields and its envelope may take of its channel's limit.
const RESERVED_BYTES: usize = 1_024;

/// One builder for each variant of [`Message`], in their order.
pub(crate) const BUILDERS: &[fn(&mut MessageFactory) -> Message] = &[
    |_| Message::Heartbeat(Progress::default()),
    |factory| Message::Propose {
        rank: factory.draw_rank(),
        proposal: factory.create_proposal(),
    },
    |factory| Message::Repropose {
        view: factory.draw_view(),
        rank: factory.draw_rank(),
        digest: factory.member.draw_digest(),
    },
    |factory| Message::Vote(factory.create_vote()),
    |factory| Message::Certificate(factory.forge_certificate()),
    |factory| Message::Ready(factory.draw_view()),
    |factory| Message::GetCertificates {
        first: factory.finality.proposal.view,
        last: View(u64::MAX),
    },
    |factory| Message::GetProposal {
        view: factory.finality.proposal.view,
        digest: factory.header.certified.header.proposal,
    },
    |factory| Message::Proposal(factory.create_proposal()),
    |factory| Message::Batch(factory.create_batch()),
    |factory| factory.forge_shard(),
    |factory| Message::Report(factory.create_report(Channel::Control)),
    |_| Message::GetReports,
    |factory| Message::ReportSnapshot(factory.create_report(Channel::Bulk)),
    |factory| Message::GetBatch {
        id: factory.batch,
        base_index: 0,
    },
    |factory| Message::FetchedBatch {
        batch: factory.create_batch(),
        ancestors: Vec::new(),
    },
    |factory| Message::GetBlock {
        height: factory.draw_height(),
        position: 0,
    },
    |factory| Message::BlockChunk(factory.forge_chunk()),
    |factory| Message::BlockUnavailable {
        height: factory.draw_height(),
        held_height: factory.draw_height(),
        last_height: Height(u64::MAX),
    },
    |factory| Message::RestartQuery {
        nonce: factory.draw_id(),
    },
    |factory| Message::RestartAnswer(factory.forge_restart_answer()),
    |factory| Message::Probe(factory.member.random.u64(..)),
    |factory| Message::ProbeAcknowledgement(factory.member.random.u64(..)),
    |factory| Message::HealthQuery {
        claim: factory.create_claim(),
        sent_at_ns: 0,
    },
    |factory| Message::HealthAnswer {
        claim: factory.create_claim(),
        query_run_id: factory.samples.run_id,
        query_sent_at_ns: 0,
    },
    |factory| Message::DuplicateInstanceChallenge(factory.draw_id()),
    |factory| Message::DuplicateInstanceProof {
        run_id: factory.samples.run_id,
        shares: factory.create_vote().shares,
    },
    |factory| Message::EpochStatus(factory.create_epoch_status()),
    |factory| Message::GetPackage(factory.member.draw_digest()),
    |factory| Message::Package(factory.forge_package()),
    |_| Message::GetHandover,
    |factory| Message::Handover(factory.forge_handover()),
    |factory| Message::Accusations(factory.create_accusations()),
    |_| Message::GetEarlierHandover(1),
    |factory| {
        Message::GetSenderSummaries(Arc::new(SenderSummaryQuery {
            heights: 1..factory.draw_height().0,
            first_prefix: 0,
        }))
    },
    |_| Message::SenderSummaries(Arc::default()),
    |factory| Message::GetHistory {
        heights: 1..factory.draw_height().0,
        position: 0,
    },
    |_| Message::History(Arc::default()),
    |factory| Message::Evidence(factory.forge_evidence().into()),
    |factory| {
        let evidence = factory.forge_evidence();
        Message::EvidenceCopy(Arc::new(EvidenceCopy { epoch: 0, evidence }))
    },
    |factory| Message::ClockQuery {
        nonce: factory.draw_id(),
    },
    |factory| Message::ClockAnswer {
        nonce: factory.draw_id(),
        witnessed_ms: u64::MAX,
    },
    |factory| Message::CandidateHeld {
        view: factory.draw_view(),
        rank: factory.draw_rank(),
    },
    |_| Message::PauseLiveData(true),
    |_| Message::BatchPending(0),
    |_| Message::Credit(0),
    |factory| Message::GetAncestors {
        view: factory.finality.proposal.view,
        digest: factory.header.certified.header.proposal,
        base_view: factory.finality.proposal.parent_view,
    },
    |factory| {
        let proposal = factory.create_proposal();
        let count = count_entries(Channel::Bulk, encode(&proposal).len());
        Message::Ancestors(Arc::new(vec![proposal; count]))
    },
    // An empty query asks for every document.
    |_| Message::Documents(Arc::new(DocumentMessage::Query(Vec::new()))),
];

/// Real values that a member has seen.
#[derive(Default)]
pub(crate) struct Samples {
    lane: HostileLane,
    block: Option<(Checkpoint, Finality)>,
    batch: Option<BatchId>,
    /// The target's.
    nonce: [u8; 16],
    run_id: RunId,
}

impl Samples {
    /// Observes a message of the target.
    pub fn observe_message(&mut self, message: &Message) {
        match message {
            Message::RestartQuery { nonce } => self.nonce = *nonce,
            Message::HealthQuery { claim, .. } => self.run_id = claim.run_id,
            Message::Report(report) => self.batch = report.held.last().copied().or(self.batch),
            _ => {}
        }
    }

    pub fn observe_block(&mut self, member: &Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        if let Some(finality) = block.finality.clone() {
            let header = Checkpoint {
                certified: block.certified,
                lane_indexes: block.lane_indexes.clone(),
            };
            self.block = Some((header, finality));
        }
    }

    /// Returns `None` until a block and a batch were seen.
    pub fn create_factory<'a>(&'a self, member: &'a mut Member) -> Option<MessageFactory<'a>> {
        let (header, finality) = self.block.as_ref()?;
        Some(MessageFactory {
            member,
            samples: self,
            header,
            finality,
            batch: self.batch?,
        })
    }
}

pub(crate) struct MessageFactory<'a> {
    member: &'a mut Member,
    samples: &'a Samples,
    header: &'a Checkpoint,
    finality: &'a Finality,
    batch: BatchId,
}

/// Returns how many entries of `entry_bytes` fit in one message of `channel`.
fn count_entries(channel: Channel, entry_bytes: usize) -> usize {
    (channel.get_max_message_bytes() - RESERVED_BYTES) / entry_bytes
}

impl MessageFactory<'_> {
    fn forge_evidence(&mut self) -> Evidence {
        Evidence::InvalidShare {
            signer: ValidatorIndex(0),
            vote: self.create_vote(),
        }
    }

    fn draw_view(&mut self) -> View {
        self.member.view.minus(2).plus(self.member.random.u64(..12))
    }

    fn draw_height(&mut self) -> Height {
        Height((self.member.random).u64(1..=self.header.certified.header.height.0))
    }

    fn draw_rank(&mut self) -> u8 {
        (self.member.random).u8(..get_rank_count(&self.member.network).max(1))
    }

    fn draw_validator(&mut self) -> ValidatorIndex {
        ValidatorIndex((self.member.random).u16(..self.member.network.validator_count as u16))
    }

    fn draw_id(&mut self) -> [u8; 16] {
        self.member.random.u128(..).to_le_bytes()
    }

    fn draw_batch_id(&mut self, lane: ValidatorIndex) -> BatchId {
        BatchId {
            lane,
            index: get_first_index(self.member.view) + self.member.random.u64(..1_000),
            digest: self.member.draw_digest(),
        }
    }

    fn create_proposal(&mut self) -> Arc<Proposal> {
        let lanes = Vec::from_iter(self.member.network.iter_validators());
        Arc::new(Proposal {
            view: self.draw_view(),
            cut: lanes
                .into_iter()
                .map(|lane| self.draw_batch_id(lane))
                .collect(),
            ..Proposal::clone(&self.finality.proposal)
        })
    }

    /// The shares are valid and no two votes conflict, so the member is never blamed for them.
    fn create_vote(&mut self) -> Vote {
        let (view, rank) = (self.draw_view(), self.draw_rank());
        let proposal = morrow_crypto::hash_parts(&[&self.member.index.0.to_le_bytes()]);
        let height = (self.header.certified.header.height).plus(self.member.random.u64(..32));
        let subjects = [
            Subject::Notarize { view, proposal },
            Subject::Finalize { view, proposal },
            Subject::Endorse {
                view,
                rank,
                proposal,
            },
            Subject::Stored {
                height,
                header: proposal,
            },
        ];
        let subject = subjects[self.member.random.usize(..subjects.len())];
        self.member.sign_vote(subject)
    }

    fn forge_certificate(&mut self) -> Arc<Certificate> {
        Arc::new(Certificate {
            subject: Subject::Finalize {
                view: self.draw_view(),
                proposal: self.member.draw_digest(),
            },
            ..Certificate::clone(&self.finality.finalization)
        })
    }

    /// Returns as many validly signed transfers as a batch can hold.
    fn create_transfers(&mut self) -> TransferList {
        let transfer = self.member.sign_transfer(0);
        let copies = transfer.iter().map(Transfer::to_ref);
        copies
            .flat_map(|copy| std::iter::repeat_n(copy, MAX_BATCH_BYTES / copy.as_bytes().len()))
            .collect()
    }

    fn create_batch(&mut self) -> Arc<Batch> {
        let transfers = self.create_transfers();
        self.samples.lane.create_batch(self.member, transfers)
    }

    /// Returns the shard that the first target must forward, of a batch that is nearly full.
    fn forge_shard(&mut self) -> Message {
        let target = self
            .member
            .draw_honest(0, 1)
            .iter()
            .next()
            .unwrap_or_default();
        let byte_count = (MAX_BATCH_BYTES - RESERVED_BYTES) / self.member.network.quorum;
        (self.samples.lane).forge_next_fragment(self.member, target, byte_count)
    }

    /// The random number makes a gap in the member's statements, so the recipient asks for a snapshot.
    fn create_report(&mut self, channel: Channel) -> Arc<Report> {
        let (number, count) = (
            self.member.random.u64(..),
            count_entries(channel, 2 * encode(&self.batch).len()),
        );
        let ids = (0..count).map(|_| {
            let lane = self.draw_validator();
            self.draw_batch_id(lane)
        });
        create_statements(number, ids)
    }

    fn forge_chunk(&mut self) -> Arc<BlockChunk> {
        Arc::new(BlockChunk {
            certified: self.header.certified,
            lane_indexes: self.header.lane_indexes.clone(),
            first_position: 0,
            transfers: self.create_transfers(),
        })
    }

    fn forge_restart_answer(&mut self) -> Arc<RestartAnswer> {
        Arc::new(RestartAnswer {
            nonce: self.samples.nonce,
            is_recovering: false,
            certificate: Some(self.forge_certificate()),
            vote: Some(self.create_vote()),
        })
    }

    /// Each claim is from a new run that knows no block.
    fn create_claim(&mut self) -> Arc<HealthClaim> {
        Arc::new(HealthClaim {
            run_id: self.draw_id(),
            ..HealthClaim::default()
        })
    }

    fn create_epoch_status(&mut self) -> Arc<EpochStatus> {
        let mut create_claim = || PackageClaim {
            digest: self.member.draw_digest(),
            packages: vec![self.member.draw_digest()],
            is_prepared: true,
            is_reported: true,
        };
        let count = count_entries(Channel::Control, encode(&create_claim()).len());
        Arc::new(EpochStatus {
            packages: std::iter::repeat_with(create_claim).take(count).collect(),
            share_configuration: None,
            expects_answer: true,
        })
    }

    /// Returns a well-formed successor of the current configuration.
    fn create_configuration(&mut self) -> Arc<Configuration> {
        let mut change = self.member.configuration.create_change();
        change.activation_ms = self.member.random.u64(..=self.member.now.unix_ms);
        Arc::new(Configuration {
            change,
            threshold: self.member.configuration.threshold.clone(),
        })
    }

    fn forge_package(&mut self) -> Arc<Package> {
        let configuration = self.create_configuration();
        let forge_signature = |member: &EpochMember| AdminSignature {
            member: member.id,
            signature: Signature([1; 64]),
        };
        let signatures = Vec::from_iter(configuration.change.members.iter().map(forge_signature));
        Arc::new(Package {
            configuration,
            cards_digest: self.member.draw_digest(),
            approvals: signatures.clone(),
            readiness: signatures,
            skip_list: Default::default(),
        })
    }

    fn forge_handover(&mut self) -> Arc<Handover> {
        let (configuration, mut certified) = (self.create_configuration(), self.header.certified);
        certified.header.view = View::from_epoch(configuration.change.epoch);
        certified.header.proposal = configuration.compute_digest();
        Arc::new(Handover {
            certified,
            lane_indexes: self.header.lane_indexes.clone(),
            configuration,
            earlier_links: Vec::new(),
        })
    }

    fn create_accusations(&mut self) -> Arc<Vec<Accusation>> {
        let mut create_accusation = || Accusation {
            view: self.draw_view(),
            proposer: self.draw_validator(),
        };
        let count = count_entries(Channel::Control, encode(&create_accusation()).len());
        Arc::new(
            std::iter::repeat_with(create_accusation)
                .take(count)
                .collect(),
        )
    }
}
