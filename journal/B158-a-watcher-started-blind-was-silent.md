# B158. A watcher that was started while its provider was out raised no alarm

**How it showed.** With a provider that was silent or answered 429, the watcher printed nothing. With one that refused, it exited at once, with no `ALARM`.

**Cause.** The command checked the contract's chain before the watcher and its alarms began.

**Fix.** The watcher makes that check itself, before it reads or freezes, and counts as blind until it passes. An error that ends the command begins with `ALARM`.

**Test.** The two named B158, in `bridge/test/watch.test.ts`. Both failed before.

**Cost.** With another chain's contract the watcher no longer exits. It says so every second, and raises its alarm after 30 s.

**Attacked.** An independent tester's rerun raised an alarm in all nine cases.

**Found by** an independent tester of the clients and the bridge.
