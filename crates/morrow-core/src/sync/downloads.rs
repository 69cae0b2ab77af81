//! Runs the downloads of durable blocks in parallel, and assigns peers to them.
//!
//! Blocks are applied in order, so one unanswered request holds up all the others. An overdue
//! request is therefore hedged with other peers long before it times out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    BlockBody, BlockChunk, CertifiedHeader, DurableBlock, Height, LogHeader, Message, Network,
    Offense, ValidatorIndex, ValidatorSet,
};

use super::download::{Download, Failure, MAX_PARTIAL_COPIES, Step, Timeouts};
use super::download_limit::{DownloadLimit, MIN_LARGE_CHUNK_BYTES};
use super::jobs::{start_body_check, start_header_check};

use crate::fetch::{SAMPLE_COUNT, Sources, list_reachable_peers};
use crate::io::{Context, Timer};
use crate::pacemaker::delays::{DOWNLOAD_RETRY_DELAY, MAX_FETCH_TIMEOUT, ROUND_TRIP};

/// How many attempts the first unfinished block, which is *urgent*, gets at the pace of the hedge
/// delay. Further ones start singly, once every open request has stalled.
const MAX_URGENT_ATTEMPTS: usize = MAX_PARTIAL_COPIES;
/// The limit on parallel attempts for each other block.
const MAX_ATTEMPTS: usize = 2;
/// The limits on finished blocks that wait for an earlier one while other downloads replace them.
const MAX_BUFFERED_COUNT: usize = 48;
const MAX_BUFFERED_BYTES: u64 = 64 << 20;
/// After this time without a download, the response times say nothing about the link.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
/// In a network of any size, one round of failures waits for at most this many retry delays.
const RETRY_DELAYS_PER_ROUND: u32 = 3;
/// Before the first answer, a hedge waits for queued live data for at most this many fetch timeouts.
const MAX_QUEUE_TIMEOUTS: u32 = 4;
/// The limit on the heights whose headers are counted, because hostile peers can name any height.
const MAX_CLAIMED_HEIGHTS: usize = 256;

pub(crate) struct Downloads {
    downloads: BTreeMap<Height, Download>,

    sources: Sources,
    limit: DownloadLimit,
    /// How many further samples the median must take before it covers no large chunk.
    large_sample_countdown: usize,
    /// When a download was last open.
    active_at: Duration,
    /// When live data was last queued for this validator's link, so that answers waited behind it.
    pub(crate) late_data_at: Option<Duration>,
    /// The block that starts the current epoch, which needs no peer.
    pub(crate) handover: Option<Arc<DurableBlock>>,
    /// The digests that the hash chain requires next to the gaps in the log.
    pub(crate) required_digests: BTreeMap<Height, Digest>,
    /// See [`Self::set_unproven_heights`].
    unproven_heights: Vec<Height>,
    /// The digest of the header that each peer has served for such a height.
    header_claims: BTreeMap<Height, BTreeMap<ValidatorIndex, Digest>>,
}

fn is_unlinked(required_digests: &BTreeMap<Height, Digest>, block: &CertifiedHeader) -> bool {
    let digest = required_digests.get(&block.header.height);
    digest.is_some_and(|digest| *digest != block.header.compute_digest())
}

/// Returns the peers of `download` that have become inactive while others have not. Their requests
/// use no bandwidth. The attempts stay open, because a full link can delay a peer's heartbeats too.
fn find_inactive_peers(io: &Context, download: &Download) -> ValidatorSet {
    let peers = ValidatorSet::from_iter(download.iter_peers().filter(|it| io.is_inactive(*it)));
    let is_reachable = |peer: &ValidatorIndex| !io.is_inactive(*peer);
    if peers.is_empty() || list_reachable_peers(io, None).iter().all(is_reachable) {
        peers
    } else {
        ValidatorSet::default()
    }
}

impl Downloads {
    pub(crate) fn new(network: &Network) -> Self {
        Self {
            downloads: BTreeMap::new(),

            sources: Sources::for_blocks(network),
            limit: DownloadLimit::default(),
            large_sample_countdown: 0,
            active_at: Duration::ZERO,
            late_data_at: None,
            handover: None,
            required_digests: BTreeMap::new(),
            unproven_heights: Vec::new(),
            header_claims: BTreeMap::new(),
        }
    }

