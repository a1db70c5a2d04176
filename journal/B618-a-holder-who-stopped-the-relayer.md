# B618. One token holder stopped a relayer, and burned its gas

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** A recipient emptied its balance just before each mint. Each ran out of gas, and no later deposit was tried.

**Cause.** The limit was the bare estimate, and only the head of the line was served.

**Fix.** Each transaction has 60,000 spare gas. A deposit that reverts, or that the contract refuses for an unforeseen reason, is logged and rests for a doubling time while the others go on. Such a refusal used to end the relayer.

**Test.** B618 in `evm.test.ts` and `setbacks.test.ts` of `bridge/test`. Seen to fail without the fix.
