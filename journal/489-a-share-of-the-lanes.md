# 489. A share of the lanes for each peer

2027-01-10. This mends B1447, which was found by reading.

## The problem

Lanes' messages are handled on the thread that receives votes, and passed by the inbox's accounts. A peer's quota of datagrams is over 20,000 a second on a chain with large slots. So one peer could take much of that thread, or fill the one queue so that honest shards were dropped.

## The options

| | Fails when |
|---|---|
| An even share, as in the inbox | Among 1,200 that is about 150 messages a second, and an honest relay or a busy node sends more |
| An even share, and a pool for any excess | One peer empties the pool, and honest ones are back at their even share |
| A rate for each kind of message | A new dear path is not counted |
| **A peer may have cost a third of what all have left** | An honest peer costs more than each flooder does |

The last is the dynamic threshold of switches' buffers. Costs are measured times, which fade in about a second, and the budget is half of the time. So one flooder gets an eighth of the thread, and 399 get about 1.2 ms a second each.
A message that waits counts as 31 µs until it is handled, so the same rule bounds the queue: at 4,000 messages for one peer, and 16,000 for all. No message is charged over 0.5 ms, since a thread that loses its processor is no peer's fault.

## What was checked

Unit tests hold those bounds in virtual time. In the siege, 399 colluders sent 156 Mbit/s of greetings for the lanes, and an honest request waited for at most 7 ms. That row was not run without the shares, and greetings are cheap, so it shows only that the thread keeps up.

Opening and decoding a datagram are not charged. They take about 3 µs, and only the quota bounds them.