    /// Forgets all downloads and what is known about peers, whose indexes `network` changes.
    pub(crate) fn enter_epoch(&mut self, network: &Network) {
        *self = Self {
            required_digests: std::mem::take(&mut self.required_digests),
            ..Self::new(network)
        };
    }

    pub(crate) fn has_above(&self, height: Height) -> bool {
        self.downloads
            .last_key_value()
            .is_some_and(|(last, _)| *last > height)
    }

    /// Counts the finished blocks above `height` that fit the reorder buffer. The caller adds as many
    /// downloads, so that the link does not idle while one request is unanswered.
    pub(crate) fn count_buffered(&self, height: Height) -> usize {
        let downloads = self.downloads.range(height.plus(1)..);
        let blocks = downloads.filter_map(|(_, download)| download.block.as_ref());
        let mut byte_count = 0;
        let buffered = blocks.take(MAX_BUFFERED_COUNT).take_while(|block| {
            byte_count += block.certified.header.transfer_bytes;
            byte_count <= MAX_BUFFERED_BYTES
        });
        buffered.count()
    }

    pub(crate) fn get_failure_count(&self, height: Height) -> u32 {
        self.downloads
            .get(&height)
            .map_or(0, |download| download.failure_count)
    }

    /// Counts the failures that were answers, and so have another cause than a full link.
    pub(crate) fn count_failed_answers(&self, height: Height) -> u32 {
        (self.downloads.get(&height)).map_or(0, |it| it.failure_count - it.timeout_count)
    }

    pub(crate) fn get_verified_header(&self, height: Height) -> Option<CertifiedHeader> {
        self.downloads.get(&height)?.verified
    }

    pub(crate) fn iter_finished_heights(&self) -> impl Iterator<Item = Height> {
        (self.downloads.iter()).filter_map(|(height, it)| it.block.is_some().then_some(*height))
    }

    /// Names the blocks of a retired key that no hash chain reaches. Each gets its required digest
    /// once f + 1 peers have served one header. Until then, their answers count as refusals.
    pub(crate) fn set_unproven_heights(&mut self, heights: Vec<Height>) {
        for height in &heights {
            if let Some(download) = self.downloads.get_mut(height)
                && download.verified.is_some()
                && !download.is_checking()
            {
                *download = Download::default();
            }
        }
        self.unproven_heights = heights;
    }

    /// Counts `header` as the claim of `from`. Returns whether its height is still unproven.
    fn count_header_claim(
        &mut self,
        io: &Context,
        from: ValidatorIndex,
        header: &LogHeader,
    ) -> bool {
        let height = header.height;
        if !self.unproven_heights.contains(&height) || self.required_digests.contains_key(&height) {
            return false;
        }
        let (claims, digest) = (
            self.header_claims.entry(height).or_default(),
            header.compute_digest(),
        );
        claims.insert(from, digest);
        if claims.values().filter(|it| **it == digest).count() >= io.network.get_honest_threshold()
        {
            self.header_claims.remove(&height);
            self.required_digests.insert(height, digest);
            return false;
        }
        if self.header_claims.len() > MAX_CLAIMED_HEIGHTS
            && let Some((&rarest, _)) = (self.header_claims.iter())
                .filter(|(other, _)| **other != height)
                .min_by_key(|(_, claims)| claims.len())
        {
            self.header_claims.remove(&rarest);
        }
        true
    }

    /// Restarts the downloads whose header has turned out not to fit the hash chain.
    fn restart_unlinked(&mut self) {
        for download in self.downloads.values_mut() {
            let verified = download.verified.filter(|_| !download.is_checking());
            if verified.is_some_and(|block| is_unlinked(&self.required_digests, &block)) {
                *download = Download::default();
            }
        }
    }

    /// Removes and returns a finished block whose height passes `is_next`.
    pub(crate) fn take_block(
        &mut self,
        is_next: impl Fn(Height) -> bool,
    ) -> Option<Arc<DurableBlock>> {
        self.restart_unlinked();
        let mut finished = self.downloads.extract_if(.., |height, download| {
            download.block.is_some() && is_next(*height)
        });
        finished.next()?.1.block
    }

