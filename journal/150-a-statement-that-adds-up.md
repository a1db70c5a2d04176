# 150. A statement that adds up

## The problem

A receipt for each entry shows that nothing was invented. It does not show that nothing was left out, and a company that reconciles its books needs that.
No header commits to an account's list of transfers, and adding such a commitment would change the rules.

## Options

| Option | Cost | What a node could hide |
|---|---|---|
| Whole blocks, as in the feed | 70 GB for a day | Nothing |
| Receipts alone | None | Anything |
| Receipts, checked from the genesis to the latest balance | The account's whole life, for any period | Transfers of 0 to it |
| The same between the saved states around the period | No hashing at the node, but a busy account fetches up to minutes of entries that it did not want | The same |
| **Between balances proved at exactly both ends** | The node hashes all accounts twice ([entry 149](149-keeping-each-accounts-transfers.md)) | The same |

The last is the only one whose answer is as long as the question. Nonces count the account's own payments, so none can be missing. Its balance then fixes the sum of the rest,
and since each is proved, comes once and is positive, none of those can be missing either.

There is no proof that an address has no account. But numbers are given in order, so a later proof of the account shows whether it was open at any earlier block.
That also lets a follower that lacks old blocks give the whole history of a young account.

## Smaller decisions

- Transfers of 0 are listed, although their absence cannot be noticed. Leaving them out by rule would have made every list provably whole, and would have surprised whoever sent one.
- `tessel history` holds its lines until the sum is checked, at about 500 bytes each, so that a script never takes part of a list for the whole. `read_statement` streams, for programs that want that.
- A watch is a chain of such statements, so it has the same check and the same code.
- Receipts are printed only with `--receipts`, since an old block's proof has up to 16 headers of 1.3 kB. CSV holds only numbers, times, hashes and addresses, so no cell needs escaping.
- The end of a period is `--before`, and not `--until`, since people disagree on whether "until 31 January" includes that day.

## What went wrong

`tessel history` already had subcommands. With clap's `args_conflicts_with_subcommands`, an unquoted mnemonic in the wallet's place had its second word printed in the error.
The test of secrets found that as soon as it was taught to try a command that has both. The setting is gone.
