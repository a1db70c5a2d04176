# B654. A node that was behind called true evidence false, or kept it from its followers

**Found by** an independent check of clients' records under faults, by a model.

**How it showed.** A follower that was cut off before a handover answered 400 to the file of a later fork, and went on serving. A halted node that had lost its store named no culprit, and its new follower did not halt.

**Cause.** Both went by the store's own epochs, and not by the handovers that came with the evidence.

**Fix.** A node verifies the handovers that it lacks, halts, and keeps them beside the evidence. Without them it says `catching_up`, and the Rust client then sends those that it lacks. A follower fetches them from an upstream that shows it a later fork. The status and the API go by `Store::furthest`, which now verifies each handover once.

**Left.** A request holds 4 MiB, so a node that is years behind cannot be told this way. The simulator does not follow a later fork.

**Test.** `b654_…` in `node/tests/seats/evidence.rs`.
