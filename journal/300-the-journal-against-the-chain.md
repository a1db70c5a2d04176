# 300. What if the journal lacks a payment?

2027-01-09

**The problem.** `pay` and `send --id` took an id that the journal lacked for unpaid. B603 to B607 are five ways to lack one, and each earlier patch had added a place to look.

**What the chain can tell.** A wallet's proved nonce counts its payments. A transfer does not name its id, but one that paid an id has that id's payee, amount and tag.

| Option | Why not |
|---|---|
| Detect each way to lose a journal | A restored backup looks like a good journal |
| Refuse whenever the nonce is ahead | One cold transfer, or one `send` from a laptop, would stop every payroll |
| Count a nonce as known if the journal has a try with it | That try may have lost its nonce to the very payment that we look for |
| Call an equal transfer that id's receipt | Last month's wage would pass for this month's |
| Copy each place into the other at every start | A container with a new home would copy the whole journal for each payment |
| **Fetch the unknown transfers, and refuse only ids that are equal to one** | |

**The design.** Each place keeps the ranges of nonces that it can answer for, as the names of empty files. It gets a mark only after the facts, so any set of places tells the truth about itself.
A gap is filled from the chain, by asking for the failure proof of a made-up transfer with that nonce, which every node gives. Where a payroll filled a block, the block is fetched whole.
Transfers that were not signed here are kept for good. A journal of an earlier release gets its marks from its receipts.

**Going on.** `--reconciled N` names a count, so left in a script it excuses no later payment. It holds for one command, so last month's file is still refused without it.
Only payments that no node showed in time are written off for good, since otherwise such a wallet could never pay without the option. [Entry 335](335-one-record-for-each-nonce.md) has since replaced both that and the marks.

**Cost.** One more sync in each place for each payment or file of receipts. A wallet that once paid a payee from elsewhere needs the option for every later equal payment.
If its unknown payments are older than its nodes' blocks, it needs an archive or the option, once.

**Left.** Transfers that are not final yet ([B706](B706-one-transfer-from-two-machines.md)). And an id that a lost journal paid with other terms is a new payment.
