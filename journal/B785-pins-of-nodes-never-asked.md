# B785. Nodes were pinned to a chain that they had never named

**Found by** an independent test of the command line, by a model.

**How it showed.** By reading. The first node's genesis was remembered for every URL given, so an honest one was refused later.

**Cause.** `pins::check` did not know who had answered.

**Fix.** All are checked, and only that one is pinned.

**Test.** `b785_…` in `cli/tests/user/questions.rs`.
