# 459. A remote signer and a hot standby

**This is the design as first written,** and its times are estimates. [Entry 463](463-building-the-remote-signer.md) says where it failed, and what was built instead.

**Problem.** The vote key is on the machine that faces the internet. A standby is forbidden, a failover by hand took 15 s, and a restart misses nine rounds.
Apart from that, each vote's sync holds up the thread that votes: [entry 456](456-why-a-node-is-slow.md) saw it. Both need a replica that asks for a signature and goes on.

**Decision.** One interface of requests and replies. By default a thread of the node serves it. With `tessel signer serve`, a process on another machine serves it to two nodes.
Safety rests only on what the signer checks and records. Which node is active decides who is heard, and never what may be signed.

## One interface

The replica loses its `Signer`, and keeps a `RecordView`: a copy of all that the signer's getters return. It puts out `Output::Sign(Request)`, and later gets `Input::Signed { reply, view }`.
Requests are served in order, by one function around today's `Signer`. The thread, the process and the simulator all call that function.

| Today's call | In `replica/src` | Becomes |
|---|---|---|
| `sign_vote`, `sign_keep`, `note_skip` with `sign_skip` or `sign_entry` | `validator/acting.rs` | One request each. What follows the call today, the events and the sending, runs on the reply |
| `sign_proposal` | `validator/proposing.rs` | A request. The built block waits for it, and the round is checked again. Its shards have left already |
| `sign_approval`, `sign_presence`, `sign_readiness` | `validator/acting.rs`, `seats/mod.rs` | Requests. The replies are kept, since these are repeated |
| `see_certificate`, `see_skip` | `validator/mod.rs` | Requests with no reply, sent as a certificate arrives and so ahead of the vote |
| `note_held`, `note_witness`, `vouch` | `validator/assuring.rs`, `validator/crossing.rs` | Requests, sent only if the view shows that they would change something |
| `raise`, `rejoin`, `mirror_floor`, `enter`, `cross`, `stand_by` | `validator/acting.rs`, `validator/crossing.rs`, `seats/standby.rs` | Barriers |
| `give_up_record`, `retire` | `validator/forgetting.rs` | One barrier, which carries the certificate. The signer decides, since another node may have had that vote signed |
| `marks`, `mirrored`, `kept`, `skipped`, `last_votes`, `loss`, `assurance`, `witness`, `denies`, `id` and the other getters | Mostly `validator/view.rs` | Reads of the view |
| `has_synced`, `check` | | The first is part of the reply. The second runs beside the signer |

- **A barrier** changes whether the record counts. Until its reply, the rules are not polled and their inputs wait. Blocks and certificates are still taken in. Barriers come only at starts, handovers and the loss of a record.
- **The view runs ahead.** A request raises its marks at once, by the same `Marks::after`, so the rules never decide from marks older than their own last decision. A refusal leaves them too high, which costs only votes.
- **A reply is dropped** if the node has halted or changed epoch since. Otherwise a late signature is, to everyone else, a vote that the network delayed. The spec allows that already.
- **A repeat** (L7) is served from the last reply, with no request.

The signer's own code is unchanged, so requests that queue still cost a sync each. One sync for several is a later step.
The node's `Announcement::sign` becomes a request too. A node then holds only its network key, which is already a one-way hash of the secret.

## The link

| Option | Why, or why not |
|---|---|
| **TLS 1.3 by `rustls`, over TCP, each side pinning the other's raw public key** | It is a dependency already, and has such keys without certificates. The stream gives order, and stops replays |
| Noise, by `snow` | A new dependency, and our own framing, for the same guarantees |
| The validators' sealed datagrams | Order and resending would be written by hand |

Nodes dial the signer, and send Borsh frames with a length in front. Each node has a link key of its own, so one can be shut out. There is no resumption and no early data.
A vote takes one more round trip. After a broken connection a node sends its unanswered requests again, which is safe, since the signer repeats its last vote of each kind and refuses the rest.

## What the signer believes

A node may be hostile, so the process checks what the thread takes on trust.

| The node says | The signer checks |
|---|---|
| Sign this | S5, against its own record |
| A round has ended | The certificate, for about one pairing in each round, before the vote is asked for |
| An epoch has begun | The handover, from the genesis. It never goes back |
| Raise the marks | That they stay within nine rounds of a certificate. Otherwise one request could silence the seat for an epoch |
| This record is an old copy | The certificate that holds its signature |
| A lost record may begin here, or this one is sure | A proof of freshness, as below. A node's word never counts, and `vouch` works only on the signer's machine |

