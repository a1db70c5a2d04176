# B781. A watch never looked for forks

**Found by** a model that read the journal for faults that it admits.

**How it showed.** `tessel watch` printed transfers of one branch while another of its nodes had halted with the proof.

**Cause.** Only a feed had a lookout.

**Fix.** A watch asks its other nodes before it returns any transfer, hands a proof to all, and ends.

A program that was killed before it saved its cursor forgot the fork. Every `Verifier` now syncs a note in `~/.local/state/tessel/forks` as soon as it has verified one, and feeds and watches start from those notes.

**Left.** Nothing can be done for a program that can write nowhere: its next run has the same inputs as one that saw no fork. A kill before the note is synced is the same as a kill before the answer came, since nothing was done or shown in between.

**Test.** `b781_…` in `node/tests/api/statements.rs` and `client/tests/handovers.rs`. `known_b781` shows the rest.
