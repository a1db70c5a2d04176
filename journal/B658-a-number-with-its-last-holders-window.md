# B658. A key that had left could mute the next holder of its number

**Found by** an independent review of the code, by a model.

**How it showed.** One datagram with a huge sequence number, to each of two peers, stopped a chain of four once that number was given out again.

**Cause.** The replay window was kept by number, and outlived the key.

**Fix.** The window belongs to the key that sealed the datagram. Every other table by number was looked through:

| Table | Verdict |
|---|---|
| Paths, with their credit | Now forgotten |
| The inbox's mail and debts | Now dropped, once the transport has stopped delivering from the old key |
| Peers' answers about the time, and who knows of a fork | Now cleared |
| Directory, attendance, distrust, history, early messages, terms, approvals, roll call, shards | Were reset already |
| Rations, requests under way, challenges, the pool's serials and round trips | Expire within slots, or treat a new holder as a restart |

**Left.** A peer is still a bare number, so the compiler will not find the next such table.

**Test.** `b658_…` in `network/tests/udp.rs` and `replica/src/inbox/tests.rs`.