**Freshness.** L12 rests on peers' answers, which are not signed, so a node could invent them. Instead the signer draws a [challenge](../docs/protocol/starting.md#challenges) at its start, and the node brings back its trail and the final block B that it stamps.
A quorum voted for B after the draw. Had an earlier life signed in round R, a certificate of round R − 1 existed before the draw, and one honest validator signed both. By S8, R is then at most B's round plus 9.
So the signer raises its marks to a held round that high, and is sure. In a stall there is no new block, and a signer with no record waits for its operator.
One that has rebooted with its record signs from it once the node has had its witnesses. So an old image of the signer's disk, together with a hostile node, can still make a conflicting vote. That is two faults.

A hostile node can have invalid blocks signed, lie to starters, or waste its seat's votes. It counts among the faulty third, but cannot have its seat convicted.

## S7 to S10, on two machines

The record is the signer's, and the blocks are a node's. A node's store *covers* the record if it has synced a block as high as the record's source and keep marks, and the certificate that its furthest vote or skip needed.
The rules test this already, for a store that was put back under a newer record. A failover is that case, every time.

| Rule | The signer | The node that asks |
|---|---|---|
| S7 | Records the source mark | Has synced that block itself. What the other node has does not count |
| S8 | Verifies the certificate | Has synced it |
| S9 | Records a keep vote before it signs | Keeps the block, and has the quorum's keep votes |
| S10 | Records the entry as a skip mark | Has synced the certificate, and has the quorum's entry votes |

If the active node dies with the only copy of a block, the seat counts as one that has lost its store, until the standby has fetched that block. By S9 a quorum keeps whatever the seat is locked on.

**Witnesses.** Being sure belongs to the record, so a signer's reboot ends it and a node's does not. A node answers as a witness only if the signer is sure and its own store covers the record.
The danger is a node that was frozen, and answers a starter from a view that the other has since overtaken. So **an answer to a starter uses a view that was asked for after the question came.**
That is one round trip for a batch of questions, and needs no lease. A node that cannot reach the signer does not answer for the seat. The "run" in an answer is the signer's start together with the session.

## Failing over

The signer numbers *sessions,* and serves only the newest. That keeps two nodes from spoiling each other's votes. If it fails, both are active, and S5 still holds.

The standby follows the active node and other upstreams, and so executes every block. Each node's voting thread reports to the signer every 100 ms, with its highest certificate. The standby gets the next session when:

| The active node | The signer sees | Within |
|---|---|---|
| Dies, freezes, or is cut off from the signer | No report | 0.5 s |
| Hears no peers | The standby's certificate stays ahead | 1 s |
| Is heard by no peers | It says so, since its panel is sounded four times a second and is silent | 1 s |
| Is stopped for an upgrade | It gives the session up, after a vote | At once |

If both are unwell, as in a stall, the gap between sessions doubles. Two things stand between a session and a vote, and each needs a new rule:

1. **The nine rounds.** They cover what an earlier life may have signed, and a sure signer knows that exactly. So with a sure record and a store that covers it, a validator votes at once on a moving chain, and leads only from the next round. This also shortens every restart that has a mirror.
2. **The peers' six seconds of contest,** and 12 s to greet 1,200. Both nodes prove their signed addresses beforehand, by the usual token. The new one then sends every peer one note with its session, and a peer moves to a proved address with a higher session at once.
   That is 0.4 MB, or 15 ms at 200 Mbit/s. A peer that misses it, or a session that has gone back, falls back on the contest.

| Step | Estimate |
|---|---|
| Noticing | 0.5 to 1 s |
| Syncing the session, and fetching what the store lacks | 0.2 s |
| The note, to the furthest peer | 0.2 s |
| The next proposal | 0.3 s |
| **Until it votes** | **1.2 to 1.7 s** |

In a planned change the old node passes on what it is still sent for a second, so at most the round under way is missed.

**Passed over.** A lease for safety needs clocks, and a frozen machine breaks it. A threshold key among several signers needs them to agree on the marks, which is a second consensus for one seat.
So the signer is the seat's single point of failure. It is small and restarts at once, and the chain can spare the seat meanwhile.

## The order of building

1. The interface and the thread, with delayed replies in the simulator. This alone takes the sync off the voting thread.
2. In the spec: a record apart from two stores, the fresh view, the rule for the nine rounds, and freshness by a stamp. A variant that answers starters from an old view must fail.
3. The process and its link, with one node.
4. Sessions, the standby's address, and a thousand failovers that are judged by the signatures themselves.
