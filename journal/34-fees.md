# Fees in the genesis, and keys that anyone can sign for

*First written on 2027-01-04, in a2fb5c3.*

**The problem.** The least fee was a setting of the pool, so it bound clients and not proposers. A proposer could open 19,000
accounts a block for nothing (finding 16 of the first audits). At 106 bytes each, that is 2 MB of every validator's memory for
each block, for ever. The tests missed it because every block in them came out of a pool.

**The rule.** The genesis (now version 2) holds a least fee and an opening fee, and `Draft` enforces both. Burning more than
is needed is valid, so a transfer signed with the opening fee stays good if somebody else opens the account first.

**The default opening fee is 10,** so a block full of new accounts burns 209,000 units, and a lab wallet's billion buy 9.6 GB.
We first chose 100, about a unit for each byte held. The drill `every_kind_of_row_gets_its_right_answer` then failed: it pays a
new wallet 100, which pays 50 to another. Workloads like that are natural, so the default changed and the drill did not. No
default can be right for real money, whose unit we do not know. What the rule ensures is that memory has a price, which founders set.

**What the pool does with a transfer that lacks the opening fee.**

| Option | |
|---|---|
| Hold it until the account appears | It would be "pending", and block its wallet's later nonces, perhaps for ever |
| Refuse it for good | False: it becomes valid when anyone opens the account, and a payer who believes the refusal may pay twice |
| Refuse it with `retry`, and name the fee that would do | Chosen. Accounts are never closed, so what the final state admits stays valid |

The price is that a payee whose account is not final yet counts as having none. The lab adds the opening fee to every row
that pays a wallet unfunded at the start, so that a row's bytes do not depend on when it is sent.

**Weak keys.** ZIP 215 accepts keys of low order, and 64 zero bytes are a signature by any of them on anything. We had tested
that we accept all 196 of its vectors, and never asked what that means for money sent to the all-zero address. Signature
checking stays as it is, so single and batch checks still agree and the vectors keep their meaning. Instead no such key ever
gets an account: not in a genesis, a snapshot or a block. A sender needs an account, so voters check only new recipients,
with seven comparisons of 32 bytes. The test derives the 14 keys on the curve, and does not read the table.
