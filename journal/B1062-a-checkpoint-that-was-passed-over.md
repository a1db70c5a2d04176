# B1062. A validator with no store passed over the checkpoint that would bring it back

**Found by** an independent test of the operator's tools, by a model, in two cases.

**How it showed.** A validator's store was moved aside, by the runbook, with no upstream up. It stayed behind for good while the others called it, and lost its seat. One had joined from a checkpoint, which its config still named. The other was the only founder.

**Cause.** [Its own checkpoint](B774-a-newcomer-without-upstreams.md) was used only by a key that is no founder's, and only if the config named none. Neither is what matters, which is whether it could talk to anybody from where it would start.

**Fix.** An empty store starts from the node's own checkpoint if, at the genesis or the config's checkpoint, its key had no number, or nobody else of that time still has a seat. The own checkpoint must lead through the same handovers as the config's, and be of a later epoch.

A second tester's founder then started from it, and still stayed behind, since only the lost registry had the others' addresses. It now takes them from [`data/addresses.last`](B1063-two-ways-to-miss-a-successor.md).

**What failed.** One fellow founder with a seat was not enough. [B1153](B1153-a-founder-with-one-dead-fellow.md) has the present rule.

**Tests.** The two `b1062_` in the node's `seats`.
