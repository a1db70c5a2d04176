# B2046. A standby knew only the first addresses, and found no peer

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** Three seats handed over to their standbys. When the fourth's active node died, its standby greeted the three silent first nodes, and heard nobody in 60 s. After a power cut of all machines, finality took over 20 s in 3 of 20 tries.

**Cause.** A standby hears no greeting, and asked its upstream for addresses only once it was alone, when that was the dead node. A silent peer was looked for at one address, ever less often.

**Fix.** A standby notes where its upstreams have the peers. After a takeover it greets them there too, and where they have been before, every 2 s for 20 s. Takeovers are shown to a peer's new node, so that neither side waits out the contest.
The last standby was ready after 1 s. In 15 power cuts on links of 20 ms, blocks were final within 6.5 s.

**What it costs.** A standby reads `/v1/validators` from each upstream every 2 s, or every two minutes among 1,200. It forgets that when it restarts.

**Test.** `b2046_…`, in the network's `directory`. They fail without the fix.
