# B182. The guide's deposit loop hung in silence on a default follower

**How it showed.** A follower had started from a snapshot at height 1,281. The loop of the guide gave 14 empty blocks, and then nothing until it was stopped. `queue.pay` from a wallet with too little, and `client.account` for a new address, also waited with no word.

**Cause.** No call ended on a node's word, and what nodes said went only to callbacks that are off by default.

**Fix.** A call throws `Unavailable` once no node can answer, a queue throws `Blocked`, and other trouble goes to standard error. [Entry 102](102-an-sdk-that-says-why.md) has the rules and the options.

**Test.** Those named B182, in `sdk/test/defaults.test.ts`.

**Found by** a tester who followed the documents as a new user.

**The Rust client** already returned a node's refusal at once. But a feed with one node took heartbeats for ever, as from a node that is behind the cursor or on another chain. After 15 slots it now returns `Error::Stalled`,
with the reason from the node's status. `b182_…` in the client's `pace` hung without that.
