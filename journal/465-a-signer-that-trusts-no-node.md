# 465. A remote signer that trusts no node

**Problem.** Promise 4 must hold whatever a signer's nodes do. [Entry 463](463-building-the-remote-signer.md) left four gaps, and reading for this one found a fifth. Three are now closed. The other two cannot be, and the threat model says so.

| Gap | Now |
|---|---|
| `--rejoin` let a node's word begin a record | Closed. The option is gone, and the signer checks a proof |
| A node's `NoteHeld` made a rebooted signer *sure.* That outlasted the node, so an honest standby would then have been a witness for an old image | Closed by the same proof |
| An unsure peer answers a starter twice "from the same run", and the run was the node's process | Closed. Each session draws a new run |
| An old image of the signer's disk, beside a hostile node | Cannot be closed |
| A node that is shut out keeps the network key | It can no longer hold the address. The rest needs a new key |

## The proof

The signer draws a challenge at its start, and again when it gives a record up. A node has that stamped into a block as it would a follower's. It brings back the trail, the body, the block's proof of finality, and a finalize certificate at least nine rounds later.
[freshness.rs](../crates/signer/src/remote/freshness.rs) has the argument. The replica knows nothing of this: a task of the node does it, and the signer then ends the session, so that the node looks at the record again.

| Option | Why, or why not |
|---|---|
| **A challenge, and a final block** | It needs nothing new from peers. The signer hashes one body, once |
| Peers sign their answers to starters | That would also work in a stall. But it is a new signed statement, and 1,200 signatures for each start, which anyone can ask for |
| A certified header's time, against the signer's clock | Safety would rest on a clock |
| Raise the marks to the block's round plus nine at once | That locks on a block which may never exist. If the chain then stalls for want of this seat, it stalls for good |
| Fit it into the node's L12 | The node's floor may be lower than the signer's bound, so the rules would have needed a second wait |

It replaced the option, the rule that nodes must be restarted after their signer, and four kinds of request. A newcomer's key takes the same way, so joining and rotating need nothing special.
A late founder still begins on a node's floor, but only after its operator has run `signer begin` at the signer, which the threat model already counts as a word.

## The run

"Everyone" is safe only if each unsure peer's two answers come from one life of its disk. Here node A could answer, node B vote, the signer be put back, and A answer again from the same process.
So the transport draws a new run whenever the replica takes the seat. It drops what waits in its outbox in the same step, or an answer of the old session could leave under the new run. `Witnesses.tla` already has the variant that fails without this.

## What cannot be closed

**An old image beside a hostile node.** Suppose that the power fails everywhere at time t, and over a third of the seats are behind signers. No block can be made until some of them sign, so a rebooted signer must sign with no proof of freshness, or the chain never resumes by itself.
All that it knows then is its disk as of t, and what its node shows it. Peers' answers are authenticated by the network key, which the node has, so the node can make up all of that.
Now let the chain run on past t, put the disk back to t, and let a hostile node show the same. The signer's inputs are equal, so it signs in both. The second signature can conflict with one that the image has forgotten.

So one must choose between this and an operator's word after every wide power cut, and promise 5 decides it. Signed answers would move the limit to where it is for a key in the node. They were passed over above.
The gap lasts from the reboot until the signer has its proof, and a hostile node can withhold that.

**The network key.** The chain lists one for each seat, so whoever has had it can seal datagrams under that number. It can lie to starters as any Byzantine validator can, and push peers' replay windows ahead. It cannot sign a vote or a takeover.

## Checked

[Freshness.tla](../spec/checks/Freshness.tla) has hostile nodes, two epochs, and lost and old disks.

| Check | Result |
|---|---|
| Lost disks | No offence in 67,032 states |
| Old disks too, if only a sure signer signed | None in 56,616 |
| Old disks, as built | The offence above, in 2 steps |
| Any final block will do, or no later block is needed | Each fails |

The seeded test of two hostile nodes now also wipes the disk and brings proofs. On real processes, a signer whose record is deleted, and then put back, is sure again and votes, and a seat is rotated to a key behind a signer.

**Still open.** A hostile node can approve changes for its seat. In a stall, a signer with no record needs `signer init --accept-risk`, which was not tried there. The simulator has no remote signer.
