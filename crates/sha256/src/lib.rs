//! SHA-256 of many messages at once, as in a level of a Merkle tree.
//!
//! On a processor with AVX-512, found when the program runs, sixteen are hashed together. Otherwise, and for a few
//! that are left over, the instructions for SHA hash two together. With neither, AVX2 hashes eight. The library hashes
//! any others.

#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod standard;
#[cfg(target_arch = "x86_64")]
mod twins;

use sha2::{Digest as _, Sha256};

#[cfg(target_arch = "x86_64")]
use self::lanes::{avx2, avx512};

pub type Digest = [u8; 32];

/// What is hashed before a leaf's content, and before two children.
pub const LEAF_PREFIX: u8 = 0;
pub const PARENT_PREFIX: u8 = 1;

/// A hash for each `$each` items. Each module's `$many` appends those of a group, and `$alone` gives one.
macro_rules! hashes {
    ($items:expr, $each:expr, $many:ident($($argument:expr)?), $alone:expr) => {{
        let mut hashes = Vec::with_capacity($items.len() / $each);
        hashes!(@in avx512, hashes, $items, $each, $many($($argument)?));
        hashes!(@in twins, hashes, $items, $each, $many($($argument)?));
        hashes!(@in avx2, hashes, $items, $each, $many($($argument)?));
        hashes.extend($items[hashes.len() * $each..].chunks($each).map($alone));
        hashes
    }};
    (@in $module:ident, $hashes:ident, $items:expr, $each:expr, $many:ident($($argument:expr)?)) => {
        #[cfg(target_arch = "x86_64")]
        if $module::is_supported() {
            let groups = $items[$hashes.len() * $each..].chunks($module::LANES * $each);
            for group in groups.filter(|it| it.len() >= $module::FEWEST * $each) {
                #[allow(unsafe_code, reason = "it is a safe function, and the processor has its features")]
                unsafe {
                    $module::$many($($argument,)? group, &mut $hashes)
                };
            }
        }
    };
}

/// The hash of each message, with `prefix` before it. It is quickest if neighbours are about as long.
pub fn hash_each(prefix: &[u8], messages: &[&[u8]]) -> Vec<Digest> {
    hashes!(messages, 1, hash(prefix), |it| hash(prefix, it[0]))
}

/// The parent of each two hashes.
pub fn parents(pairs: &[[u8; 64]]) -> Vec<Digest> {
    hashes!(pairs, 1, parents(), |it| hash(&[PARENT_PREFIX], &it[0]))
}

/// The root of the tree over each 2^`height` leaves with these contents, of which none may be left over.
pub fn roots<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]]) -> Vec<Digest> {
    const { assert!(BYTES.is_multiple_of(4) && BYTES <= 52, "a leaf must fit one block") };
    assert!(contents.len().is_multiple_of(1 << height));
    hashes!(contents, 1 << height, roots(height), root)
}

fn root<const BYTES: usize>(contents: &[[u8; BYTES]]) -> Digest {
    match contents.split_at(contents.len() / 2) {
        ([], [leaf]) => hash(&[LEAF_PREFIX], leaf),
        (left, right) => hash(&[PARENT_PREFIX], [root(left), root(right)].as_flattened()),
    }
}

#[inline]
fn hash(prefix: &[u8], message: &[u8]) -> Digest {
    Sha256::new_with_prefix(prefix).chain_update(message).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn noise() -> Vec<u8> {
        (0..1_000u32).flat_map(|seed| Sha256::digest(seed.to_le_bytes())).collect()
    }

    #[test]
    fn messages_of_any_lengths_hash_as_the_library_has_it() {
        let noise = noise();
        for (prefix, shortest) in
            [0, 1, 19, 63, 64, 70, 130].into_iter().flat_map(|it| (0..200).map(move |n| (it, n)))
        {
            let (prefix, spread) = (&noise[..prefix], [1, 9, 300][shortest % 3]);
            let message = |place: usize| &noise[place..][..shortest + usize::from(noise[place]) % spread];
            let messages = Vec::from_iter((shortest..).take(2 + shortest % 34).map(message));
            let wanted = messages.iter().map(|message| Sha256::digest([prefix, message].concat()).0);
            assert!(wanted.eq(hash_each(prefix, &messages)), "{} and from {shortest} bytes", prefix.len());
        }
    }

    #[test]
    fn any_count_of_trees_has_the_roots_of_a_level_by_level_hash() {
        fn check<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]]) {
            let mut level =
                Vec::from_iter(contents.iter().map(|it| Sha256::digest([&[0], &it[..]].concat()).0));
            for _ in 0..height {
                let pairs = level.as_flattened().as_chunks().0.to_vec();
                level = pairs.iter().map(|pair| Sha256::digest([&[1], &pair[..]].concat()).0).collect();
                assert_eq!(parents(&pairs), level);
            }
            assert_eq!(roots(height, contents), level, "{} leaves of {BYTES} bytes", contents.len());
        }
        let noise = noise();
        for (height, count) in (0..=3).flat_map(|height| (0..=50).map(move |count| (height, count))) {
            check::<32>(height, &noise[count..].as_chunks().0[..count << height]);
            check::<48>(height, &noise[count..].as_chunks().0[..count << height]);
        }
    }
}
