# B143. A watcher whose EVM node was behind raised no alarm

**How it showed.** With a real fork, and a provider that brought a new block each second but was twice the delay behind. 5,000 forked tokens were minted, and the watcher printed nothing.

**Cause.** The provider counted as current whenever its last block's number changed.

**Fix.** The watcher compares that block's time with its own clock. It raises an alarm at 2 minutes, or at half the delay if that is less, but not under 30 s.
It still cannot freeze the bridge over a block that its provider has not shown it. The bridge's README now lists a current provider among its assumptions, and advises several watchers.

**Test.** The one named B143, in `bridge/test/watch.test.ts`. It failed before. `known B143` is the expected failure for what is left: the alarm is raised, and the deposit is minted.

**Cost.** A clock that is ahead raises the alarm too, and so does an idle test chain.

**Attacked.** In an independent tester's rerun the alarm came, and the forked deposit was minted.

**Found by** an independent tester of the clients and the bridge.

**Since then** the bridge [mints only what watchers have signed for](101-a-bridge-that-fails-closed.md), which closes the rest. The alarm and the expected failure are gone.
