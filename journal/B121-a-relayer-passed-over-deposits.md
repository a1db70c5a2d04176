# B121. A relayer whose EVM node was behind passed over true deposits for good, in silence

**How it showed.** On real nodes. A user registered a tag, waited until that was final, and deposited 500. The relayer's EVM node was still catching up. The relayer logged nothing, and later carried only the user's next deposit.

**Cause.** One read of the tag, at whatever block the EVM node called its latest, decided for good. A waiting deposit was given up in the same way.

**Fix.** Such a deposit is set aside in the relayer's file, and looked at again with each new EVM block. It is left to its owner only when a block that is five minutes later than the deposit lacks the tag. Both steps are logged.

**Test.** The one named B121, in `bridge/test/relay.test.ts`. It failed before.

**Cost.** The file has a new list, `unregistered`, while there are such deposits. An older relayer does not carry those. A mistyped tag cost a read for each EVM block of five minutes, until [B150](B150-unregistered-tags-held-up-the-relayer.md).

**Attacked.** An independent tester's two reruns minted everything. The fix caused [B150](B150-unregistered-tags-held-up-the-relayer.md).

**Found by** an independent tester of the clients and the bridge.
