//! How many shards a body has. That depends on its length and the rules alone, so its root does too.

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
