# B176. `tessel verify` exited 0 for a proof that nothing was paid

**How it showed.** Any payer could make such a file for any amount, and `tessel verify FILE && ship` shipped. With another chain's genesis, a true receipt was called forged.

**Cause.** The command answered "is this valid?", where its users ask "was I paid?".

**Fix.** `--kind`, `--to`, `--amount` and `--tag`. A failure proof needs `--kind failure`, and is otherwise `"valid": false`, with no transfer in the answer. A proof that names another chain is said to.

**Test.** `offline::b176_…`, which failed before.

**Cost.** Scripts that check failure proofs need the option.
