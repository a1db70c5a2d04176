# B35. Old certificates kept the core thread on a slow disk for free

**Seen.** One validator of four, or 399 of 1,200, showed certificates of long ago, within all their rations. With 1 ms for a read of the disk, every payment got `busy`, and a needed validator
never caught up. A hostile upstream did the same to a follower.

**Cause.** An old certificate is looked up in the store, on the core thread, and its sender was charged only CPU time. So it stayed in credit, and mail in credit always went before clients and history.
An upstream cannot send unasked, but each status that claimed more evidence made the follower ask again.

**Fix.** The store times every read, and the sender pays for it. Clients, history and forwarded transfers each get a tenth of the time by the clock, whatever else waits, so the next cost that
goes uncharged cannot shut them out. A peer is asked for an offence once in a slot, and for a fork once.

| Real nodes with 40,000 blocks, and an emulated 1 ms for a read. One run each | Before | After |
|---|---|---|
| Six payments, with one attacker among four | None paid in 12 s | 1.0 s each |
| A needed validator returns | No finality for 60 s | 2.7 s |
| 399 attackers against one node of 1,200 | Its core saw no transfer in 12 s | It answered as with no attack |
| Payments at a follower with a hostile upstream | None paid, and thousands of statuses for each | 0.9 to 2.2 s, and 4 to 8 statuses |

**Tests.** Those runs went by the clock and took minutes, so these take their place: `a_peer_is_charged_for_the_wait_for_the_disk` in `node/src/runtime/inbox.rs`,
`work_that_nobody_is_charged_for_shuts_out_neither_clients_nor_history_nor_transfers` in `replica/src/inbox/tests.rs`, and `a_peer_that_keeps_claiming_more_evidence_is_asked_once_in_a_slot` in `replica/src/evidence/tests.rs`.

**Cost.** A full inbox gives shards and votes seven tenths of the time at worst. A read's CPU time is charged twice. An honest peer whose message leads to a slow read pays for it too.
The simulator still charges nothing for reads.

**Attacked.** An independent attack found that the tenth held only if all steps were equally long, as they were in its test. A queue got one step after each of another's, so behind steps of 100 ms, clients with steps of 1 ms
had a hundredth of the time. Now a queue makes up for a turn that came late, by up to 250 ms, and the test has both lengths. So after a long step, each such queue can go before a shard for about 25 ms.
Nothing was tried against the charge for reads, or with the results of jobs, which are still charged to nobody.

**Found by** the audit of the node from outside and the audit of earlier suspicions, at 1f00fe2.
