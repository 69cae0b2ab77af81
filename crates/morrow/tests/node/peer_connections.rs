//! Validators replace dead peer connections.
