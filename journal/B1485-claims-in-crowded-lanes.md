# B1485. A run that one rival can void keeps others out of crowded lanes

**How it shows.** While the lanes are crowded, a node releases few transfers at a time, best fee first. A wallet sends it 2,000 in a row with a high fee, and none of the next 256 that it releases is anyone else's.
One rival that empties the wallet voids the whole run, so this costs one fee for each wallet. It lasts until that rival is final, and can be repeated from another wallet.

**Cause.** [B679](B679-a-starved-lane.md) kept half of what a node forwarded for wallets' next nonces, and for fees that a wallet had lately paid. That went with the old path. Claims behind a missing nonce still keep nobody out.

**Found by** a second reading of [the tests that changed](changed-tests/one-path.md). The successor of B679's test had room for all its transfers in one release, so it could not fail.

**Open.** A fix that has not been tried: while the lanes are crowded, never release two *claims* in a row if another transfer waits. A claim is one that is not its wallet's next, and offers more than that wallet has lately paid.
It changes the pace of releases, which has [collapsed before](B1401-lanes-full-of-later-nonces.md), so it needs runs under overload.

**Test.** `known_b1485_…` in `crates/ledger/tests/ledger/release.rs`.
