# B781. A watch never looked for forks

**Found by** a model that read the journal for faults that it admits.

**How it showed.** `tessel watch` printed transfers of one branch while another of its nodes had halted with the proof.

**Cause.** Only a feed had a lookout.

**Fix.** A watch asks its other nodes before it returns any transfer, hands a proof to all, and ends.

**Left.** A program that is killed between `Diverged` and saving its cursor learns of the fork again only if a listed node still shows it. A library with no storage of its own cannot do better.

**Test.** `b781_…` in `node/tests/api/statements.rs`.
