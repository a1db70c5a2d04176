# B885. A watch that resumed missed a first deposit that one node had denied

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** One of two nodes left a new account out. The program saved that statement's height and was restarted, and the deposit never came.

**Cause.** Both clients made up for a denial only later, and only back to their own start.

**Fix.** While an address is said to have no account, every node's balances are read before each statement. If one proves that it had, the statement is refused. A node that hangs is waited for once, and is then heard late.

**Test.** B885 in `node/tests/api/statements.rs` and `sdk/test/statements.test.ts`.
