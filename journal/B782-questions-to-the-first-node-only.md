# B782. `balance`, `history` and `receipt` took their first node's word

**Found by** a model that read the journal for faults that it admits.

**How it showed.** A stale or lying first node said that an address was never paid, or ended an open statement early, with exit 0. Other nodes were not asked.

**Cause.** Nothing proves that an account is absent, or that a block is the last.

**Fix.** They go by the node with the latest proof of the wallet, and pass over one that denies it. `receipt` asks all. An open statement that ends over 30 s ago fails, where it warned. A frozen node among several costs up to 4 s a question.

**Left.** A node can hide an incoming transfer of 0, and deny an address if it is the only one given. That is [B812](B812-an-account-that-is-denied.md).

**Test.** `b782_…` in `cli/tests/user/questions.rs`.
