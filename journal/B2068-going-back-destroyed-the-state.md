# B2068. One start of 0.3.0 destroyed a node's state, and only then was refused

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Under version 9 of the rules, 0.3.0 called the snapshots damaged, dropped them, and took the store from height 980 to 0. Then it said that it lacked the rules. If all validators did that after pruning, the chain stood.

**Cause.** Settings went into snapshots and bodies with no new kind of record, and a start healed the store before it looked at the rules.

**Fix.** A store that is opened to be written is refused if a handover names later rules, before anything is healed. So no later release needs a mark.
For 0.3.0 it is too late for that. So the manifest gets version 6 just before a handover to version 9 or later is written, or at the first opening of a store that has one.

**What it costs.** 0.4.0 refuses such a store too, and changes nothing. The two read exactly the same files before they heal, so no mark can stop one and not the other.
A store that only 0.4.0 has opened has no mark, and 0.3.0 still harms it.

**Test.** `b2068_…`, in the store's `releases`. They fail without the fix.
