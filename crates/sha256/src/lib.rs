//! SHA-256 of many short messages of one length, as in a level of a Merkle tree.
//!
//! On a processor with AVX-512, found when the program runs, sixteen are hashed at once. Otherwise, and for a few
//! that are left over, the library hashes them.

#[cfg(target_arch = "x86_64")]
mod lanes;

use sha2::{Digest, Sha256};

/// Cuts `contents` into pieces of `length` bytes, which is 32, 48 or 64, and hashes each with `prefix` before it.
pub fn hash_each(prefix: u8, length: usize, contents: &[u8]) -> Vec<[u8; 32]> {
    assert!(matches!(length, 32 | 48 | 64) && contents.len().is_multiple_of(length));
    let mut hashes = Vec::with_capacity(contents.len() / length);
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        for group in contents.chunks(lanes::LANES * length).filter(|it| it.len() >= lanes::FEWEST * length) {
            #[allow(
                unsafe_code,
                reason = "it is a safe function, and the processor has the feature that it needs"
            )]
            unsafe {
                lanes::hash(prefix, length, group, &mut hashes)
            };
        }
    }
    let alone = |piece| <[u8; 32]>::from(Sha256::new_with_prefix([prefix]).chain_update(piece).finalize());
    hashes.extend(contents[hashes.len() * length..].chunks(length).map(alone));
    hashes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_count_hashes_as_the_library_has_it() {
        let noise: Vec<u8> = (0..=u8::MAX).flat_map(|seed| Sha256::digest([seed])).collect();
        for (length, count) in
            [32, 48, 64].into_iter().flat_map(|length| (0..=99).map(move |count| (length, count)))
        {
            let (prefix, contents) = (noise[count], &noise[length..][..length * count]);
            let wanted = contents.chunks(length).map(|piece| Sha256::digest([&[prefix], piece].concat()).0);
            assert!(wanted.eq(hash_each(prefix, length, contents)), "{count} of {length} bytes");
        }
    }
}
