//! What the meshes of both channels know about the path to each peer.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use morrow_types::MAX_MEMBER_IDS;

#[derive(Default)]
struct Path {
    is_bulk_loaded: AtomicBool,
    is_voting: AtomicBool,
    round_trip_us: AtomicU32,
}

/// By member id.
pub struct PathTable(Vec<Path>);

impl PathTable {
    pub fn new() -> Self {
        Self((0..MAX_MEMBER_IDS).map(|_| Path::default()).collect())
    }

    pub fn set_bulk_loaded(&self, peer: usize, is_loaded: bool) {
        self.0[peer].is_bulk_loaded.store(is_loaded, Relaxed);
    }

    pub fn is_bulk_loaded(&self, peer: usize) -> bool {
        self.0[peer].is_bulk_loaded.load(Relaxed)
    }

    pub fn set_voting(&self, peer: usize, is_voting: bool) {
        self.0[peer].is_voting.store(is_voting, Relaxed);
    }

    pub fn set_round_trip(&self, peer: usize, round_trip_us: u32) {
        self.0[peer].round_trip_us.store(round_trip_us, Relaxed);
    }

    /// Sorts `peers` into the order in which a broadcast reaches a quorum soonest.
    ///
    /// The last copy of a broadcast leaves 10 to 50 ms after the first. Distant peers go first, so
    /// that the wait of the near ones overlaps with that distance. Peers that do not vote complete no
    /// quorum, and go last. A hostile peer can only move itself, which delays others by one copy.
    pub fn sort_recipients(&self, peers: &mut [usize]) {
        // The keys are cached because the other mesh may change them during the sort.
        peers.sort_by_cached_key(|peer| {
            let path = &self.0[*peer];
            Reverse((
                path.is_voting.load(Relaxed),
                path.round_trip_us.load(Relaxed),
            ))
        });
    }
}

#[test]
fn voting_peers_go_first_by_descending_round_trip() {
    let table = PathTable::new();
    let paths = [(true, 200), (false, 90_000), (true, 80_000), (true, 30_000)];
    for (peer, (is_voting, round_trip_us)) in paths.into_iter().enumerate() {
        table.set_voting(peer, is_voting);
        table.set_round_trip(peer, round_trip_us);
    }
    let mut peers = [0, 1, 2, 3];
    table.sort_recipients(&mut peers);
    assert_eq!(peers, [2, 3, 0, 1]);
}
