# Getting receipts out, and keeping floods away from votes

*First written on 2027-01-04, in b75aeba.*

All figures are from a 32-core machine shared with other work, at load averages of 60 to 290, much of it at low priority.
They are noisy, so every run is given.

## How a client waits

**The problem.** Every transfer of a slot waits at once, and all their receipts are due at the same instant. At peak that is
12,000, and whatever it takes to deliver them is added to the 99th percentile.

`cargo bench -p tessel-node --bench receipts` times one node and one client, from a block being final until 8,000 receipts
with the certificates of 1,200 validators are verified. (It was to be 12,000, but a request for each ran out of open files.)

| Way of waiting | Connections | Three runs, ms |
|---|---|---|
| A request for each transfer | 8,000 | 743, 778, 678 |
| Batches of 100 | 80 | 333, 393, 321 |
| **One stream, with a certificate for up to 1,000 receipts** | 1 | 156, 259, 195 |

All three stay: the first is what `curl` does. The load generator uses the stream. Its request stays open while it is being
answered, so it needs no session, and a client that cannot do that sends a finite body to the same route. HTTP/2 was left out
on paper: it would save the sockets, but not the certificate in every receipt, and it is more to defend.

With the default limits, 6,000 transfers a second for 60 s through one node of seven were all finalized, with a p99 wait of
4.5 s. That node peaked at 297 MB, and the others at 206 to 225 MB, before the change to jemalloc.

## No lost or false answer

The core's news reaches the API in one ordered stream, and a waiter is filed when its admission comes through that stream.
So no block can pass between a check and a subscription. If the stream overflows or skips a height, every waiter is told
"busy" and asks again.

The pool refuses a final transfer as "nonce used", the same as its rival. An exchange that hears that pays again, so the API
derives it afresh: from a final state if the nonce is unused, which needs no history, and otherwise only from a history with
no gap. The tests fail when that second look, the check for a gap, or the check for a halt is removed.

Reading the first version again found two holes in its limits. A batch gave its seats back as answers came in, so 999 replays
and one pending transfer could pin a thousand receipts on every connection. And looking up an old transfer cost its sender one
point, and the node a whole block's decoding. Seats now last until the answer has gone to the socket, and reads are charged by
the processor time that they took.

## Floods

The only work that a request can give the core is a well-signed transfer, and that queues behind consensus. What is left is
the fight for cores: the API has up to five threads.

`cargo bench -p tessel-node --bench flood -- NICE 1` holds one validator of a bare quorum to two cores, at 3,000 transfers a
second, and floods it from 64 addresses. Each cell is the median time, over six slots, from the slot's start until that
validator signed its finalize vote, in ms, for three runs made alternately.

| Flood | Answered a second | API at the node's priority | **API nicer by 10** |
|---|---|---|---|
| None | | 47, 47, 63 | 51, 72, 98 |
| Small requests | 19,000 to 99,000 | 72, 54, 59 | 58, 59, 92 |
| New connections | 11,000 to 26,000 | 68, 75, 137 | 56, 46, 84 |
| Batches of 200 with a forgery | 38 to 68 | 74, 51, 126 | 49, 48, 85 |
| Batches of 200 without funds | 111 to 210 | 90, 60, 105 | 47, 47, 92 |
| Old blocks | 43 to 152 | 85, 60, 71 | 44, 113, 130 |
| The latest vote of all | | 246 | 198 |

No vote was missed either way. Against the quiet turn of the same run, the median flood added 25 ms without the nice, and
nothing with it. Old blocks still added 32 and 41 ms in two runs; the cause was not found. A flood of funded transfers is just
load, and is not measured here.

The fear was that a nicer API would deliver receipts late where validators share cores. Sixteen on six cores at peak gave p99
waits of 4,686, 4,749 and 4,934 ms without it, and 4,933, 4,840 and 4,685 ms with it, which the noise does not tell apart.
Cores that are wholly busy were not tried. `nice = 0` turns it off.

The first form of the benchmark ran all four validators. The victim then seemed to miss votes, when the other three had simply
made the quorum before it was done.

## schemathesis

It found no server error. It found the description too generous in three ways that JSON Schema cannot mend: an address needs its
checksum, `7.0` is not taken for `7`, and `/v1/sync` takes Borsh. And the stream of transfers answers 200 before it has read a bad
line. `crates/node/tests/schemathesis/` makes those allowances, and counts a 413 as a refusal. It also hung on the feed's stream, which is why that takes
`wait_ms`.

## After the first audits

- **The tip and the status are one value.** The core used to publish a block and then, at the end of its step, the status, and
  `/v1/status` patched itself from the tip. That missed a snapshot's tip, and no test took up a snapshot. Patching that case too
  would have kept the race for the next reader, so the core now publishes both at once, before any receipt of that step.
- **An abandoned block hid a receipt.** The index of transfers also names blocks that were never final. If a snapshot had skipped such a
  height, the lookup stopped there with `history_unavailable`, though a later block that the node held had paid the transfer.
- **A proof could leave after a halt,** if its request was already waiting for a reader. Every proof now checks again when it is made.
- **The simulator had its own rule for a failed transfer,** and a kinder one: it looked up whatever the pool dropped. Both now run `History`.
