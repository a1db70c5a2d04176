# B844. The promises are not shown at full scale on the present rules

**Open.** Found by a model that read the journal for faults that were left.

Among 1,200 real validators the present rules have had no power cut, fork, partition of 20 minutes, thousand kills, handover or replay of traces. [Their only runs there](283-three-hundred-on-crowded-hosts.md) missed every target.

Nor has there been a soak at twenty beats with faults, a run of `power_cut.sh` on the present store, a queue with its journal in a database, or libFuzzer on our own verifier of signatures.

**With lanes,** [entry 409](409-the-final-runs-among-1200.md#the-briefs-own-failures) has the power cut, the fork, the partition, the kills and a replay, on crowded hosts. Two of those broke promise 5.

**Cause.** Most need many hosts, or hours.

**Test.** None. `scenarios/full-scale` has the scenarios.
