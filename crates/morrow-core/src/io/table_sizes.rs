//! How much state the peers' messages have created.

/// The entries of the tables that peers' messages can grow. The simulator checks each against a limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSizes {
    /// The batches that a report or an echo names.
    pub statement_count: usize,
    /// The lane indexes with a tag or a candidate.
    pub tag_position_count: usize,
    /// The requested and the guessed batches.
    pub batch_request_count: usize,
    /// The erasure-coded batches with a shard.
    pub assembly_count: usize,
    /// The rounds of votes.
    pub round_count: usize,
    /// The stored proposals.
    pub proposal_count: usize,
}
