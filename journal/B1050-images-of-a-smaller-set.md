# B1050. Images of the founders forked a chain that had outgrown them

**Found by** an independent test of the core, by a model.

**How it showed.** Four founders were joined by nine more. The founders then rebooted from images of when they were alone, while the nine ran on. Within 2 s they finalized another branch, and one nonce got two receipts. They were under a third, and nobody lied or was away.

**Cause.** [A starter that has heard everyone](330-waiting-for-witnesses.md) goes on, and it counts the validators of its own disk's epoch. The nine called the founders all along, but under keys that the images did not know, so the datagrams were dropped.

**Fix.** The transport notes the highest number that speaks while nobody is known to have it. A starter listens for one slot, and "everyone" ends no wait if such a number has spoken. The same holds for late founders. The status then tells the operator to name an upstream.

The hint cannot be authenticated, so it can only make a node wait. Noise does not count, since a run must name this chain or come twice. Leavers do not either, since their keys stay known. A later holder of a leaver's number does, until its key is learnt. A seated number never counts, or a key that was rotated out and left running would hold up every power cut.

**What failed.** At first all this applied only once the epoch was due to have closed. A second independent test, by a model, forked the chain again with images that kept their old clocks, and with epochs that had been shortened since. No clock is read now.
It also let the founders be unseated as absent before their images came back. Members called each leaver too seldom to be noticed, so about six now call it twice in each slot.
A third try forked it with a start so slow that the slot had passed before the socket was open. The slot now begins then. That tester also won the race with images of version 5, which did not listen. A chain of any rules may have got seats since, so all listen now. A simulated run then showed that a clock which went back unnoticed made the listening last until it had caught up. It now lasts a slot from then. [B1063](B1063-two-ways-to-miss-a-successor.md) has a fourth try's finds.

**Rejected.** Going by the clock alone would also cover later validators that are cut off. But every power cut of all that outlasted a few epochs would then need the operators.

**Cost.** A power cut of all takes up to one slot longer. After such a cut, anyone who can send the validators datagrams can keep them waiting until operators vouch. One lying validator already could ([B850](B850-a-wait-for-witnesses.md)).

**Left, under [B1](B01-a-third-of-old-disks.md).** Images of a whole earlier set still fork the chain if no later validator reaches them within a slot. Images that hear nobody new have all that they would have after a power cut of that set, so only a clock could tell them, and it may be the image's too.

**Tests.** The story `outgrown_images` forked without the fix, and holds with it. `b1050_` in the replica's `cluster` and the network's `intake`, `b01_` in that `cluster` and the network's `udp`, and `l12_witnesses.txt`.
