# 390. One search for every body that peers do not give

In [B957](B957-old-bodies-behind-rot-in-the-log.md), [B1058](B1058-zeros-from-a-disk-that-dropped-out.md), [B1071](B1071-zeros-in-a-fold-with-no-link.md) and [B1072](B1072-an-earlier-copy-in-the-era.md), a node still had a sound copy of a body and never looked at it.

**Decision.** The search of [B930](B930-bodies-whose-places-are-lost.md) now takes any body that the node seeks and its peers have not given. It reads the era's files, the segments in `store/damaged`, and the folders that a move of the eras has left.
It only reads them, and checks each body against its header. So unlike [going back](360-going-back-on-trial.md), it can lose nothing. No transfer is denied while a body awaits it.

- Peers are asked first, so on a healthy chain one bad body never makes a node read a whole era. After the loss of a pack, bodies that peers have now come over the network.
- A file whose bodies only could not be read for a while is left to the survey. Otherwise a disk that came back would be written twice.
- A former folder has its own limit on reads that hang, so it holds up no read of the present eras. If it is on another disk, a file `eras/former-*` has its path. A link was rejected, since `cp -RL` would follow it.
- What cannot be read is tried again, after twice as long each time, and at every start.
- Nothing removes `store/damaged` or a former folder. Pruning removes an era's folder only once no height in it is held or lost.

**What failed.** The first version filled in all of an era's empty blocks once it had found any body. Two bodies can be equal, so an era that nobody had fell into dozens of runs. Empty blocks now come back only beside held ones.

**Limits.** It takes no body above the applied tip, where the node [reads them itself](B1058-zeros-from-a-disk-that-dropped-out.md). It can [miss bodies](B1066-bodies-that-the-search-misses.md) whose frame has lost both its head and its records.
