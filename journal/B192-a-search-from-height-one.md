# B192. Every start searched for missing certificates from height 1

**How it showed.** By reading. At 128 blocks a slot, a chain one year old would take 11 days at each start, and a gap among the newest blocks would wait for all of that.

**Cause.** The search kept its place only in memory.

**Fix.** It goes newest first, and notes its place on the disk: see [99](99-what-a-restart-keeps.md). A start searches 1,024 blocks again at most.

**Test.** `b192_…` in `replica/src/sync/tests/restarts.rs`.
