# B2252. A backup strands a founder that an empty store would not

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A founder's archive put a backup in place of its damaged store. The other three had rotated their keys since that backup. It stayed `starting`, though `data/checkpoint.json` had the later handovers. With no store it was back within seconds.

**Cause.** A node reads its own checkpoint only if its store has no block. It is another way into [B673](B673-a-stranded-founder.md).

**Open.** By reading, it is not enough to read the checkpoint anyway. A store with blocks is only held to a checkpoint, and the node's peers are still those of the store's epoch. It must be able to fetch from the checkpoint's validators. Setting the store aside by itself would cost an archive its history. Until then, give it an upstream, as its status says.

**Test.** `known_b2252_…`, in the node's `seats`.
