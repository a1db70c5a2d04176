# 320. What a Rust feed asks its other nodes, and how long it waits

A feed must stop if any listed node knows of a fork, and no one node may stop it otherwise. [B650](B650-evidence-that-the-sdk-could-not-read.md), [B780](B780-a-slow-nodes-proof.md) and [B786](B786-two-branches-unseen.md) were three ways to miss one.

**Evidence travels without handovers** under `Prefer: return=minimal`, so its size no longer grows with the chain's age. Clients fetch their own, by pages.

**An error is no answer.** A node that is busy is asked until its turn ends, since a halted one says so while it writes the proof. Any other failure is tried once more. A fork that has been proved holds back every block until its signers are shown to be retired.

| A node's turn | Why |
|---|---|
| For ever | Rejected: one hung node stops every deposit |
| Half a second, as before | An honest node on another continent misses it |
| One slot, and three the first time | Chosen. A stream is read 8 MB ahead, so by calculation a node that always takes a slot leaves a feed faster than a full chain |

One that lets its turn pass is not waited for until it answers, and `unheard()` names it.

**Blocks are compared.** Each question also asks for the node's status. If it is behind, its last block is compared with the feed's last 20,000. If it is ahead, it gives up to 256 headers from the feed's height on. Only a rival that verifies stops the feed. Comparing just the last of the blocks that were read ahead was rejected, since a liar could put a true one there.

**Cost.** Two or three requests to each other node where there was one, and a second round trip if that node is ahead. It was not measured.

**Tests.** `b650_…` in `client/tests/lookout.rs` and `node/tests/seats/evidence.rs`.
