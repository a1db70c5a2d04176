# Tests that changed with the SDK

No limit, timing, seed or assertion of a fault test changed.

| Test | Old | New | Why |
|---|---|---|---|
| The SDK's and the bridge's devnets | 4 blocks in a slot | The default, 20 | The SDK now keeps up |
| `known B240` in `sdk/test/versions.test.ts` | The client refuses a chain with epochs | `handovers.test.ts` and `upgrade.test.ts`. The bridge's part is `known B240` in `relay.test.ts` | The client follows |
| `withdrawals.test.ts`, "no new block is final" | A stand-in client | It also has `chainOf` | The queue reads a beat by its epoch |
| `chain.test.ts`, "whose nonce another program used" | `new Books` with two arguments | With three | The same |

## Second reading

By a reader who wrote none of these changes, from the diff. The changes to existing tests are as listed, and none is weaker.
