# 154. A payroll through the SDK's queue

2027-01-08.

50,000 payouts took 412 s, and left a journal of 140 MB that only grew. [marks.ts](../sdk/src/withdrawals/marks.ts) says why each is paid once, and that argument is unchanged.

## Speed

| Cost | Change |
|---|---|
| Two turns of the chain for each 250 orders | 10,000 in a batch |
| A request, and a certificate, for each payee's account | `/v1/balances`, 100 at a time |
| Signing, and decoding a point to refuse weak addresses | Native signing ([153](153-the-sdks-speed.md)), and a set of the five weak values of y |
| The same header parsed and hashed for each receipt | Once in each answer |
| One turn for all transfers, which no node could end before the next was called | A turn for each 1,000 |

These were made together, and not timed apart. On overloaded cores, 5,000 orders took the old queue 24.6 s and the new one 2.4 s, once each.
50,000 took 13.8, 16.7 and 15.7 s on 8 cores that also ran the four validators, and 20.4 s on the overloaded ones. Before the fourth change, with a debug build of the nodes, they took 14.4, 16.8 and 19.5 s.
The process is busy nine tenths of the time, and no part has over an eighth of that, so larger batches would gain little. Asking for all 50,000 again took 6.2 s.

**An asynchronous signer** cannot run inside a commit, which may be repeated. So a round signs first, for a slot at most, and then saves those that are still exactly what is due. A slow signer's batch simply takes several rounds.

## Bounding the journal

| Option | Why not |
|---|---|
| Forget closed orders after some days | By default that would pay an old id twice. It is the option `forgetAfterDays` |
| One snapshot of everything | It rewrites every closed order each time: 110 MB in one string after a million |
| Keep receipts, with one header for each block | The path and the transfer are still over a kilobyte |
| **Archives of one line for each closed order, written once, and a summary of the rest** | Chosen. An old receipt is rebuilt from its block, which any node can fetch |

So the journal is at most 16 MB, one batch of up to 33 MB, and 110 bytes for each order ever closed. The payroll leaves 37 MB, of which the next round removes all but the lines.

Deleting entries breaks the one thing that stood in for a lock: that a number can be written only once. A slow process can now write into the deleted part.
Checking the entry before its own does not show that, since a second slow process may have written that one again, byte for byte. So the journal records where it begins before anything is deleted, and every process asks after each read or write.

**What is weaker.** A process that slept through both a restore and a pruning cannot compare its last entry. It throws if the summary lacks an order that it knew as closed, and otherwise goes on as if it had been opened again.

## Kills

| Test, with `TESSEL_KILLS=500` | Kills | Ordered | Paid |
|---|---|---|---|
| `payroll.test.ts`: three processes, equal orders, pruning after every batch | 502 | 50,700 | 50,700 |
| `kills.test.ts`: two processes, through nodes that lie and freeze | 501 | 2,040 | 2,040 |

Each order had one transfer on the chain, and the same in every answer.
