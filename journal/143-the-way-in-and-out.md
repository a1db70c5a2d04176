# 143. A transfer's way in, and its receipt's way out

## JSON

A transfer was parsed, written again and compared, so that it has one spelling. Each address was also encoded again. But for a type with no enum, serde's only misspelling is an array
for an object. The text's lists are counted anyway, so one pass will do if their number is right. The test of every misspelling, and the fuzzer, compare the two readers.

`cargo bench -p tessel-client --bench json`, in µs, old and new alternately three times on a busy machine:

| | Before | With `const-hex`, `memchr` and no copies | And read once |
|---|---|---|---|
| Read a transfer | 5.9 to 7.2 | 3.8 to 5.4 | 2.0 to 2.4 |
| Write a receipt's path | 1.1 to 1.4 | 0.5 to 1.0 | |
| The client reads it | 4.3 to 4.4 | 1.1 to 1.6 | |
| It hashes the transfer, and climbs | 1.5 | 1.5 | |

So a receipt costs a client 3 µs, of which half is its 26 blocks of SHA-256. A parser written by hand for our clients' exact bytes took 0.9 µs in a trial. It would be a second Bech32 and a second JSON, for 1.3 µs at one node.
Receipts were already made off the core thread, with one certificate for up to 1,000.

## Wake-ups

Four validators at 10,000 a second, so 2,500 through each API. The figures are ms of the API's threads in each second, with both builds run alternately, twice.

| | Without | With | p50 wait, ms | |
|---|---|---|---|---|
| The checking thread keeps its own time, and pauses 4 ms for about 3 | 153, 161 | 133, 148 | 164, 164 and 166, 171 | Kept |
| A stream is not read for 2 ms after a piece that it had to wait for | 135, 138 | 155, 148 | 165, 171 and 170, 168 | Dropped: its timer cost more than it saved |

That is still 55 µs a transfer, mostly wake-ups and small batches, which do not grow with the rate. At 10,000 through each API it was about 21.

## Limits

One client was held to 13,000 transfers a second. Raising its points with the slot would also let it have three seconds of reading in each second, and old configs have the number written in them.
So the points stay, and a transfer gets cheaper: a point buys one for each 2 MB of a slot. Seats follow the slot too, unless the config sets them. Both change with the epoch.
The queues for signatures and for old transfers hold one client's seats, as of the node's start.

Four validators with 24 MB took in 40,000 a second for 25 s and refused none. **They paid only 32,500 a second, with a p99 of 7.4 s:** rounds took 500 ms, and a leader then filled no more than one beat's share.
The core thread had 53% of all processor time, mostly in the pool.
