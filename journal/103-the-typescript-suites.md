# How long the SDK's and the bridge's tests take

*First written on 2027-01-08.*

**The problem.** Both suites are in CI, and both have timed out on starved machines.

**What changed.**

- The old watcher's tests waited on real timers, one of them for 31 s. The new watcher takes its clock as an argument, and its tests call `look` themselves.
- `chain.test.ts` ran its tests in turn, though each mostly waits for blocks. Four now run at once. The one that reads the feed from the genesis starts first, since the chain grows with the clock.
- The SDK's files run four at a time on any machine. Node.js would run one fewer than there are cores: in turn on two cores, and all at once on 32.
- Both devnets are held to four blocks a slot. Their slots last a second, and a feed checks only 6 to 8 blocks a second, so a higher default would drown them.

**Measured.** One run each, with both suites at once, on a machine of 32 cores that others kept at a load of 20 to 70. The changes were not timed one by one.

| Seconds | Before | After |
|---|---|---|
| The bridge, on any core | 211 | 102 |
| The SDK, on any core | 135 | 126 |
| The bridge, on three cores | 211 | 195 |
| The SDK, on three cores | 225 | 179, in a run in which two tests failed early on a stale build of the node |

So the gain is in waiting, and not in processor time. The bridge's rose from about 170 s to between 200 and 240 s, with more attacks, more checks to take out, and more runs of the command line.
The SDK has 291 tests where it had 180. Most of its time is the withdrawal queue waiting for slots, which only a simulated chain would remove.

**Do the new tests bite?** 26 fixes were each taken out of the built code in turn. Each time a test failed, or for seven hung until it was stopped, which is the fault that most of those guard against. The contract's checks have that test built in.
