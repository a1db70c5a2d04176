# 360. Going back on trial

2027-01-09

**Problem.** No test tells a bad sector from reads that fail for a while, and the second may meet every holder of a block at once ([B768](B768-a-bad-sector-in-the-log.md)).

**Choice.** The store goes back at once, and keeps what it was. Its log, packs, snapshots and manifest are never changed in place, so hard links in `store/unread` preserve them at no cost. No era is removed meanwhile.
The links go once the store has its confirmed height again, and a justified block that was made after the start. That block descends from any that can be final.
Passing the confirmed height was tried first, and is both too early and too late. A block that a vote promised may lie higher still, and a restart could take back a block that the node had just voted to finalize.

A node that gets no further, and whose disk reads again, exits so that its next start takes the old files back. That is what a failed read cost before.

**Rejected.** Asking peers first needs the transport with no store, and gives the data up on a word. Running on an empty store leaves an archive's last copies in the old one.

**Cost.** A start that meets a bad sector takes eight seconds more. A restart before the node has caught up undoes what it had fetched. A file system with no hard links still fails the start.
