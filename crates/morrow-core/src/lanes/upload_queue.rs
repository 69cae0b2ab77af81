//! Divides the upload equally between lanes and answers, and each half fairly among its flows.
//!
//! A request costs its sender nothing, so in a single fair queue f requesters would outweigh a lane.

use crate::io::FairQueue;

pub(super) struct UploadQueue<T> {
    /// By lane.
    pub lanes: FairQueue<T>,
    /// By requester.
    pub answers: FairQueue<T>,
    /// The bytes of answers minus those of lanes, among the items for which the other kind waited.
    answer_excess_bytes: isize,
}

impl<T> UploadQueue<T> {
    pub fn new(validator_count: usize) -> Self {
        Self {
            lanes: FairQueue::new(validator_count),
            answers: FairQueue::new(validator_count),
            answer_excess_bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.answers.is_empty()
    }

    /// Removes the next item, and returns it with its requester if it is an answer.
    pub fn pop(&mut self, get_byte_count: fn(&T) -> usize) -> Option<(Option<usize>, T)> {
        let is_contended = !self.lanes.is_empty() && !self.answers.is_empty();
        let is_answer = self.lanes.is_empty() || (is_contended && self.answer_excess_bytes < 0);
        let (queue, sign) = match is_answer {
            true => (&mut self.answers, 1),
            false => (&mut self.lanes, -1),
        };
        let (flow, item) = queue.pop()?;
        if is_contended {
            self.answer_excess_bytes += sign * get_byte_count(&item).cast_signed();
        }
        Some((is_answer.then_some(flow), item))
    }
}
