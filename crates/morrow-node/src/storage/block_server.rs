//! Serves stored blocks to peers that are catching up, fairly and at a limited rate.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use morrow_core::{Input, get_max_request_wait};
use morrow_types::{Envelope, Height, LogPosition, MAX_MEMBER_IDS, MemberId, Network, Parameters};

use super::Reader;
use crate::fair_queue::FairQueue;
use crate::peer::{Destination, MeshHandle};
use crate::rate::RateLimiter;
use crate::threads::{Supervisor, ThreadClass};
use crate::{MIB, Setup};

const MAX_REQUESTS_PER_PEER: usize = 256;
/// The cost of reading a block's head, in bytes of the rate limit.
const REQUEST_COST: usize = 8 * 1024;

pub struct BlockServer {
    /// Each has a height, a position in that block and the time after which it is dropped.
    requests: Arc<FairQueue<(Height, u32, Instant)>>,
    /// Has the parameters of the current epoch.
    network: Network,
}

/// Returns the highest archived height up to `height`, unless the store is failing.
fn find_archived_height(reader: &Reader, height: Height) -> Option<Height> {
    let archive = reader.archive.as_ref().filter(|it| !it.is_failing())?;
    let end = height.min(reader.blocks.get_height()).0 + 1;
    let heights = archive.get_intact_heights().ok()?;
    Some(Height(
        heights.overlapping(0..end).next_back()?.end.min(end) - 1,
    ))
}

impl BlockServer {
    /// A member that `is_prepared` for a generation also serves its archive, whose blocks every approver
    /// needs. Otherwise no request may wait for the store.
    pub fn spawn(
        supervisor: &Supervisor,
        setup: &Setup,
        reader: Reader,
        [control, bulk]: [MeshHandle; 2],
        is_prepared: bool,
    ) -> Result<Self> {
        let requests = FairQueue::new(MAX_MEMBER_IDS, MAX_REQUESTS_PER_PEER);
        let requests = Arc::new(requests);
        let server = Self {
            requests: requests.clone(),
            network: setup.network,
        };
        let mib_per_second = setup.config.limits.peer_block_mib_per_second.get() as usize;
        let mut limiter = RateLimiter::new(mib_per_second * MIB);
        let read_bytes = reader.metrics.block_read_bytes.with_label_values(&["peer"]);
        supervisor.spawn("block-server", ThreadClass::Background, move || {
            loop {
                let (peer, (height, position, deadline)) = requests.pop();
                let to = MemberId(peer as u16);
                // Answers that nobody awaits would use up the rate, and make all later ones late too.
                if Instant::now() > deadline {
                    reader.inputs.send(Input::BlockServed { to, byte_count: 0 });
                    continue;
                }
                let chunk = (reader.read(|blocks| blocks.read_chunk(height, position))).flatten();
                let archived_height = (is_prepared && chunk.is_none())
                    .then(|| find_archived_height(&reader, height))
                    .flatten();
                let chunk = match archived_height == Some(height) {
                    true => (reader
                        .read_archive(|it| it.read_chunk(LogPosition { height, position })))
                    .flatten(),
                    false => chunk,
                };
                let byte_count = chunk.as_ref().map_or(0, |c| c.transfers.as_bytes().len());
                let sender = if chunk.is_some() { &bulk } else { &control };
                let held_height = (reader.blocks.find_held_height(height))
                    .max(archived_height.unwrap_or_default());
                let message = Envelope::from_stored_chunk(
                    height,
                    chunk,
                    held_height,
                    reader.blocks.get_height(),
                );
                sender.send(Destination::Peer(to), message);
                sender.flush();
                reader.inputs.send(Input::BlockServed { to, byte_count });
                read_bytes.inc_by(byte_count as u64);
                limiter.charge(Instant::now(), REQUEST_COST + byte_count);
                std::thread::sleep(limiter.get_delay(Instant::now()));
            }
        })?;
        Ok(server)
    }

    pub fn set_parameters(&mut self, parameters: Parameters) {
        self.network.parameters = parameters;
    }

    /// Queues the request, or drops it if `peer` has too many queued.
    pub fn request_chunk(&self, peer: MemberId, height: Height, position: u32) {
        let deadline = Instant::now() + get_max_request_wait(&self.network);
        self.requests
            .try_push(peer.as_usize(), (height, position, deadline));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use morrow_crypto::Bls;
    use morrow_types::Genesis;

    use super::*;

    #[test]
    fn request_may_wait_five_delay_bounds_of_the_current_epoch() {
        let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [7; 32]);
        let mut server = BlockServer {
            requests: Arc::new(FairQueue::new(1, 1)),
            network: genesis.to_network(),
        };
        server.set_parameters(Parameters {
            delay_bound_ms: 10_000,
            ..Parameters::default()
        });
        let requested_at = Instant::now();
        server.request_chunk(MemberId(0), Height(1), 0);
        let (_, (_, _, deadline)) = server.requests.pop();
        assert!(deadline >= requested_at + Duration::from_secs(50));
    }
}
