# B607. A kill and then a power cut paid a batch twice

**How it showed.** `pay` was killed before it synced a batch's name. The next run sent the batch, and a power cut then took the file.

**Cause.** A name that could be read was taken to be on the disk.

**Fix.** A file that is there already has its name synced before its tries are sent. Opening the journal syncs its folders. If a disk loses them all the same, [300](300-the-journal-against-the-chain.md) applies.

**Test.** `b607_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
