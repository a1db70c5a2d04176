# B31. A power cut after eight skipped rounds stopped the chain for ever

**How it showed.** A block was justified after eight skipped rounds, and its voters lost power before their stores had it. Nobody ever proposed again, and restarts did not help.

**Cause.** A validator whose head was over eight rounds below the highest justified round did not lead. Nobody had that block, so that was everyone. The spec had the same clause.

**Fix.** The distance is now to the highest *source* of a certificate, `held`. Its signers keep that block (S7), so it can always be fetched. A timer would have done too, at the price of a slot and one more clause.

**Tests.** `cluster`'s `lost_blocks`, which now demand five slots; `l03_lost_block.txt`; the scenario `lost-block` with seed 436; and `Progress` with a block that nobody has, which fails with the old clause.

**Cost.** A leader that lacks only the newest block after a run of skips now calls, and fetches it, where it used to be taken for absent.

**Attacked.** An independent attack aimed power cuts between the votes for a block and its syncs, after up to a minute of skips (`explore --blackouts`). From seed 1,000,000, 25 of 200 seeds fail
with the old clause, and none of 1,000 with the new. The two tests in `cluster` fail with the old clause too. No other pattern of lost blocks stopped the chain. The draw loses one block in a run, and has no liar.

**Found by** the audit of halts, at 1f00fe2.
