# 162. Payrolls, statements and changes, amid faults

**The question.** Do `tessel pay`, `history`, `watch`, `upgrade` and the queue's pruned journal keep what their documents promise, on real nodes that fail?
The promises are P103 to P108 of [the list](../blackbox/PROMISES.md). They were taken from the documents, and reading the source suggested where to aim.

**Method.** Five stories of the black-box check, with dev builds of one or four validators, at up to 20 transfers a second. The machine was shared and its cores were full, so nothing here measures speed.
A statement is compared with what the check itself works out from the feeds' blocks: each id, place, time and balance.

| Story | Faults | At 309facac | With the mends |
|---|---|---|---|
| `payrolls` | Three commands at once with ids in common, killed 15 and 18 times. Nodes killed, paused, and given old and empty stores. Two changes of fee and pace, each over transfers that waited in the journal | Held: 1,022 ids, 411 statements and 2 watches, once [the check's rounding](changed-tests/a-beats-time.md) was put right | Held: 1,022 ids, 330 statements and 2 watches |
| `short_statements` | A follower that prunes is killed, restored, wiped, and left without its upstream | **Broken** on both seeds: [B330](B330-a-statement-that-ended-early.md). 3 of 316 statements were short, and 7 of 338 once the story also asked for periods that had only just ended | Held: 263 statements, and 125 refusals |
| `typed_payrolls` | Thirteen files | **Broken:** [B331](B331-a-stray-comma-in-a-payroll.md), [B332](B332-an-id-with-its-quotes.md) | Held |
| `undone_change` | A change is undone while one of its approvers is down | **Broken:** [B333](B333-an-approval-that-came-back.md), [B334](B334-a-fee-capped-by-the-genesis.md) | Held |
| `pruned_queue` | Two payers prune one journal after every batch, and are killed. It is restored five times, once across a change | Held: 335 orders | Held: 335 orders, on another seed |

No order was paid twice or lost in any record.

**What breaks no promise, and was left.**

- Every copy of the queue's journal that took a second or more, six of six, lacked an entry and was refused. The story prunes far more often than the default. The queue then began with no journal, and `reconcile` filled it in.
- After a rise in fees, `tessel pay` signs a row again only once its last transfer has expired, which takes a minute.
- Just after fees fall, a node may still ask for the old ones: [B335](B335-old-fees-just-after-a-handover.md).
- An id with `é` as one character, and the same with a combining accent, are two ids.

**Not tried.** Power cuts under `pay`'s journal, a queue's journal in a database, `forgetAfterDays`, and nodes that lie about statements.
The SDK's history and watch were compared with the command's only by hand, across two handovers, and agreed.
