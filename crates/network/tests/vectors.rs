//! Pins `docs/vectors-bodies.json`. A block's hash depends on its parity shards, and so on the erasure code's library.
//!
//! A difference means that this build would refuse the chain's blocks. To add a vector, run this test with
//! `TESSEL_WRITE_VECTORS=1`.

use serde_json::{Value, json};
use tessel_network::shards::{self, Coded};
use tessel_protocol::{MAX_BODY_BYTES, Rules, fixture};

/// One shard, and then both of the library's rates, with shards of many lengths.
const SIZES: [usize; 12] =
    [1, 513, 1_236, 1_237, 2_432, 5_001, 20_000, 55_555, 125_000, 498_000, 1_000_000, MAX_BODY_BYTES];

fn vector(rules: Rules, bytes: usize) -> Value {
    let body: Vec<_> = (0..bytes).map(|at| (at % 251) as u8).collect();
    let (coded, name) = (Coded::new(rules, &body), shards::commit(rules, &body));
    let all: Vec<_> = (0..).map_while(|index| coded.shard(index)).collect();
    let last = &all[all.len() - 1].data;
    json!({
        "bytes": bytes,
        "needed": shards::needed(rules, &name),
        "total": all.len(),
        "shard_bytes": last.len(),
        "end_of_last_shard": hex::encode(&last[last.len().saturating_sub(96)..]),
        "root": name.root,
    })
}

#[test]
fn bodies_have_their_published_parity_and_roots() {
    let under = |rules| SIZES.map(|bytes| vector(rules, bytes));
    let vectors = json!({ "3": under(Rules::V3), "4": under(Rules::V4) });
    fixture::pin("vectors-bodies.json", &vectors);
}
