# B73. A leader that was slow to answer was sent each transfer up to five times

**Seen.** By reading, while tracing [B74](B74-pings-behind-shards.md).

**Cause.** Each datagram of transfers was repeated after 0.5, 1.5, 3.5 and 7.5 s without an acknowledgment. A busy leader reads transfers last, so the busier it was, the more it was sent.
All of that passes its one socket, ahead of pings and votes.

**Fix.** A leader reads a peer's transfers in order. So a datagram counts as lost only once a later one is acknowledged, and until then only the newest is repeated.

**Test.** `a_busy_leader_is_sent_nothing_twice_but_the_newest_datagram`, in `ledger/tests/ledger/forwarding.rs`.

**Cost.** When the last datagrams of a burst are all lost, the others come a round trip after the newest.

**What failed.** By itself this did not make coming leaders answer sooner in the story `backlog`: a tenth of their pings waited over 1.0 s, with it and without.

**Attacked.** An independent attack forwarded 20 datagrams 200 times, with acknowledgments out of order, made up and lost. The pool stayed consistent. With 5%, 20% and 40% lost each way,
0, 0.05% and 1.8% of the transfers had not reached the leader when its repeats ran out. Five tries of each would by calculation leave 0, 0.03% and 1.0%. Those wait for the next round.

**Found by** whoever traced B74.
