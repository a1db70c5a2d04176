# B22. A watcher whose URL ended in `/` saw nothing, and did not say so

**How it showed.** `watch http://node/` never froze the bridge.

**Cause.** It asked for `//v1/evidence`, and took any refusal for "no evidence". Nothing told a quiet node from none.

**Fix.** The SDK's requests drop the slash. Any refusal but the route's own is logged, and each node is asked for its chain. The watcher raises [an alarm](../docs/use/bridge.md#running-a-watcher)
if no node answers, if it cannot read the contract, or if no node confirms an accepted block. A `--from-block` that is no number, which also blinded it, is refused, and one beyond the chain's end raises the alarm.

**Tests.** Those named B22 in `bridge/test/watch.test.ts`.

**Cost.** A request to each node every second.

**Attacked.** An independent attack gave the watcher a provider that answers but has stopped following its chain. It saw nothing and said nothing. Now two minutes with no new EVM block raise an alarm,
which "a watcher that can see nothing says so" waits for.

**A liar could keep the two alarms about nodes quiet,** since each was about all nodes together, and it can repeat what the contract was shown. No proof tells it from an honest node.
So each node now has both alarms to itself. "a node that repeats what the contract was shown silences no alarm about the others" fails without that.
The cost is an alarm for any listed node that is down or behind for 30 s, which a liar can raise about itself. A node that has pruned the block is excused, so the watcher still needs one honest archive.

A second attack read the alarms for each node, and found no way for one node to silence another's. Their test fails on the code before them. A node that answers all but `/v1/evidence` is logged, and raises no alarm of its own.

**Attacked** again, on real validators and anvil. One watcher had two silent names, a URL that ended in `/v1`, a paused node, one that died, and a living one by name with a slash. It raised the alarms about each of the first five,
and none about the last, which confirmed the block. Silent names could have kept it from that one too: [B94](B94-a-silent-name-in-the-sdk.md).

**Found by** the audit of the clients, at 1f00fe2.
