# B390. A second past

**How it shows.** Once a quorum of some epoch's keys have left, they can sign other blocks, receipts and handovers of that epoch. [E13](192-retired-keys.md) protects whoever knows the later handovers. It does not protect:

- A node that starts from the genesis or an old disk, and reaches those keys before the true chain. They can halt it, or lead it onto their branch, where they can also meet its challenges.
- Such a node while it catches up from honest peers. Since [B654](B654-evidence-from-a-later-epoch.md) was mended, anyone who has those keys can halt it by posting evidence with forged or shortened handovers.
- A client with no cursor, which takes the first handover that verifies, and an archive, which cannot start from a checkpoint.
- A bridge most of whose watchers lie.
- Whoever verifies a lone receipt of a retired epoch that somebody else has supplied.

**Meanwhile.** Start a node of an old chain from a recent checkpoint, which holds the handovers. Take an old receipt from a node that you trust, or compare its block with one.

**Not tried.** `Terms::blocks` was meant to tie old receipts to later handovers, and is still all zeros. A running root over the final headers would change the registry in every block,
and a node that is filling in history lacks the headers to compute it at the close. A node could also refuse to follow handovers from a block that is weeks old unless its operator names a recent origin.

**Test.** `known_b390` in `crates/protocol/tests/seats.rs`.
