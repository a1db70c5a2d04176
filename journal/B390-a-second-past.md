# B390. A second past

**How it shows.** Once a quorum of some epoch's keys have left, they can sign other blocks, receipts and handovers of that epoch. [E13](345-spent-forks.md) protects whoever knows the later handovers. It does not protect:

- A node that is epochs behind, if none of its upstreams is honest and answers within a slot of its start. Those keys can halt it, or lead it onto their branch. It then sees just what it would see if their past were the true one, so no fix exists.
- A client none of whose nodes is honest, up to date and prompt. [Entry 340](340-clients-and-a-second-past.md) has what it does otherwise.
- A bridge most of whose watchers lie.
- Whoever verifies a lone receipt of a retired epoch that somebody else has supplied.

**What a node does.** If by its clock it may be two handovers behind, it fetches those of every upstream before its core starts (`runtime/pasts.rs`). It judges forks by them, closes no epoch otherwise, and confirms nothing until it has reached the last. While it is catching up, it answers a posted fork with `catching_up`.

If two upstreams differ by a fork that is spent on either side, it exits and names both. A checkpoint decides between them. We rejected following the side on which the fork is spent, since a forger can replace the keys in its own past too.

**Left, and not proved.** A lying upstream or peer can hide its handovers, and feed the node its blocks of the epoch in which the two pasts part. The node then confirms nothing, but may be stuck there until its store is moved aside. Fetching each old epoch backwards from its closing block would mend that, and was not tried.

**Meanwhile.** Start a node of an old chain from a recent checkpoint, which holds the handovers. Take an old receipt from a node that you trust, or compare its block with one.

**Not tried.** `Terms::blocks` was meant to tie old receipts to later handovers, and is still all zeros. A running root over the final headers would change the registry in every block,
and a node that is filling in history lacks the headers to compute it at the close. A node could also refuse to follow handovers from a block that is weeks old unless its operator names a recent origin.

**Tests.** `b390_…` in `crates/node/tests/seats/leavers.rs`, seen to fail without the fix, and `known_b390` in `crates/protocol/tests/seats.rs`.
