//! The reasons for which a reader stops until it gets another genesis file.

use morrow_crypto::Digest;
use morrow_types::Height;

/// Evidence that blocks which verify under the reader's genesis file may not be in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopCause {
    /// A quorum of admins has started another generation.
    #[error(
        "the generation ended at height {kept_height}: the network's admins have withdrawn every later block, and started generation {next_generation}. Confirm that id with them, run `morrow genesis update --accept-generation ID`, and start again"
    )]
    GenerationEnded {
        /// The last block that the next generation keeps.
        kept_height: Height,
        /// The id of the next generation.
        next_generation: Digest,
    },
    /// Too many nodes report the generation with this id, but the admins that the reader knows have
    /// not approved it. It proves no withdrawal, so it has no height.
    #[error(
        "the nodes report that the generation ended, and that generation {0} follows, but the admins that this reader knows have not signed that. Reverse nothing until the network's admins confirm that id. Then run `morrow genesis update --accept-generation ID`, and start again"
    )]
    GenerationReported(Digest),
    /// The block at this height follows a recovery by a release before 0.5.0.
    #[error(
        "block {0} lists a recovery by an earlier release, whose abandoned blocks still verify. The network's admins must start a generation with `morrow recover`; then start again with its genesis file"
    )]
    RecoveryWithoutGeneration(Height),
    /// One group key has certified two different handovers. The earlier one precedes this height.
    #[error(
        "the nodes prove different group keys from height {0} on, so retired shares have been misused. Get the current genesis file from the network's admins, and start again"
    )]
    ConflictingKeys(Height),
}
