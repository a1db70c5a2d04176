# B892. A relayer fell behind the chain

**Found by** an independent test of the bridge, by a model. A second such test found the first cause.

**How it showed.** In a soak of 330 s, the tokens did not equal the deposits two minutes after the last fault. The contract was at epoch 15, and the chain near 38.

Nothing was lost or stuck. The soak was repeated twice with the relayers' cursors logged. Both relayers moved all the time, but at 0.5 blocks a second during the faults and 3.5 after them. Given five minutes, they had minted all 276 deposits, each once.

**First cause, mended.** While a deposit waited out its delay, the relayer asked the EVM node about it at each of Tessel's blocks, in three requests. From 120 ms away it read 2 blocks a second of the chain's 5, and fell behind without bound. Deposits with unregistered tags added a request for each block.

Such questions now get an eighth of the time, with rests of at most 10 s. The same relayer stays within three blocks.

**Second cause, open.** A relayer sends one transaction at a time, and waits for its block. A deposit that is alone in its block takes three: to accept, to vouch and to mint. The soak makes 0.8 such deposits a second, and its EVM chain 3.3 blocks, so a backlog shrinks only slowly. On Ethereum the limit is 100 such deposits an hour. More relayers do not help, since all take the same deposit first. Owners can `redeem` meanwhile.

Several transactions in flight would mend it. That was not tried: [a transaction takes the first nonce that no block has used](../bridge/src/evm.ts), which is what lets a relayer be killed at any time.

**Test.** B892 in `bridge/test/setbacks.test.ts`, seen to fail without the fix. `known_b892` shows the rest.
