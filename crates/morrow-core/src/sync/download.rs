//! The download of one durable block. Each attempt takes the whole block from one peer, so a wrong
//! block names its sender. Several attempts can run at once, and the first to finish ends the rest.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    BlockBody, BlockChunk, CertifiedHeader, DurableBlock, MAX_CHUNK_BYTES, TransferList,
    ValidatorIndex, ValidatorSet, hash_lane_indexes,
};

/// The limit on the attempts of one download that hold chunks, which bounds its memory.
pub(super) const MAX_PARTIAL_COPIES: usize = 5;

/// Why an attempt ended without a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    Refused,
    TimedOut,
    Invalid,
}

/// What the caller must do for an attempt.
pub(super) enum Step {
    Request {
        position: u32,
    },
    /// Sends the open request again, which keeps its timeout.
    Repeat {
        position: u32,
    },
    CheckHeader(Box<CertifiedHeader>),
    CheckBody(Box<CertifiedHeader>, Vec<TransferList>),
    /// The request has just become overdue. It stays open.
    ReportOverdue,
    /// The attempt was removed.
    ReportFailure(Failure),
}

/// How long a request may be open.
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// Until it is overdue, which allows another attempt.
    pub hedge: Duration,
    /// The peers whose requests are overdue at once.
    pub inactive_peers: ValidatorSet,
    /// Until it fails, if no earlier request for the block has timed out.
    pub chunk: Duration,
    /// Whether it is repeated after each such time. Later timeouts are longer, for slow links, and a
    /// lost request must not hold its attempt until then. A peer whose answer is in flight sends no second one.
    pub is_repeated: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The attempt awaits its next step.
    Ready,
    Requested {
        at: Duration,
        is_overdue: bool,
        send_count: u32,
    },
    /// A job is checking the header or the transfers. At most one attempt is in this phase.
    Checking,
    Failed(Failure),
}

struct Attempt {
    peer: ValidatorIndex,
    phase: Phase,
    chunks: Vec<Arc<BlockChunk>>,
}

impl Attempt {
    fn get_position(&self) -> u32 {
        let counts = self.chunks.iter().map(|chunk| chunk.transfers.len());
        counts.sum::<usize>() as u32
    }

    /// Returns when the open request, if there is one, was first sent.
    fn get_request_time(&self) -> Option<Duration> {
        match self.phase {
            Phase::Requested { at, .. } => Some(at),
            _ => None,
        }
    }

    /// Returns the step that follows the latest chunk. The `verified` header bounds the size.
    fn get_next_step(&self, verified: Option<CertifiedHeader>) -> Step {
        let position = self.get_position();
        let Some(last) = self.chunks.last() else {
            return Step::Request { position };
        };
        let Some(verified) = verified else {
            return Step::CheckHeader(Box::new(last.certified));
        };
        let lists = self.chunks.iter().map(|chunk| &chunk.transfers);
        let byte_count: usize = lists.clone().map(|list| list.as_bytes().len()).sum();
        if last.certified.header != verified.header {
            Step::ReportFailure(Failure::Invalid)
        } else if byte_count as u64 >= verified.header.transfer_bytes {
            Step::CheckBody(Box::new(verified), lists.cloned().collect())
        } else if last.transfers.as_bytes().len() < MAX_CHUNK_BYTES / 2 {
            // Small chunks would let a peer stretch a download without ever timing out.
            Step::ReportFailure(Failure::Invalid)
        } else {
            Step::Request { position }
        }
    }
}

#[derive(Default)]
pub(super) struct Download {
    attempts: Vec<Attempt>,
    pub verified: Option<CertifiedHeader>,
    /// Those of the `verified` header.
    pub lane_indexes: Vec<u64>,
    pub block: Option<Arc<DurableBlock>>,
    /// The peers that have failed in this round. A round asks each reachable peer once.
    pub failed_peers: ValidatorSet,
    refusal_count: usize,
    pub round_count: u32,
    pub failure_count: u32,
    pub failed_at: Duration,
    pub timeout_count: u32,
}

