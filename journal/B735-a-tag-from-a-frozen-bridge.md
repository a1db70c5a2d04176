# B735. A frozen bridge handed out tags, and a closed one was called forked

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** `bridge register` succeeded after the watchers had closed the bridge, and the relayer said that the chain had forked.

**Cause.** Only `check` looked, and one message served for every freeze.

**Fix.** `register` refuses, and the message names both causes.

**Test.** B735 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