    /// Makes `heights`, most urgent first, the set of downloads, and takes the steps that are due.
    /// Returns the heights for which every reachable peer has just failed, with the refusal counts.
    pub(crate) fn update(
        &mut self,
        io: &mut Context,
        heights: &[Height],
        may_start: bool,
    ) -> Vec<(Height, usize)> {
        if !self.downloads.is_empty() {
            self.active_at = io.now;
        } else if io.now > self.active_at + SAMPLE_LIFETIME {
            self.sources.clear_samples();
            self.limit = DownloadLimit::default();
        }
        // A job's result must find the download that started it.
        self.downloads
            .retain(|height, download| heights.contains(height) || download.is_checking());
        let (mut refusals, mut is_urgent) = (Vec::new(), true);
        for &height in heights {
            // A lower limit only delays starts, so that no received chunk is discarded.
            let running = self
                .downloads
                .values()
                .filter(|it| it.block.is_none() && it.iter_peers().len() > 0);
            if may_start && (is_urgent || running.count() < self.limit.get_count()) {
                let download = self.downloads.entry(height).or_default();
                if let Some(block) = self
                    .handover
                    .as_ref()
                    .filter(|block| block.certified.header.height == height)
                {
                    (download.verified, download.block) =
                        (Some(block.certified), Some(Arc::clone(block)));
                    download.lane_indexes.clone_from(&block.lane_indexes);
                }
            }
            self.run_steps(io, height, is_urgent);
            if self.is_attempt_due(io, height, is_urgent) {
                let refusal_count = self.start_attempts(io, height, is_urgent);
                refusals.extend(refusal_count.map(|count| (height, count)));
                self.run_steps(io, height, is_urgent);
            }
            is_urgent &=
                (self.downloads.get(&height)).is_none_or(|download| download.block.is_some());
        }
        refusals
    }

    /// The fastest peers are asked first, so answers that take over half of the longest round trip wait
    /// for this validator's link. Each quick hedge would add a duplicate that makes the next answer overdue.
    fn is_link_full(&self, io: &Context) -> bool {
        self.sources.is_slower_than(io.get_delay(ROUND_TRIP) / 2)
    }

    fn run_steps(&mut self, io: &mut Context, height: Height, is_urgent: bool) {
        let is_link_full = self.is_link_full(io);
        let Some(download) = self.downloads.get_mut(&height) else {
            return;
        };
        let mut hedge = if is_urgent && !is_link_full {
            self.sources.get_hedge_delay()
        } else {
            self.sources.get_background_hedge_delay()
        };
        // Duplicates of small chunks fill no link, so their slow answers postpone no hedge for long.
        if is_urgent && self.large_sample_countdown == 0 {
            hedge = hedge.min(io.get_delay(MAX_FETCH_TIMEOUT));
        }
        let max_timeout = io.get_delay(MAX_FETCH_TIMEOUT);
        let mut chunk = self.sources.get_background_hedge_delay().max(max_timeout);
        if !self.sources.has_samples() {
            let times = self.late_data_at.zip(download.get_latest_request_time());
            if let Some(wait) = times.and_then(|(late_at, at)| late_at.checked_sub(at)) {
                // A timeout would discard the answer that is queued behind the live data.
                let max_wait = max_timeout * MAX_QUEUE_TIMEOUTS;
                (hedge, chunk) = (wait.min(max_wait) + max_timeout, max_wait * 2);
            } else if !is_urgent {
                // A request stays overdue, so the first answer would start a hedge for every block.
                hedge = max_timeout;
            }
        }
        let timeouts = Timeouts {
            hedge,
            inactive_peers: find_inactive_peers(io, download),
            chunk,
            is_repeated: is_urgent,
        };
        while let Some((peer, step)) = download.poll_step(io.now, timeouts, |time| {
            io.poll_timer(Timer::Download, time)
        }) {
            match step {
                Step::Request { position } | Step::Repeat { position } => {
                    io.send(peer, Message::GetBlock { height, position })
                }
                Step::CheckHeader(certified) => start_header_check(io, *certified),
                Step::CheckBody(certified, chunks) => {
                    start_body_check(io, certified.header, chunks);
                }
                Step::ReportFailure(Failure::Invalid) => {
                    io.blame(peer, Offense::InvalidBlock);
                    self.sources.record_failure(peer);
                }
                Step::ReportOverdue | Step::ReportFailure(_) => self.sources.record_failure(peer),
            }
        }
    }

