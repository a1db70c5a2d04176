# B672. A node from a checkpoint called a final block `undecided` for good

**Found by** an independent check of clients' records under faults, by a model.

**How it showed.** Two validators had closed an epoch through different trailing blocks. A follower took its checkpoint from one and followed the other. Its feed stopped at the closing block.

**Cause.** A feed needs the certificate that justified the last trailing block. The checkpoint lacked it, and the upstream never had it.

**Fix.** `tessel checkpoint` puts those in the file, as `justifications`, and a node takes them at any start. Those still missing are asked for eight at a time, in turn. Earlier releases refuse a file that has the field.

**Left.** A node that started from an older file needs a new one from the same source.

**Test.** `b672_…` in `replica/tests/sync/checkpoint.rs`.