impl Download {
    pub fn iter_peers(&self) -> impl ExactSizeIterator<Item = ValidatorIndex> {
        self.attempts.iter().map(|attempt| attempt.peer)
    }

    pub fn is_checking(&self) -> bool {
        (self.attempts.iter()).any(|attempt| attempt.phase == Phase::Checking)
    }

    /// Returns whether the block is still needed, and every attempt, if there is any, is overdue.
    pub fn needs_attempt(&self) -> bool {
        let is_overdue = |attempt: &Attempt| matches!(attempt.phase, Phase::Requested { is_overdue, .. } if is_overdue);
        self.block.is_none() && self.attempts.iter().all(is_overdue)
    }

    /// Returns when the newest open request was first sent.
    pub fn get_latest_request_time(&self) -> Option<Duration> {
        self.attempts
            .iter()
            .filter_map(Attempt::get_request_time)
            .max()
    }

    pub fn add_attempt(&mut self, peer: ValidatorIndex) {
        self.attempts.push(Attempt {
            peer,
            phase: Phase::Ready,
            chunks: Vec::new(),
        });
    }

    /// Lets every peer be asked again, and returns how many have refused in the round.
    pub fn finish_round(&mut self) -> usize {
        self.round_count = self.round_count.saturating_add(1);
        self.failed_peers = ValidatorSet::default();
        std::mem::take(&mut self.refusal_count)
    }

    /// Returns whether no attempt that is on time has come as far as `attempt`. Only that one asks
    /// for further chunks, or each hedge would download the whole block again.
    fn is_leading(&self, attempt: &Attempt) -> bool {
        !self.attempts.iter().any(|other| match other.phase {
            Phase::Requested { is_overdue, .. } => {
                !is_overdue && other.get_position() >= attempt.get_position()
            }
            Phase::Ready => other.get_position() > attempt.get_position(),
            Phase::Checking | Phase::Failed(_) => false,
        })
    }

    /// Returns the next step of any attempt, with its peer. `is_due` is asked about each deadline.
    pub fn poll_step(
        &mut self,
        now: Duration,
        timeouts: Timeouts,
        mut is_due: impl FnMut(Duration) -> bool,
    ) -> Option<(ValidatorIndex, Step)> {
        let is_checking = self.is_checking();
        let timeout = timeouts.chunk * (1 + self.timeout_count.min(15));
        let mut find_step = |attempt: &Attempt| match attempt.phase {
            Phase::Failed(failure) => Some(Step::ReportFailure(failure)),
            Phase::Ready if !is_checking => {
                Some(attempt.get_next_step(self.verified)).filter(|step| {
                    !matches!(step, Step::Request { position: 1.. }) || self.is_leading(attempt)
                })
            }
            Phase::Requested { at, is_overdue, .. } if !is_overdue => {
                (timeouts.inactive_peers.contains(attempt.peer) || is_due(at + timeouts.hedge))
                    .then_some(Step::ReportOverdue)
            }
            Phase::Requested { at, send_count, .. }
                if timeouts.is_repeated && timeouts.chunk * send_count < timeout =>
            {
                let position = attempt.get_position();
                is_due(at + timeouts.chunk * send_count).then_some(Step::Repeat { position })
            }
            Phase::Requested { at, .. } => {
                is_due(at + timeout).then_some(Step::ReportFailure(Failure::TimedOut))
            }
            Phase::Ready | Phase::Checking => None,
        };
        let (index, step) = (self.attempts.iter().enumerate())
            .find_map(|(index, attempt)| Some((index, find_step(attempt)?)))?;
        let Attempt { peer, phase, .. } = &mut self.attempts[index];
        let peer = *peer;
        match step {
            Step::Request { .. } => {
                *phase = Phase::Requested {
                    at: now,
                    is_overdue: false,
                    send_count: 1,
                }
            }
            Step::CheckHeader(_) | Step::CheckBody(..) => *phase = Phase::Checking,
            Step::Repeat { .. } => {
                if let Phase::Requested { at, send_count, .. } = phase {
                    *send_count = 1 + ((now - *at).as_nanos() / timeouts.chunk.as_nanos()) as u32;
                }
            }
            Step::ReportOverdue => {
                if let Phase::Requested { is_overdue, .. } = phase {
                    *is_overdue = true;
                }
            }
            Step::ReportFailure(failure) => {
                self.attempts.remove(index);
                self.failed_peers.insert(peer);
                self.failed_at = now;
                self.failure_count = self.failure_count.saturating_add(1);
                self.refusal_count += usize::from(failure == Failure::Refused);
                self.timeout_count += u32::from(failure == Failure::TimedOut);
            }
        }
        Some((peer, step))
    }

