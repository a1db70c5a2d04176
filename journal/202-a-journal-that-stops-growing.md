# 202. A journal that stops growing

2027-01-08.

**The problem.** The SDK's queue kept a line for each order that it ever closed ([154](154-the-queues-payroll.md)). Its one remedy, `forgetAfterDays`, pays an old id again.

For ids of any kind there is no bound: a store of fixed size must in the end take a new id for an old one, or an old one for new. So something has to give.

| Option | Why not |
|---|---|
| A Bloom filter | It never pays twice, but refuses more and more new orders |
| Orders carry a date, and those before a horizon are refused | A caller that passes the time of its retry is paid twice, with no sign of it |
| Ids in the transfers' tags, looked up on the chain | The tag is the payee's |
| A digest of each id | 17 bytes for any id, where a counter needs none |
| **The exact ids, with those that count up as runs** | Chosen. Most books number their orders, as our guide does |

A line is folded once it is 30 days old **and** 100,000 are newer. By age alone, a small shop would lose its receipts for no gain. By number alone, a large payroll that was killed could not ask for them again.
`pay` then throws `AlreadyPaid` or `Cancelled`, and can no longer tell that an id is being used for other terms.

One run each, with batches of 10,000 entered straight into the books, all of them old enough to fold:

| Ids | Journal at 200,000 | At a million | Memory | Processor time to open |
|---|---|---|---|---|
| Any, as before | 22.9 MB | 115.7 MB | 364 MB | 3.3 s |
| A counter | 11.6 | **11.6** | 37 | 0.4 |
| Every third of a counter | 13.6 | 30.2 | 94 | 0.9 |
| Random UUIDs | 17.4 | 48.6 | 110 | 1.1 |

**A trap.** An older SDK skips any entry that it does not know among a summary's archives. It would have opened a folded journal, and paid those ids again. So a summary that lists a fold has a kind of its own, which that SDK refuses.
Journals of earlier releases open unchanged, and a test folds them.

**Kills.** We ran the three processes of `payroll.test.ts` once with every line folded as soon as it could be, and with amounts that differ. In 121 kills, 14,900 orders were each paid once, and 19,923 calls threw `AlreadyPaid`.
An earlier try at 500 kills ran out of its seven minutes, with no verdict.
