# B49: After a restart the newest datagrams could be replayed, and used up their sender's budget

**How it showed.** After a peer's first live datagram, a restarted node still took 8,000 recorded ones among 1,200. Among 16 they emptied the peer's budget, and its next votes were dropped.

**Cause.** A new window knew nothing of what an earlier run had taken, and so took everything within its reach.

**Fix.** A window has a floor, which the first datagram sets. That may be a replay too, so the node sends each peer that it hears a probe with a fresh token, four times a second until
the token comes back. That datagram is live. It becomes the floor, and the peer's budget is made whole. Probes and their echoes were already on the wire, so its version stays.

**Tests.** `the_newest_replays_end_with_the_first_live_datagram_too` and `replays_that_come_before_any_live_datagram_end_after_one_round_trip_and_are_refunded`, in `network/tests/intake.rs`.

**Cost.** After a start, one probe and one echo for each peer. Datagrams that the first one or the echo overtakes are lost.

**What is left.** Until a peer has answered, which takes a round trip if it is up, its recorded datagrams are taken once each. So are those of its earlier run, if its clock has since gone back and
this node has not seen higher numbers. Messages may always come twice. To take nothing before the answer would lose every peer's first messages at each start.

**What failed.** The floor alone is undone by one old datagram that comes first.

**Attacked.** An independent attack restarted one, two and all three of the needed validators among four, as real processes, while everything that they had ever received was replayed without pause, oldest or newest first.
Each time three more blocks were final within 2 s, and no live datagram was over its budget.

**Found by** the audit of the node from outside, at 1f00fe2.
