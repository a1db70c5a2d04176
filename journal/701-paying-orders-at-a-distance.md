# 701. What may hold a payer's orders back?

[476](476-paying-orders.md) added a brake for repeats, and measured it on loopback only. At a distance it stopped new orders too ([B2015](B2015-a-first-file-paid-nothing.md)).

| Option | Verdict |
|---|---|
| Remove the brake | Not tried again. In 476 it made 100,000 repeats collapse |
| Begin with it off | A restarted worker's first 2,048 orders are all repeats, which is that case |
| **Lift it at any first word but an old receipt** | Chosen. It costs new orders one round trip |

## Who buys a record or an account

Orders that need the same one waited two slots for its buyer, and then each paid. To wait without limit would let one bad row hold up its page, and a node names a missing record before a missing tag.
So a buyer that is refused hands its turn to two others, and a good row behind 255 bad ones waits for eight answers. One that is only slow hands it to one, after two slots. Doubling there too would have every order pay while blocks are full.

## Measured

One validator and the payer shared three cores of a busy machine. The figures before are from the test that found the bug. Each is a single run.

| Case | Before | Now | Fees now |
|---|---|---|---|
| 20,000 old payees, 200 ms | Nothing paid in 120 s | 4.6 s | 21,291 |
| 20,000 new payees, 200 ms | The same | 6.6 s | 222,370, as the SDK burns |
| The same through nginx | 118 s with no delay, for 709,610 | 9.5 s | 222,370 |
| 600 refused rows before ten good ones, one of four nodes frozen | Over 60 s | 4 s | |
| 300,000 paid rows, run again in another order | Under half after 6 minutes | 5.9 s | |

The last was slow because only 100,000 fetched receipts were kept. The payer now keeps the blocks, for up to a million transfers, and makes a receipt when it is wanted.

**A wrong guess.** Only a 429 was first taken for a proxy's limit ([B2017](B2017-a-payer-flooded-a-proxy.md)). Behind nginx's default, which is 503, 10,000 orders then had 693 requests refused and took 20 s. Now they have 6, and take 9 s.

**Not done.** Repeats that each lie in a block of their own still go 32 to a round trip.