    /// Until a chunk has arrived, the hedge delay may be far too short for this validator's link,
    /// so only the urgent block is hedged.
    fn is_attempt_due(&self, io: &mut Context, height: Height, is_urgent: bool) -> bool {
        let max_count = match (is_urgent, self.sources.has_samples()) {
            (true, _) => MAX_URGENT_ATTEMPTS,
            (false, true) => MAX_ATTEMPTS,
            (false, false) => 1,
        };
        self.downloads.get(&height).is_some_and(|download| {
            let delay = io.get_delay(DOWNLOAD_RETRY_DELAY) * download.round_count.min(10).pow(2);
            let peer_count = (io.network.validator_count as u32 - 1).max(RETRY_DELAYS_PER_ROUND);
            let mut due_at = download.failed_at + delay * RETRY_DELAYS_PER_ROUND / peer_count;
            let inactive_count = find_inactive_peers(io, download).len();
            let is_at_limit = download.iter_peers().len() - inactive_count >= max_count;
            // Honest peers that lack the block refuse at once, so silent peers end up with all the
            // attempts. Their timeouts are long, because the link of this validator may be slow.
            if let Some(requested_at) = download.get_latest_request_time().filter(|_| is_at_limit) {
                due_at = due_at.max(requested_at + self.sources.get_stall_timeout());
            }
            download.needs_attempt()
                && (is_urgent || !is_at_limit)
                && io.poll_timer(Timer::Download, due_at)
        })
    }

    /// Adds an attempt, or two to hedge an urgent block. On a full link, the first hedge adds only one.
    /// Returns the refusal count if a round ended.
    fn start_attempts(
        &mut self,
        io: &mut Context,
        height: Height,
        is_urgent: bool,
    ) -> Option<usize> {
        let mut open_counts = vec![0; io.network.validator_count];
        for peer in self.downloads.values().flat_map(Download::iter_peers) {
            open_counts[peer.as_usize()] += 1;
        }
        let is_link_full = self.is_link_full(io);
        let download = self.downloads.get_mut(&height)?;
        let attempt_count = download.iter_peers().len();
        let mut peers = list_reachable_peers(io, None);
        // Every open attempt is overdue, and its peer must not hold up the next round until it times out.
        peers.retain(|peer| download.iter_peers().all(|other| other != *peer));
        let is_round_over = !peers.is_empty()
            && (peers.iter()).all(|peer| download.failed_peers.contains(*peer))
            && (attempt_count == 0 || is_urgent);
        let refusal_count = is_round_over.then(|| download.finish_round());
        peers.retain(|peer| !download.failed_peers.contains(*peer));
        // A second request to a slow peer would wait for the first, or be dropped.
        let is_idle = |peer: &ValidatorIndex| open_counts[peer.as_usize()] == 0;
        if is_link_full && peers.iter().any(is_idle) {
            peers.retain(is_idle);
        }

        let count = if is_urgent && attempt_count > usize::from(is_link_full) {
            MAX_URGENT_ATTEMPTS
                .saturating_sub(attempt_count)
                .clamp(1, 2)
        } else {
            1
        };
        for _ in 0..count {
            if let Some(peer) = self.sources.take_best_peer(io, &mut peers, &open_counts) {
                download.add_attempt(peer);
            }
        }
        refusal_count
    }

    /// Returns whether the chunk's block is being downloaded.
    pub fn receive_chunk(
        &mut self,
        io: &Context,
        from: ValidatorIndex,
        chunk: Arc<BlockChunk>,
    ) -> bool {
        let is_unproven = self.count_header_claim(io, from, &chunk.certified.header);
        let Some(download) = self.downloads.get_mut(&chunk.certified.header.height) else {
            return false;
        };
        let byte_count = chunk.transfers.as_bytes().len();
        if is_unproven || is_unlinked(&self.required_digests, &chunk.certified) {
            download.receive_refusal(from);
        } else if let Some(requested_at) = download.receive_chunk(from, chunk) {
            let elapsed = io.now - requested_at;
            self.sources.record_answer(from, elapsed);
            self.limit.record_chunk(io, byte_count, elapsed);
            self.large_sample_countdown = match byte_count {
                MIN_LARGE_CHUNK_BYTES.. => SAMPLE_COUNT,
                _ => self.large_sample_countdown.saturating_sub(1),
            };
        }
        true
    }

