# B2141. On slow links the signer changed nodes for nothing

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** On links of 1.8 s, one restart of a needed seat's node made the signer change nodes three times. Finality resumed in 14 to 23 s, against 7 to 12 s with no standby.

**Cause.** A node that had taken over called itself unheard after 0.7 s, which is less than one round trip there.

**Fix.** Its peers' silence counts only after two slots, unless one has answered a sounding of this session within 1.4 s.

**A wrong guess.** At first it only waited for the first answer. But a node that had restarted got the answers to its earlier life's soundings, and then none for a round trip.

**What it costs.** A standby that takes over while it is itself cut off keeps the seat for 8 s, and not for 2 s.

**Test.** `b2141_…`, in the network's `directory`. It fails without the fix.
