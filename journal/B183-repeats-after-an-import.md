# B183. After an import, the signer repeated what the history forbade

**How it showed.** With its own vote 18→20 on record, the signer imported a history with 16→20, and then signed 18→20 again. If its first signature had never left, that was a new offence. A key that had never signed also exported a block and a vote at 0.

**Fix.** An import forgets the last votes and the proposal that its marks forbid, in the same write. A rule with no state was considered, and cannot work: the import above changes no mark. Empty lists are exported for marks of 0.

**Tests.** `b183_*` in `signer/tests/record.rs`. Both failed without the fix.
