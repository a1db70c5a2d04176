# A pool for transfers that arrive in any order

*First written on 2027-01-04, in 3de98d1.*

**The problem.** A busy wallet sends its nonces through many nodes, so nearly all that one node sees of it has gaps. An
attacker's junk looks just the same, costs nothing, and may be valid for ever. So neither "refuse gaps" nor "refuse long
lifetimes" will do.

**Chosen:** take everything, and tell apart what is *runnable* (every earlier nonce is here, and the balance covers them all)
only when room is short.

- The last quarter of the clients' room is for runnable transfers, so the one that fills a gap is not shut out by those behind it.
- A client's transfer that cannot run is given back (`stalled`) after 64 final blocks, and only if the pool is crowded. A plain
  time limit would drop honest transfers whose earlier nonce went to a node that is down.
- The peer with the most transfers that cannot run loses one. Equal shares alone would leave an honest gateway 200 places
  against 399 hostile peers, where it may need 12,000.
- Senders take turns in a block. First come, first served would let one wallet's 50,000 delay everyone for a slot or two.

**Forwarding again.** After two minutes without a block, 16 nodes hold 360,000 transfers. The backlog test in
`crates/ledger/tests/ledger/forwarding.rs` was run with and without the limit in `Pool::renew`:

| Each slot a node forwards again | Blocks to drain | Most offered to one proposer |
|---|---|---|
| All that it holds | 14 | 360,000 |
| **An equal share of two blocks, or twice what it lately got in** | 14 | 57,904 |

At 17 µs a signature, the first is 6 s of work for a 4 s slot. The worry about the second was that the nodes would send
different stretches of the busy wallet's nonces, and blocks would go out half empty. They did not, as each sends its lowest.

Backing off for each stuck transfer was dropped on paper: the nodes would wake at different times, and a wallet's nonces would
never meet at one proposer. Instead a wallet rests until its account changes, which every node sees in the same block.

**What it costs** (`cargo bench -p tessel-ledger`, on a busy machine). Admitting 12,000 transfers takes 32 to 52 ms in all, and
settling their block 13 to 23 ms. The worst case, 160,000 transfers of as many senders, takes 109 MB, 45 ms for each part and
84 ms for each final block.

Each sender was held with two copies of its key. Without them the worst case takes 92 MB, against 110 in the run before. We also
put each transfer behind a pointer, and it took 115: a verified transfer already is one. What is left is mostly the transfer itself,
its id twice, and the half-empty nodes of the trees. A backlog from fewer senders gains less, and no drill was repeated for this.

**Left open.** A fee buys no priority. And someone with one funded wallet can keep three quarters of one node's client room
full for nothing, by sending gapped transfers again when they are given back. That node then takes only runnable transfers.

## Invariants

`Pool::check` runs after every step of the simulator: the counts, and 32 transfers singly, so that its cost does not grow with the load.
The pool's own tests call it too, and there it found that a client's payable transfer was no longer forwarded, after four blocks, if
a rival had come first. That rival may be a peer's, which nobody need forward. Earlier tests had rivals only from clients, of
which one is enough. Whatever the final state can pay is now renewed.
