# 191. Taking and leaving a seat

2027-01-08.

**The problem.** A newcomer must be with the chain before it sits, and vote from the first round, since a set of four may need it. A leaver may hold the only copy of the certificate that closed its epoch.

| Question | Chosen | Rejected |
|---|---|---|
| How does a candidate follow? | As any follower, from upstreams. It needs no number, and sits at the first handover after its join | Inviting it to the transport an epoch ahead. Every part that counts peers would have had a third kind |
| How does it become a validator? | In the same replica, which tells its host that the numbers now stand for other peers | A restart, which loses the pool, the waiting clients and E5's challenge, and so nine rounds |
| Where does its record come from? | It begins one once a block meets its challenge. With no seat it can have signed nothing in that epoch, and the witness covers all later ones | Founding one at `init`, which a wiped disk could repeat |
| What number does that record bear? | One from the key's hash, with the top bit set. The format stays | Version 7 of the record |
| How does a leaver hand over? | It sends the closing certificates to the new set in every slot, and reads nothing | Answering latecomers, which takes both kinds of peer at once |
| When is a number used again? | After 31 epochs. Until then peers admit its last holder, so one that was ejected while it was down learns of that | After one. Among 1,200 the bitmaps are up to 47 bytes longer this way |
| Who leads? | The chain's id and the round draw among the numbers in use. Without vacancies that is as before | Seeding with the origin, which the closing leader could grind |

**What the design had missed.** A member that loses its disk replays the handovers, and becomes a validator in the epoch in which it sat down. All its peers of that epoch may be gone, and later ones cannot reach it, since it does not know their keys.
Its host now verifies the upstreams' later handovers, and the replica follows those upstreams if its peers bring it no further for three slots. It goes back if they fail as long, so no upstream can keep it from its peers.
It waits for the registry too, since only that says where later members are.

**A newcomer enters late,** by 0.1 to 0.3 s in the simulator, since it polls for the handover. Seed 7 of `explore --seats` drew one to lead the second round. It had missed the pings, so a deputy proposed too, and the round was lost.
The first eight rounds are now drawn among those who were members before.

**A leaver pruned as any follower does,** without a census, though others had pruned on its word (seeds 163 and 190). It now keeps what it has of the eras up to its leaving, until its operator gives them up.

**Tested** on real sockets by `node/tests/seats/main.rs`. Four founders go by two rotations, an exit and a conviction on evidence that only a follower was shown. The founders are stopped, and two newcomers lose their disks.
