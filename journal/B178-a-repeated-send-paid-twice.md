# B178. `tessel send`, run again after a timeout, paid twice

**How it showed.** The payee of 100 had 200.

**Cause.** Each run took the next nonce, and knew nothing of the last.

**Fix.** A journal, and `--id`: see [104](104-paying-once.md).

**Test.** The eight in `once::`, which failed before: the first for this reason, and the rest for want of `--id`. They kill commands behind a gateway that loses transfers or answers.

**Cost.** An equal payment after an undecided one needs `--again`.
