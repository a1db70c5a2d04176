# B628. A watcher whose nodes differed raised no alarm

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** Its nodes agreed on their last block and differed on a deposit's. It refused to sign, and logged nothing.

**Cause.** Only the look at the last block logged.

**Fix.** Such a refusal logs `ALARM`, at most twice a minute, since anyone may ask.

**Test.** B628 in `bridge/test/watch.test.ts`. Seen to fail without the fix.
