# Tests that changed with the rule for ids that count up

A second reader agreed that the first row is weaker, and that its old lines could not stay. The last paragraph follows that reader's advice, and was not read again.

| Test | Before | Now | Why |
|---|---|---|---|
| `b718_ids_that_count_up_…` in the command line's `ambiguous`, and the SDK's "B718: ids that count up are all paid" | `7.1` to `7.300`, and numbers from 10^17 on, were all paid with equal terms | The same ids are paid with different terms, and with equal terms if a word is before them | The old lines required the guess that was [B871](../B871-a-rounded-id-that-seemed-to-count-up.md). This is a real loss: such equal payments are now refused, and the tests named B871 require that |
| `known_b864` | `7` was paid after `007` | `xa` is paid after `Xa` | The first is mended, and B864's tests require its refusal |

The SDK's first B511 now runs twice: at a node that denies look-ups by nonce, so that the feed is still read from the caller's cursor, and at one that answers them. Its assertions are the same. The SDK's devnet funds three more wallets, for the new tests.
