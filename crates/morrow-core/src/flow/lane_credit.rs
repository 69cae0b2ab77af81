//! What the own lane can take from clients.

/// The transfers that a validator can admit now, from all of its clients together. All sizes are
/// lengths of encoded transfers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneCredit {
    /// What the lane can send, with its loans. It is 0 while the validator admits nothing.
    pub bytes_per_second: u64,
    /// The limit of the submission queue, where transfers wait for a batch.
    pub max_queued_bytes: u64,
    /// The size of that queue.
    pub queued_bytes: u64,
    /// The admitted transfers that have no answer yet, including the queued ones.
    pub pending_bytes: u64,
}

impl LaneCredit {
    /// Returns the bytes per second to grant to all clients together. That rate would bring the queue to
    /// half of its limit in half a second, and so leaves the lane a demand by which it can grow.
    pub fn get_client_rate(&self) -> u64 {
        (self.bytes_per_second + self.max_queued_bytes)
            .saturating_sub(2 * self.queued_bytes)
            .max(self.bytes_per_second / 2)
    }

    /// Returns the bytes that clients can add at once without a refusal.
    pub fn get_free_bytes(&self) -> u64 {
        self.max_queued_bytes.saturating_sub(self.queued_bytes)
    }
}
