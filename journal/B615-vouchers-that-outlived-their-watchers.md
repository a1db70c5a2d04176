# B615. `bridge check` passed a contract that minted without the checked watchers

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** A deployer named itself the watcher, vouched for a made-up deposit, and handed over to the expected watchers. A quorum's keys then minted it.

**Cause.** A voucher outlived the roster that gave it.

**Fix.** The contract stores the roster's generation with each voucher, and counts only the present one's. Refusing every contract with an earlier roster was rejected: it would leave stolen keys' vouchers good. A mint costs about 150 more gas.

**What is left.** A deployed contract cannot be changed. `check` refuses the earlier code, and its vault must be moved over.

**Test.** B615 in `bridge/test/payments.test.ts`. Seen to fail without the fix.
