# 360. Going back on trial

2027-01-09. Tried, and undone.

**Problem.** No test tells a bad sector from reads that fail for a while, and the second may meet every holder of a block at once ([B768](B768-a-bad-sector-in-the-log.md)).

**What was tried.** After eight seconds of failed reads the store kept its log, packs, snapshots and manifest as hard links, and went back. Each start put those files back, until the store had its confirmed height
and a justified block that was made after the start. A node came back by itself from a lasting bad sector, and four validators came through a passing fault together.

**What failed.** An independent test, by a model, lost blocks in three ways.

- The release looked only at the tip. A log also holds old bodies that were fetched or imported, and a node that took a snapshot passed over them. An archive lost its last copies to eleven seconds of failed reads.
- "After the start" went by the clock. With long slots, or a clock that was ahead, the node gave receipts while still on trial, and its next start deleted those blocks.
- The old files were put back however old they were. An earlier release ignored them, so a rollback and a new upgrade deleted every block in between.

**Lesson.** Two versions of a store can each hold something that the other lacks, so choosing one loses data. A fix must merge them: it must go on reading the segments that were set aside, and never delete what it wrote since.
