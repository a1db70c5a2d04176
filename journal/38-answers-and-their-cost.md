# Answers, and what a peer may cost

*First written on 2027-01-04, in 7455867.*

**The problem** (finding 9 of the first audits). Five validators of 16 asked each leader for a proposal 2,400 times a second. The answers
were urgent, and the outbox sent nothing else while an urgent message waited, even when that lane was out of pace. The leader's shards never left.

**Why the tests missed it.** The simulator had its own pacing, with three independent lanes and no queues, so `flood` cost its victims nothing
there. Nothing counted what a peer made a node send. And the outbox's tests put the greedy peer in the same lane as its victim.

## One outbox

`Outbox` is now generic over what it carries, and the simulator fills it with lengths in place of bytes. Which lane a message takes, and which
requests are dropped unread, is in the replica's `posting.rs`, for both hosts. Simulated attackers are held to the real quota of datagrams.

| Option for answers | Why not, or why |
|---|---|
| Only let each lane keep its own pace | Answers would still take turns with votes, and share memory with the node's own shards |
| Tell answers by their kind | A shard that is sent again is the same message as one that is handed out |
| Have the replica mark each answer | Each new answer is a chance to forget |
| **Whatever goes to one peer is an answer,** but for transfers, and for shards and requests that its own message did not prompt | A new kind of answer is rationed without anyone thinking of it |

The attack, from 8 s to 40 s of a run of 16 validators, once each. The replica is the old one, which answers every request.

| | Slots missed, of 10 | Finality, p50 / p99 in ms |
|---|---|---|
| Simulator, with its own pacing | 0 | 260 / 2,271 |
| Simulator, with the shared outbox and the old rules put back | 4 | 3,158 / 10,489 |
| **Simulator, with the new rules** | 0 | 24 / 46 |
| Real processes on a busy machine, old outbox. 56 Mbit/s sent by each | 3 | 1,007 / 10,472 |
| **Real processes, new outbox.** 5 Mbit/s | 0 | 141 / 217 |

**It costs the simulator time.** The outbox, the links and the meter are 3% of the profile of 120 validators at the peak, and 15% of a
short run of 1,200, mostly in the 1.44 million answers of the first roll call. On a busy machine that run took 8.7 and 9.5 s, against 4.4
and 6.9 s before, and 2,000 random scenarios 162 s against 134. The later figures include the new checks of the pool.

## The meter

The bounds are in [peer-protocol.md](../docs/protocol/wire.md). Blame by cause is not exact: a last shard starts an execution, and each
execution starts the next. So blame ends after two jobs, and history that a node asked for is blamed on nobody. Finding 10 cannot be
blamed on a peer at all, since the broadcasts follow an honest steward's certificate, so it has a bound on all validators together.

On the old replica it reports finding 9 within 6 ms of the attack's start, and finding 10, among 1,200, at 26 times the bound by the end. In 2,000 random
scenarios and 17 chosen ones, of up to 400 validators and with links of up to 4.5 s, no account rose above 35% of its bound. That was before S8 and the queue of requests.

Writing the bounds down found three that were missing. A request that found nothing cost no ration, so one peer could keep a worker
reading. An answer that found the lane full was not charged, and the meter showed `flood` getting more history than its ration. And one
peer's answers could push out those kept for resending to others.

## What failed

The first version made a signed message wait in the agenda for the signer's disk, which changed the order of every random draw. Seeds 63273 and
then 70382, which had once failed, failed again. Their scenarios are late with the old links as well: with other seeds for the network, the first
in 4 of 200 runs before and 4 after, and the second in 1 of 300 before and 2 after. In the second, half hear a leader on a link that loses 60%, and the slot is split.
Draws are now made in the old order, so that recorded seeds replay what they did. **Those two weaknesses of recovery are not mended.**
