# B44: The withdrawal queue waited for ever, and did not say why

**How it showed.** With a clock three slots ahead, a wallet that was never paid, or a `firstNonce` that was too high, nothing was paid and `onBlocked` was not called. The last also raised the fee to its limit, and had no remedy.

**Cause.** A round that got no recent proof just ended, and only a wallet that was ahead of the journal was noticed.

**Fix.** A round that gets nowhere gives a reason, which is told once it has lasted: `clock`, `funds` and `gap` after three rounds, `untaken` after eight, and `stalled` after twenty, since most stalls end by themselves.
Nothing is signed across a gap, and `recover` closes it.

**Tests.** "a queue goes on, or says why it cannot", in `sdk/test/withdrawals.test.ts`. `stalled` would take a minute there, so only its two parts are tested.

**Cost.** `Block` has more cases. A queue whose clock is ahead still signs nothing, because only a recent proof shows that no payment is missing from the journal.

**Attacked.** An independent attack opened a queue on two real validators of four that had just started, and so gave no answers. `cancel` was false after 10 s, and `onBlocked` said `stalled` after 68 s, with slots of 1 s. `tessel send` ended at its timeout there, and `tessel balance` at once.

**Found by** the audit of the clients and the audit of earlier suspicions, at 1f00fe2.
