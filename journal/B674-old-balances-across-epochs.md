# B674. A validator that was epochs behind gave old balances

**Found by** an independent test of clients' records, by a model.

**How it showed.** With epochs of two slots, a validator that had been cut off for 80 s never said `catching_up`. It gave balances that were hundreds of blocks old.

**Cause.** A node measured its lag by the highest certificate that it had verified, and it can verify none beyond its own epoch. So it looked level at the end of each epoch that it passed through, whatever their length. A follower did too.

**Fix.** Two signs now count as a lag: a third of the members speak from beyond the next epoch, or the node learns of a closing block four slots or more after that block's time. The second also serves followers, whose upstreams answer in the follower's own epoch.
The lag ends with a recent final block, or after two slots with no further sign, since the chain may really be standing at the handover.

Neither sign counts while the last final block is within 4 s of the clock. The first version lacked that, and with slots of 50 ms on busy cores, a validator that had only had a hitch refused a command.

**Rejected.** One peer's word: a liar could stop a node from serving. Peers in the very next epoch: some always cross first. The age of any final block: a node whose clock is ahead would never serve.

**Cost.** A node whose clock is over four slots ahead says `catching_up` for two slots after each handover. So do all nodes, until the next final block, if a closing block becomes final only after a stall.

**Test.** `b674_` in `crates/replica/tests/cluster/handovers.rs`. Without the fix it answered from height 6 of 96.
