# B890. A cursor with a wrong height made a client note a false fork

**Found by** an independent test of the clients, by a model.

**How it showed.** The SDK's feed ran once with a cursor whose height had been lowered by 5, or raised by 1. All of that user's later feeds and watches then said that a healthy chain had forked, and wrote that into their own cursors. The Rust client did the same.

**Cause.** A cursor's certificate was taken to vouch for its height, checkpoint and epoch. It signs none of them.

**Fix.** A fork that rests on the program's cursor is [only a doubt](365-a-fork-that-rests-on-a-cursor.md) until a header shows that cursor to be true. If the header shows it to be wrong, the feed fails with that reason and records nothing.

A false note that an earlier build wrote holds no trace of its cursor. Delete it from `~/.cache/tessel/checked` or `~/.local/state/tessel/forks`, and `forks` from each cursor.

**Test.** B890 in `sdk/test/handovers.test.ts`, and `b890_…` in `client/tests/handovers.rs`. Seen to fail without the fix.
