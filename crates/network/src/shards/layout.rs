//! How many shards a body has. That depends on its length alone, so its root does too.

use crate::{MAX_SHORT_MESSAGE_BYTES, erasure::Code};

/// What a shard takes besides its path and data, with the byte that marks a message as a shard.
const FRAMING_BYTES: usize = 53;
/// Enough for any body that a peer can name, valid or not.
const MAX_TREE_DEPTH: usize = 24;

/// The fewest shards that each fit a datagram. More shards mean longer paths and less room for data.
pub(super) fn code(bytes: usize) -> Code {
    let at_depth = |depth: usize| {
        let needed = bytes.div_ceil(MAX_SHORT_MESSAGE_BYTES - FRAMING_BYTES - 32 * depth).max(1);
        Code { bytes, needed, total: total(needed) }
    };
    let fits = |depth| Some(at_depth(depth)).filter(|code| code.total <= 1 << depth);
    (4..MAX_TREE_DEPTH).find_map(fits).unwrap_or_else(|| at_depth(MAX_TREE_DEPTH))
}

/// With a third of the relays down and 5% lost on each of two hops, a shard arrives three times in
/// five. Of `m` shards, `0.6 m` then arrive, give or take `0.49 √m`. This is the least `m`, from
/// twice `needed` up, that leaves four such deviations to spare: `0.6 m - 2 √m ≥ needed`.
fn total(needed: usize) -> usize {
    let mut total = 2 * needed;
    while (3 * total - 5 * needed).pow(2) < 100 * total {
        total += 1;
    }
    total
}
