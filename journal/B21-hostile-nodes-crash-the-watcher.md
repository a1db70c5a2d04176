# B21. Hostile nodes crashed the bridge's watcher, and a forked deposit was minted

**How it showed.** Two listed nodes answered with 32 MB of nested objects. The watcher ran out of memory, and the contract then paid from a hidden branch.

**Cause.** The watcher had its own copy of the SDK's requests, with a bare `JSON.parse`, and with [B33](B33-a-dripped-answer.md)'s lost deadline.

**Fix.** The copy is gone: `witness.ts` asks through the SDK's `Nodes`. Reading on showed more that a node could do, so the watcher was rebuilt.

- One failed question ended a node's round, so a block that an honest archive could not give hid every later one. Each question now has its own turn, and the least asked goes first.
- A rival block was verified whole and without a pause, at a signature check for each descendant. Now only its finality is, which takes one.
- A node could pad a true proof, and have the watcher pay for a transaction for each 24 descendants. A long proof now waits 30 s for a shorter one.
- Each node's loop sent transactions from the one key. Now one loop sends, and only what has been verified.

The relayer already asked through the SDK. A node can still pad the proofs of old blocks, and so raise the gas of a relayer that is far behind.

**Tests.** The three named B21 in `bridge/test/watch.test.ts`. None covers the time to verify a long proof.

**Cost.** One more request to each node every second. A freeze comes up to two seconds later, or 30 s if its only proof has over 24 descendants.

**Attacked.** An independent attack still ended the watcher, with one answer of under 100 bytes: [B66](B66-one-answer-ends-the-sdk.md), now mended. The watcher keeps only its first evidence and a block's shortest proof,
so one that the SDK takes and the contract refuses would disarm it. A comparison of the two, by reading, found none.

**Attacked** again. The wait of 30 s did not help an honest node that answered later: [B93](B93-a-padded-proof-holds-the-watcher.md).

**Found by** the audit of the clients, at 1f00fe2.
