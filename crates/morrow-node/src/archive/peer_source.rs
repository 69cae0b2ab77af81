//! Fetches blocks for the archive from peers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Sender;
use morrow_types::{BlockChunk, Envelope, LogHeader, MemberId, Message, get_fault_count};
use rand::seq::SliceRandom;
use rangemap::RangeSet;

use super::{ALL_EPOCHS, BlockSource, BlockSources, ChunkStream};
use crate::lock::Mutex;
use crate::peer::{Destination, MeshHandle};
use crate::snapshot::SnapshotCell;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

type Chunks = Arc<Vec<BlockChunk>>;

/// Takes the answer to the open request from the consensus thread.
#[derive(Clone, Default)]
pub struct HistoryInbox(Arc<Mutex<Option<OpenRequest>>>);

struct OpenRequest {
    peer: MemberId,
    answer: Sender<Chunks>,
}

impl HistoryInbox {
    pub fn receive_chunks(&self, peer: MemberId, chunks: &Chunks) {
        if let Some(request) = self.0.lock().take_if(|it| it.peer == peer) {
            // The request may have timed out.
            let _ = request.answer.try_send(chunks.clone());
        }
    }
}

pub struct PeerSources {
    pub snapshot: SnapshotCell,
    pub control: MeshHandle,
    pub inbox: HistoryInbox,
}

impl PeerSources {
    fn request_chunks(&self, peer: MemberId, heights: Range<u64>, position: u32) -> Option<Chunks> {
        let (answer, receiver) = crossbeam_channel::bounded(1);
        *self.inbox.0.lock() = Some(OpenRequest { peer, answer });
        let message = Envelope::new(0, Message::GetHistory { heights, position });
        self.control.send(Destination::Peer(peer), message);
        self.control.flush();
        receiver.recv_timeout(ANSWER_TIMEOUT).ok()
    }
}

impl BlockSources for PeerSources {
    fn list_sources(&self) -> Vec<BlockSource<'_>> {
        let snapshot = self.snapshot.get();
        let mut peers = snapshot.status.members.clone();
        peers
            .retain(|peer| *peer != snapshot.status.index && snapshot.registry.is_connected(*peer));
        peers.shuffle(&mut rand::rng());
        let open_stream = move |peer, heights: Range<u64>| {
            let (mut height, end_height, mut position) = (heights.start, heights.end, 0);
            let mut is_first = true;
            let request_next = move || {
                let chunks = self.request_chunks(peer, height..end_height, position)?;
                // The peer continues after a gap of its own, which the next attempt asks for.
                if !std::mem::take(&mut is_first)
                    && chunks.first()?.certified.header.height.0 != height
                {
                    return None;
                }
                let end = chunks.last()?.get_end();
                (height, position) = (end.height.0, end.position);
                Some(Arc::unwrap_or_clone(chunks))
            };
            Box::new(std::iter::from_fn(request_next).flatten()) as ChunkStream
        };
        let to_source = |peer| Box::new(move |heights| open_stream(peer, heights)) as BlockSource;
        peers.into_iter().map(to_source).collect()
    }

    fn confirm_header(&self, header: &LogHeader) -> bool {
        let fault_count = get_fault_count(self.snapshot.get().status.members.len());
        let serves_header = |source: &BlockSource| {
            let chunk = source(header.height.0..header.height.0 + 1).next();
            chunk.is_some_and(|it| it.certified.header == *header)
        };
        let mut holders = self.list_sources().into_iter().filter(serves_header);
        holders.nth(fault_count).is_some()
    }

    fn list_claimed_epochs(&self) -> RangeSet<u64> {
        let status = &self.snapshot.get().status;
        // Only a member that has heard from a quorum knows the claims.
        if !status.is_network_height_known || status.get_inventory(status.index).is_none() {
            return [ALL_EPOCHS].into();
        }
        let inventories = status
            .members
            .iter()
            .filter_map(|it| status.get_inventory(*it));
        inventories
            .flat_map(|it| it.handovers.to_range_set())
            .collect()
    }
}
