//! Gives each peer its own compact form of this validator's statements.
//!
//! A report is a tag, unless it follows a later or equal index of its lane. An echo is one bit for a
//! peer whose tag matches the batch. Any other peer gets the whole id, so it needs no round trip to
//! learn of a batch that the owner withheld.

use std::collections::VecDeque;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    BatchId, CompactStatements, PositionSet, Report, TagKey, ValidatorIndex, ValidatorSet,
};

use crate::io::Context;

/// An echo, with the peers whose tags match its batch.
pub(super) struct Echo {
    pub id: BatchId,
    pub tag_senders: ValidatorSet,
    /// Those peers need no echo of an ordered batch.
    pub is_ordered: bool,
}

pub(super) struct Compactor {
    /// By recipient.
    keys: Vec<TagKey>,
    /// By lane, the latest batches that this validator reports by a tag, in ascending order.
    tagged: Vec<VecDeque<(u64, Digest)>>,
    max_tagged_count: usize,
}

impl Compactor {
    /// A peer's echo may arrive when `max_tagged_count` further batches of its lane are reported.
    pub fn new(io: &mut Context, max_tagged_count: usize) -> Self {
        let count = io.network.validator_count;
        Self {
            keys: (0..count).map(|_| TagKey::new(io.draw_bytes())).collect(),
            tagged: vec![VecDeque::new(); count],
            max_tagged_count,
        }
    }

    /// Call before the report of `id` is encoded.
    pub fn record_report(&mut self, id: &BatchId) {
        let tagged = &mut self.tagged[id.lane.as_usize()];
        if tagged.back().is_none_or(|(index, _)| *index < id.index) {
            if tagged.len() == self.max_tagged_count {
                tagged.pop_front();
            }
            tagged.push_back((id.index, id.digest));
        }
    }

    fn find_tagged_digest(&self, lane: ValidatorIndex, index: u64) -> Option<Digest> {
        let mut tagged = self.tagged.get(lane.as_usize())?.iter();
        tagged.rfind(|entry| entry.0 == index).map(|entry| entry.1)
    }

    /// Returns the function from a recipient to its message.
    pub fn create_encoder(
        &self,
        number: Option<u64>,
        held: &[BatchId],
        mut echoes: Vec<Echo>,
    ) -> impl Fn(ValidatorIndex) -> Report {
        let (mut tagged, untagged): (Vec<BatchId>, Vec<BatchId>) = held
            .iter()
            .partition(|id| self.find_tagged_digest(id.lane, id.index) == Some(id.digest));
        tagged.sort_unstable_by_key(|id| (id.index, id.lane));
        echoes.sort_by_cached_key(|echo| (echo.id.index, echo.id.lane));
        let mut positions = PositionSet::default();
        tagged.iter().for_each(|id| positions.push_position(id));
        let positions = Arc::new(positions);
        move |recipient| {
            let key = self.keys[recipient.as_usize()];
            let mut compact = CompactStatements {
                key,
                held: Arc::clone(&positions),
                tags: tagged
                    .iter()
                    .map(|id| key.compute_tag(&id.digest))
                    .collect(),
                available: PositionSet::default(),
                checksum: None,
            };
            let (mut available, mut previous_position) = (Vec::new(), None);
            for Echo {
                id,
                tag_senders,
                is_ordered,
            } in &echoes
            {
                let position = Some((id.lane, id.index));
                if !tag_senders.contains(recipient) || position == previous_position {
                    available.push(*id);
                } else if !is_ordered {
                    previous_position = position;
                    compact.available.push_position(id);
                    compact
                        .checksum
                        .get_or_insert_default()
                        .toggle_digest(&key, &id.digest);
                }
            }
            Report {
                number,
                held: untagged.clone(),
                available,
                compact: Some(compact),
            }
        }
    }

    /// Returns exactly the batches that a peer echoes. It fails if two of them differ from those that
    /// this validator remembers, which takes a restart, a long lag or two false matches.
    pub fn decode_echoes(&self, compact: &CompactStatements) -> Option<Vec<BatchId>> {
        let mut ids = Vec::from_iter(compact.available.iter_positions().map(|(lane, index)| {
            let digest = self.find_tagged_digest(lane, index).unwrap_or(Digest::ZERO);
            BatchId {
                lane,
                index,
                digest,
            }
        }));
        compact
            .checksum
            .unwrap_or_default()
            .correct_ids(&compact.key, &mut ids)
            .then_some(ids)
    }
}
