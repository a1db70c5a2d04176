# B2000. Forked Python workers all made the same secret key

**Found by** an independent review of release 0.4.0, by a model.

**How it showed.** A parent made one wallet with `Wallet.create`, and forked four workers. Each then made the same key, and so did the parent. Two customers could get one key, and spend each other's money. From reading, a child could also hang at its first proof.

**Cause.** Keys, salts and nonces came from `rand::random`, whose generator lives in the process and is copied by a fork. Verifying took a lock, and filled in three values on first use, without the interpreter's lock. A child that was forked just then waited for a thread that it did not have.

**Fix.** `new_secret` asks the operating system at each call. Wallets' and validators' keys, recovery words, key files' salts, the signer's link and seal, and the transport's tokens all use it. Shares of a key already came from the system. The three values are filled in with no lock, and whoever finds the cache of hashed messages taken does without it.

The weights of a batch of wallets' signatures still come from the process. They are never shown, so a second process that draws the same ones tells a forger nothing.

**What it costs.** One system call for each secret.

**Test.** `test_b2000_…` in the Python client, and `b2000_…` in `bls::single`. Each fails without the fix.
