//! SHA-256.

use sha2::{Digest as _, Sha256};

use crate::Digest;

/// Returns the SHA-256 digest of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    Digest(hasher.finalize().into())
}
