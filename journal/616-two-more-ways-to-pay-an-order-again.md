# 616. How is an order kept from being paid again after a fork, or by an id?

The chain pays a number once. Both bugs here go around the chain's memory: one by a new chain, and one by a plain transfer.

## B1563: after a fork

A chain that is founded from a fork's balances has no settings. Its first refusal advises allowing orders, and the SDK's example does that at each start. [560](560-a-strangers-trial-of-orders.md) so paid 5,000 again.

| Option | Verdict |
|---|---|
| Carry the used numbers into the genesis | The whole mend, but a new format. A repeat would still have no receipt to show |
| Use the old numbers up on the new chain, by cancelling them | A repeat then hears `Cancelled`, and is refunded. A payment of 1 gives `OtherTerms`, whose advice is a new number. Both pay twice |
| A note on the payer's machine, as ids have ([B708](B708-ids-after-a-fork.md)) | A payer of orders keeps nothing, and starts in an empty home |
| Ask every account of every genesis | It stops each founder of an ordinary chain, and each test chain's payer |
| Name the old chain in the new one's `name` | It changes what the founders typed, and asks accounts that never had an order |
| **A mark among the first accounts** | Chosen |

`tessel state --balances` adds an empty account at `H("tessel/old-orders", account)` for each account that has paid an order. No rule reads it, and no format changes. A later fork carries it on like any account.

The new chain pays no order until the account's own key allows that, so only that step is guarded, and paying costs nothing more. The command line, `--out`, and the Rust, Python and TypeScript payers refuse it if the mark is proved, until the owner says that the old orders are closed. Python has no such option, and names the command.

- Anyone can open that address by paying it. So a mark counts only if its proved number lies within the genesis.
- An absence has no proof. A denial therefore stands only once every node has been asked. The first draft did that for the mark alone, so a node could pass it by denying the account itself.
- For an account that is not in the genesis, no mark is looked up.

**Left,** as with ids: an owner who says so wrongly, a client whose every node lies, a founder who deletes the marks, and a program that signs the change by itself.

## B1770: one number in two series

The chain knows no ids, and the journal's audit sees no orders. [560](560-a-strangers-trial-of-orders.md) mended only the file that loses its header. With one row, on one machine:

| The file or command | Before | Now |
|---|---|---|
| `order,to,amount`, with order 500 | Paid | Paid |
| The header is changed to `id`, **as the refusal of a row like `w-7` advises** | Paid again | Refused |
| An export adds a column `id` beside `order` | Paid again | Refused |
| A payment by `--id 1` is repeated as `--order 1`, as when a script moves to orders | Paid again | Refused, if that journal is there |

The rule is that an id and an order with one number, for the same payee, amount and tag, are one payment, and the later is refused. A new id is looked up as an order only if it or its column `order` is a number, and the wallet has paid any. That costs one request for a command, and in such a mixed wallet one for each row. A number whose block is pruned counts as equal. An order reads the journal only if there is one, and never makes it.

To refuse every numeric id of a wallet that has orders would need no look-ups. But it would stop a program that has always paid so, on the day that another begins to use orders.

**Left:** an order that is still pending when its id comes, a journal that is elsewhere, and the SDK, whose queue and payer know nothing of each other. Its guide gives the queue a wallet of its own.

## B1431, narrowed

A file's only long order was never doubted, so a one-row file that a spreadsheet had rounded was paid again. Two rows of 16 digits were refused, which is a chance of one in a hundred for exact numbers. That bar now counts the zeros after the 15th digit, and not the rows, so a lone order of 17 digits or more is refused too. One of 16 cannot be, since every tenth of a count ends in a zero.

## Tests

`b1563_…` and `b1770_…` in the command line's `orders`, and `B1563` in the SDK's `payer`.
