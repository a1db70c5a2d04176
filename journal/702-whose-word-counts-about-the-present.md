# 702. Whose word counts about the present

That an order is unpaid, or that a refusal still holds, has no proof. B2102 judged such words by the age of the node's last block, on the client's clock. That was wrong both ways: a node that had been cut off for 10 s let an order be paid again (B2230), and a clock that was 30 s fast made every node look stale (B2239).

## Whether a proof is recent

| Option | Verdict |
|---|---|
| A wider or narrower limit | Each mends one of the two, and worsens the other |
| The node's clock | It may be wrong too, and then hides that node's own lag |
| Waiting for a new block | Needs no clock, but adds up to a slot, 4 s, to each refusal |
| The node's timers, `since_final_ms` and `since_current_ms`, when the client's clock says "old" | **Chosen.** No clock's setting moves them, and a payer fetches them anyway. A liar can pass, but it could as well refuse with a new proof |

A slow clock still widens the 30 s by as much. That can cost a refusal that is out of date, and moves no money.

## Whether an id was paid as an order

Here a wrong answer pays twice, so 30 s is too much.

| Option | Verdict |
|---|---|
| The first node that is as far on as any | Stops a laggard among several, but not a liar, nor a single node |
| A denial from every node, for each order | One frozen node costs two slots for each 16 rows |
| Each node goes through the whole file, and any receipt counts | **Chosen.** Once one has found nothing, the others have as long again, and 4 s |

A node's turn begins once it proves a block after the latest that any had shown, so a single node that is cut off never gets one. A block of the very slot that the clock shows does as well, which saves the wait on most runs. The waits here are counted, and were not measured.
