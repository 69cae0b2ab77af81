//! Fetches blocks for the archive from peers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Sender;
use morrow_types::{BlockChunk, Envelope, MemberId, Message};
use rand::seq::SliceRandom;
use rangemap::RangeSet;

use super::{ALL_EPOCHS, BlockSources, ChunkStream};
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
    fn open_streams(&self, heights: Range<u64>) -> Vec<ChunkStream<'_>> {
        let snapshot = self.snapshot.get();
        let mut peers = snapshot.status.members.clone();
        peers
            .retain(|peer| *peer != snapshot.status.index && snapshot.registry.is_connected(*peer));
        peers.shuffle(&mut rand::rng());
        let open_stream = |peer| {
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
        peers.into_iter().map(open_stream).collect()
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