    /// Returns whether the block at `height` is being downloaded.
    pub fn receive_unavailable(&mut self, from: ValidatorIndex, height: Height) -> bool {
        let download = self.downloads.get_mut(&height);
        download
            .map(|download| download.receive_refusal(from))
            .is_some()
    }

    pub fn complete_header(&mut self, height: Height, is_valid: bool) {
        if let Some(download) = self.downloads.get_mut(&height) {
            download.complete_header(is_valid);
        }
    }

    pub fn complete_body(&mut self, height: Height, body: Option<BlockBody>) {
        if let Some(download) = self.downloads.get_mut(&height) {
            download.complete_body(body);
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::{Model, ThresholdSignature};
    use morrow_types::*;

    use super::*;
    use crate::io::{Now, Output};
    use crate::pacemaker::delays::get_inactivity_timeout;

    const STEP: Duration = Duration::from_millis(10);
    const HEIGHT: Height = Height(100);

    struct Fixture {
        io: Context,
        downloads: Downloads,
        dead_peers: ValidatorSet,
    }

    impl Fixture {
        fn new(count: usize) -> Self {
            let quorum = get_default_quorum(count);
            let (genesis, _) =
                Genesis::deal::<Model>(count, quorum, Parameters::default(), [7; 32]);
            let network = genesis.to_network();
            let now = Now {
                monotonic: Duration::ZERO,
                unix_ms: 0,
            };
            let timeout = get_inactivity_timeout(&network);
            Self {
                io: Context::new(network, ValidatorIndex(0), [0; 32], timeout, now),
                downloads: Downloads::new(&network),
                dead_peers: ValidatorSet::default(),
            }
        }

        /// Advances the time by `duration`, and returns the peers that are then asked for a block.
        fn advance_time(&mut self, duration: Duration, heights: &[Height]) -> Vec<ValidatorIndex> {
            let io = &mut self.io;
            io.now += duration;
            for peer in io.network.iter_validators() {
                if !self.dead_peers.contains(peer) {
                    io.peers.record_message(peer, io.now);
                }
            }
            self.downloads.update(io, heights, true);
            let outputs = std::iter::from_fn(|| io.pop_output());
            Vec::from_iter(outputs.filter_map(|output| match output {
                Output::Send { to, .. } => Some(to),
                _ => None,
            }))
        }

        /// Answers one request after 4 s, with a chunk of `transfer_count` transfers of about 4 KiB.
        fn answer_slowly(&mut self, transfer_count: usize) {
            let (height, account) = (Height(1), Model::derive_public_key(1));
            let peer = self.advance_time(STEP, &[height])[0];
            let fields = TransferFields {
                id: TransferId::new(0, &[0; 10]),
                sender: account,
                receiver: account,
                amount: 1,
                currency: "EUR".parse().unwrap(),
                memo: vec![0; MAX_MEMO_BYTES],
            };
            let sign_message = |message: &[u8]| Model::sign_as(&account, message);
            let transfer = fields.sign_with(&self.io.network, sign_message).unwrap();
            let header = LogHeader {
                height,
                view: View(1),
                timestamp_ms: 0,
                proposal: Digest::ZERO,
                previous: Digest::ZERO,
                first_sequence: 1,
                transfer_count: 0,
                transfer_bytes: 0,
                transfers_root: Digest::ZERO,
                lanes_digest: hash_lane_indexes(&[]),
            };
            let chunk = BlockChunk {
                certified: CertifiedHeader {
                    header,
                    certificate: ThresholdSignature([0; 48]),
                },
                lane_indexes: Vec::new(),
                first_position: 0,
                transfers: std::iter::repeat_n(transfer.to_ref(), transfer_count).collect(),
            };
            self.io.now += Duration::from_secs(4);
            self.downloads
                .receive_chunk(&self.io, peer, Arc::new(chunk));
            self.advance_time(STEP, &[]);
        }

        /// Returns the time until a request for [`HEIGHT`] goes to a peer that `is_expected`.
        fn measure_wait(&mut self, is_expected: impl Fn(&ValidatorIndex) -> bool) -> Duration {
            let started_at = self.io.now;
            while !self.advance_time(STEP, &[HEIGHT]).iter().any(&is_expected) {}
            self.io.now - started_at
        }

        /// Returns the time from the request for [`HEIGHT`] until another peer is asked.
        fn measure_hedge_delay(&mut self) -> Duration {
            let first_peer = self.advance_time(STEP, &[HEIGHT])[0];
            self.measure_wait(|peer| *peer != first_peer)
        }
    }

    #[test]
    fn dead_sources_delay_a_block_by_one_inactivity_timeout() {
        for dead_count in [1, MAX_URGENT_ATTEMPTS] {
            let mut fixture = Fixture::new(16);
            fixture.answer_slowly(100);
            while fixture.dead_peers.len() < dead_count {
                let peers = ValidatorSet::from_iter(fixture.advance_time(STEP, &[HEIGHT]));
                fixture.dead_peers = fixture.dead_peers.union(peers);
            }
            let dead_peers = fixture.dead_peers;
            let wait = fixture.measure_wait(|peer| !dead_peers.contains(*peer));
            assert!(
                wait <= get_inactivity_timeout(&fixture.io.network) + STEP,
                "dead_count={dead_count} wait={wait:?}"
            );
        }
    }

    #[test]
    fn first_request_waits_for_late_live_data_for_a_limited_time() {
        for (late_seconds, expected_seconds) in [(2, 3), (60, 5)] {
            let mut fixture = Fixture::new(16);
            fixture.downloads.late_data_at = Some(STEP + Duration::from_secs(late_seconds));
            let expected_delay = Duration::from_secs(expected_seconds);
            assert_eq!(fixture.measure_hedge_delay(), expected_delay);
            assert_eq!(fixture.downloads.get_failure_count(HEIGHT), 0);
        }
    }

    #[test]
    fn silence_of_all_peers_adds_no_attempt() {
        let mut fixture = Fixture::new(16);
        fixture.answer_slowly(100);
        fixture.dead_peers = ValidatorSet::from_iter(fixture.io.network.iter_validators());
        assert_eq!(fixture.measure_hedge_delay(), Duration::from_secs(16));
    }

    #[test]
    fn only_slow_large_chunks_delay_a_hedge_beyond_the_fetch_timeout() {
        for (transfer_count, expected_seconds) in [(1, 1), (100, 16)] {
            let mut fixture = Fixture::new(16);
            fixture.answer_slowly(transfer_count);
            let expected_delay = Duration::from_secs(expected_seconds);
            assert_eq!(fixture.measure_hedge_delay(), expected_delay);
        }
    }

    #[test]
    fn slow_answers_of_an_earlier_catch_up_delay_no_hedge() {
        let mut fixture = Fixture::new(16);
        fixture.answer_slowly(100);
        for _ in 0..61 {
            fixture.advance_time(Duration::from_secs(1), &[]);
        }
        assert_eq!(fixture.measure_hedge_delay(), Duration::from_millis(150));
    }

    #[test]
    fn round_of_refusals_takes_no_longer_in_a_large_network() {
        for validator_count in [4, 150] {
            let (mut fixture, mut asked_times) = (Fixture::new(validator_count), Vec::new());
            let holder = ValidatorIndex(1);
            while asked_times.len() < 14 {
                for peer in fixture.advance_time(STEP, &[HEIGHT]) {
                    fixture.downloads.receive_unavailable(peer, HEIGHT);
                    asked_times.extend((peer == holder).then_some(fixture.io.now));
                }
            }
            let mean_gap = (asked_times[13] - asked_times[10]) / 3;
            assert!(
                (3..12).contains(&mean_gap.as_secs()),
                "validator_count={validator_count} mean_gap={mean_gap:?}"
            );
        }
    }
}
