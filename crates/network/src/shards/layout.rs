//! How many shards a body has. That depends on its length and the rules alone, so its root does too.
//!
//! This defines the shards of a body of `L` bytes, which `docs/vectors-bodies.json` pins:
//!
//! 1. Let `u` be 64, or 2 in an epoch of rules 3. For a depth `d`, let `k` be `L` divided by the largest multiple of `u`
//!    up to `1,364 − 32 d`, rounded up. Let `m` be the least number from `2 k` on for which `(3 m − 5 k)² ≥ 100 m`. Take
//!    the least `d` from 4 on for which `m ≤ 2^d`.
//! 2. A shard has `L / k` bytes, rounded up to a multiple of `u`. The first `k` shards are the body, padded with zeros.
//!    So the path of the last of them ties a body to its root without the code.
//! 3. The other `m − k` are parity shards. Let `K` be the least power of two from `k` on. At each position of a symbol,
//!    take the polynomial of degree under `K` whose value at `i` is the symbol of shard `i` for `i < k`, and 0 for
//!    `k ≤ i < K`. Shard `k + j` has its value at `K + j`.
//!
//! To read a shard as 16-bit *symbols,* cut it into runs of 64 bytes, of which the last may be shorter. The first half of
//! a run holds its symbols' low bytes, and the second half their high bytes. The field is GF(2^16) with the modulus
//! `0x1002D`. A symbol, or a point such as `i`, stands for the sum of those of these elements that its bits select, lowest
//! bit first. This is the code of reed-solomon-simd 3.1.0.
//!
//! `0001 ACCA 3C0E 163E C582 ED2E 914C 4012 6C98 10D8 6A72 B900 FDB8 FB34 FF38 991E`

use tessel_protocol::{MAX_BODY_BYTES, Rules};

use crate::{MAX_SHORT_MESSAGE_BYTES, erasure::Code};

/// What a shard's path and data may take together. Every root depends on this, so it does not follow the datagram's size.
const PAYLOAD_BYTES: usize = 1_364;
/// What a shard takes besides its path and data, with the byte that marks a message as a shard.
const FRAMING_BYTES: usize = 53;
/// Enough for any body that a peer can name, valid or not.
pub(super) const MAX_TREE_DEPTH: usize = 24;

const _: () = assert!(FRAMING_BYTES + PAYLOAD_BYTES <= MAX_SHORT_MESSAGE_BYTES);
const _: () =
    assert!(code(Rules::V3, MAX_BODY_BYTES).is_supported() && code(Rules::V4, MAX_BODY_BYTES).is_supported());

/// The fewest shards that each fit a datagram. More shards mean longer paths and less room for data.
pub(super) const fn code(rules: Rules, bytes: usize) -> Code {
    // Only for multiples of 64 does the library promise the same parity in all its versions.
    let unit = if matches!(rules, Rules::V3) { 2 } else { 64 };
    let mut depth = 4;
    loop {
        let longest = (PAYLOAD_BYTES - 32 * depth) / unit * unit;
        let needed = if bytes == 0 { 1 } else { bytes.div_ceil(longest) };
        let code = Code { bytes, needed, total: total(needed), unit };
        if code.total <= 1 << depth || depth == MAX_TREE_DEPTH {
            return code;
        }
        depth += 1;
    }
}

/// With a third of the relays down and 5% lost on each of two hops, a shard arrives three times in
/// five. Of `m` shards, `0.6 m` then arrive, give or take `0.49 √m`. This is the least `m`, from
/// twice `needed` up, that leaves four such deviations to spare: `0.6 m - 2 √m ≥ needed`.
const fn total(needed: usize) -> usize {
    let mut total = 2 * needed;
    while (3 * total - 5 * needed).pow(2) < 100 * total {
        total += 1;
    }
    total
}