    /// Returns the attempt that awaits an answer from `peer`, and the time of its request.
    fn get_requested(&mut self, peer: ValidatorIndex) -> Option<(&mut Attempt, Duration)> {
        let attempt = self
            .attempts
            .iter_mut()
            .find(|attempt| attempt.peer == peer)?;
        let requested_at = attempt.get_request_time()?;
        Some((attempt, requested_at))
    }

    /// Above [`MAX_PARTIAL_COPIES`], times out the copy that has waited longest for its next chunk.
    fn limit_partial_copies(&mut self) {
        let has_copy = |attempt: &Attempt| !attempt.chunks.is_empty();
        if self
            .attempts
            .iter()
            .filter(|attempt| has_copy(attempt))
            .count()
            > MAX_PARTIAL_COPIES
            && let Some(attempt) = (self.attempts.iter_mut())
                .filter(|attempt| has_copy(attempt) && attempt.phase != Phase::Checking)
                .min_by_key(|attempt| attempt.get_request_time().unwrap_or(Duration::MAX))
        {
            attempt.phase = Phase::Failed(Failure::TimedOut);
            attempt.chunks.clear();
        }
    }

    /// Returns the time of the request if `chunk` is accepted as its answer.
    pub fn receive_chunk(
        &mut self,
        from: ValidatorIndex,
        chunk: Arc<BlockChunk>,
    ) -> Option<Duration> {
        // A duplicated or delayed answer has another position, and is no offense.
        let (attempt, requested_at) = (self.get_requested(from))
            .filter(|(attempt, _)| attempt.get_position() == chunk.first_position)?;
        if hash_lane_indexes(&chunk.lane_indexes) != chunk.certified.header.lanes_digest {
            attempt.phase = Phase::Failed(Failure::Invalid);
            return None;
        }
        attempt.phase = Phase::Ready;
        attempt.chunks.push(chunk);
        self.limit_partial_copies();
        Some(requested_at)
    }

    pub fn receive_refusal(&mut self, from: ValidatorIndex) {
        if let Some((attempt, _)) = self.get_requested(from) {
            attempt.phase = Phase::Failed(Failure::Refused);
        }
    }

    /// Ends the running check, and returns the attempt's latest chunk if the check has passed.
    fn complete_check(&mut self, is_valid: bool) -> Option<Arc<BlockChunk>> {
        let attempt =
            (self.attempts.iter_mut()).find(|attempt| attempt.phase == Phase::Checking)?;
        attempt.phase = if is_valid {
            Phase::Ready
        } else {
            Phase::Failed(Failure::Invalid)
        };
        attempt.chunks.last().filter(|_| is_valid).cloned()
    }

    pub fn complete_header(&mut self, is_valid: bool) {
        if let Some(chunk) = self.complete_check(is_valid) {
            self.verified = Some(chunk.certified);
            self.lane_indexes.clone_from(&chunk.lane_indexes);
        }
    }

    pub fn complete_body(&mut self, body: Option<BlockBody>) {
        if let Some(chunk) = self.complete_check(body.is_some())
            && let Some((certified, body)) = self.verified.zip(body)
        {
            self.attempts.clear();
            self.block = Some(Arc::new(DurableBlock {
                certified,
                lane_indexes: chunk.lane_indexes.clone(),
                body,
                finality: None,
            }));
        }
    }
}
