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

/// Returns [`hash_parts`] of each message. With AVX-512, it hashes 16 short messages at once.
pub fn hash_each<'a, const N: usize>(messages: impl Iterator<Item = [&'a [u8]; N]>) -> Vec<Digest> {
    // One pass over the vector costs about as much as four single hashes.
    #[cfg(target_arch = "x86_64")]
    if messages.size_hint().1.is_none_or(|count| count > 4)
        && let Some(features) = crate::avx512::Ifma::detect()
    {
        return crate::sha256_lanes::hash_each(features, messages);
    }
    messages.map(|parts| hash_parts(&parts)).collect()
}

#[test]
fn hash_each_equals_single_hashes_for_every_length_and_count() {
    let bytes = Vec::from_iter((0..1000_u32).map(|index| (index * index / 7) as u8));
    for count in (0..40).chain([401]) {
        for step in [1, 37, 64] {
            let messages = (0..count).map(|index| {
                let message = &bytes[index..][..index * step % 401];
                <[_; 2]>::from(message.split_at(message.len() / 3))
            });
            let expected = Vec::from_iter(messages.clone().map(|parts| hash_parts(&parts)));
            assert_eq!(hash_each(messages), expected);
        }
    }
}
