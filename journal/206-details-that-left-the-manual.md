# Details that left the manual

2027-01-08. [The short manual](205-a-short-manual.md) gives each rule and limit that a reader needs, and leaves tuning constants and rare cases to the code.
These sections give those details with their reasons, as they stood at 1aeeb25c. They are not kept up to date.

## Peers

*n* is the number of validators, *r* a slot's blocks over 4, and *b* its bytes over 2 MB, both rounded up. A *share* is the most that one relay has of a body.

### Before the replica sees it

The code is in `crates/network/src/transport`, but for the inbox, which is in `crates/replica/src`.

| What | Bound for each peer | Code |
|---|---|---|
| Datagrams | Enough to forward every transfer of full slots and relay its share of them, and at least 2,500 a second. With 8 MB in a slot that is 4,900 among 1,200, and 7,100 among four. Besides, 12,500 of history. 4 s of them may come at once | `quota.rs` |
| Unfinished messages | 8. A message is at most 5,640 bytes, in four datagrams and their XOR | `reassembly.rs` |
| Messages that wait for the core | 16 MB / *n* in each lane, and at least 50 kB. Up to 1 MB while under 8 MB wait in all. One message may overshoot that | `inbox.rs` |
| The core thread's time | In each lane, 1 s / *n* at once, and at most 30 ms. Then 2 / 3*n* of it. Waiting for reads of the store counts. A message that ends a round, or brings the newest header, keep certificate or finality, is free. A peer that has had more is in debt in that lane | `inbox.rs` |
| A datagram that looks replayed | One notice of 10 bytes, 4 times a second | `intake.rs` |
| Any datagram, until it has answered this run's challenge | One probe of 10 bytes, 4 times a second. Its answer renews its budget of datagrams, once | `intake.rs` |
| A probe of its address | Its token, sent back | `intake.rs` |
| A message in a version of the wire that this release does not read | Counted and dropped | `intake.rs` |
| Notes for the directory | 4 a second and 8 at once, and as many that look replayed | `intake.rs` |

The inbox has four lanes, and a message's kind decides which it takes. Within a lane, whoever has been served least comes first. The order is:

| | What waits | Gets a turn |
|---|---|---|
| 1 | Results of the node's own jobs and writes | |
| 2 | Shards, requests and trails, none of which can cost a signature check | |
| 3 | Signals, headers, statuses and offences: whatever can hold validators' signatures | Whatever else waits |
| 4 | Clients | Whatever else waits |
| 5 | History | Whatever else waits |
| 6 | Forwarded transfers, and `Received` | Whatever else waits |
| 7 | Peers in debt, lane by lane in the same order | Unless 1, 2 or 3 waits. Their transfers, also if the first in 2 or 3 is not sparing |

Each has its next turn after nine times as long as its last took, and within a second. If a turn came late, by up to 250 ms, the next are that much sooner. So it gets up to a tenth of the time out of order, by the clock, even if what goes before it is charged to nobody.
A peer is *sparing* in a lane while it has used under 125 ms / *n* there, or 30 ms if that is less. Transfers get up to half of the time while the first in 2 or 3 is not, and while nothing waits in 1 to 3.

### Versions and addresses

A datagram is `sender (2) | run (8) | sequence (7) | version (1) | ciphertext | tag (16)`. The version, now 3, covers the frame and the message in it.
The seal, the transport's notices and these notes are the same in every version, so two releases that cannot talk can still say so.
Each note is 224 bytes. The code is in `crates/network/src/directory`, and has a thread of its own.

| Note | Holds | Does | Sends |
|---|---|---|---|
| `Greeting`: the sender's release, its signed address if it announces one, a token, an echo | The release, and one address on trial. Then that address, on disk too, written once in 2 s at most | One signature check in 6 s at most, once the echo has come from the new address | One greeting, to the address that it names. While that is on trial, one a second to the old one |
| `Where` is this validator? | | | Its announcement, if there is one |
| `There` | | One check, if the sender was just asked | One greeting, to that address |

Of its own accord a node greets 100 peers a second at its start, and about 4 a second later. One that does not answer is greeted every 16 s, and two others are asked where it is.

### After the replica has spoken

The outbox has four lanes. Each has its own pace, and holds 24 MB, and 32 MB / *n* more for each peer. Answers never enter the
first two, and those never wait for the others. `crates/replica/src/posting.rs` says what is an answer.

| Lane | Carries | Default pace | Each peer's ration |
|---|---|---|---|
| Urgent | The node's own votes, signals, headers and requests | 800 Mbit/s | |
| Blocks | Its own shards and transfers. Relayed shards, whose proposers take turns | 200 Mbit/s | |
| Replies | Answers other than history, and the transport's notices. Askers take turns | 100 Mbit/s | 16 kB + 8 MB / *n* a second, with 4 s at once |
| History | Pieces of history, while the first two lanes are empty. Askers take turns | 100 Mbit/s | That of its requests, below |

A validator chooses its own address, so answers also draw on a credit for that address: 32 MB / *n* at the start, which among 1,200 is one answer,
and nothing after it has changed. Each time that a sealed token comes back from there, the credit is 1 GB / *n* again. The code is in `paths.rs`.

### How a body is spread

Before its turn a leader pings everyone (L14). It deals the body's shards evenly among those who answered, but at first sends them only to the quorum that
answered soonest. With all up, that is two thirds of the shards, and at least 48 more than are needed. Among 400 or more, a shard has up to four relays, each for a part
of the validators. The header waits up to 60 ms for the shards to leave, if it is for over 200. It goes to the farthest first, as certificates do. If no quorum has answered, all shards are dealt among all validators. The code is in network `shards/dealing.rs`, and `dissemination/handing.rs`.

| The other validators get their shares | So it covers |
|---|---|
| If over an eighth of up to 32 relays have not sent their shard back, 100 ms after their round trip | Relays that have died since the ping, and losses on the leader's link |
| If the round has not ended two hops after the quorum's round trip and the time for spreading | Relays that send to the leader alone |
| At once, for 8 slots after a round waited for shards at this validator | A repeat of either |

A relay serves the next leader first, and then those who signed the last certificates. It spreads a large body's shard over time, so that each validator gets 25 Mbit/s for each 2 MB that a slot may hold. With 8 MB, a body of up to 700 kB
is not held back, and one of 2 MB takes 0.43 s. A validator asks for a header that is missing 120 ms after its first shard. If it is short of shards 250 ms after the header, and none has come for 100 ms,
it asks peers for any that they hold. Once the block is certified, it fetches what it lacks from the signers.

### Messages

The code is in `crates/replica/src`, unless another crate is named. After epoch 0, whatever holds a vote, a certificate or a round has a tag of 20 bytes, which names its epoch (`tag.rs`).

| Message | From | Holds | Does | Sends | Code |
|---|---|---|---|---|---|
| Certificates, on any signal or `Status` | Anyone | Each new one, in the store. Of skip certificates only the highest | One check of each new one | A collector of its round, or a node that counted its votes, tells everyone once. On entering a round, four leaders are told | `chain/intake.rs`, consensus `entering.rs` |
| `Call` | The round's leader | A flag | | | consensus `leading.rs` |
| `Vote`, `Skip`, `Keep`, `Enter` | Anyone | One share for each sender, kind and round within 8 of the present, and each sender's last two votes | One check of a quorum's sum. Searching a bad sum takes under 2*n*. One that conflicts with a later certificate is checked once, on a worker | To a repeat, the best certificates, `Held` or `Admitted`: 16 times a slot | consensus `collecting.rs`, `tally.rs`; `peers.rs` |
| `Held` | Anyone | The highest keep certificate, in memory | One check of each new one | A collector of its round tells everyone once | consensus `holding.rs` |
| `Admitted` | Anyone | The highest entry certificate, in memory | One check of each new one | A collector of the round before tells everyone once | consensus `admitting.rs` |
| `Hurry` | Anyone | When each sender last asked | | For 8 slots, while finality lags, one copy of each of this node's votes | consensus `hurrying.rs` |
| `Ping`, `Pong` | Anyone | Which of the next 16 rounds have a leader that is silent, or has declined | | A `Pong` of 15 bytes, 8 times a slot | consensus `measuring.rs` |
| `Pong` to a ping for [attendance](../docs/operate/monitor.md#who-is-alive) | Anyone | Whether its sender can vote, for the operator. The replica never sees it | | Nothing. A node sends at most 16 such pings a slot, or 128 in a stall | node `attendance/` |
| `Proposal` | Anyone, if the leader of a near round or of the next 8 signed it | One header for each round, and its body of up to 2 MB | Two checks. Only the present round's is executed, and one at a time | A vote. Requests for what does not come | `dissemination/proposals.rs`, `execution/` |
| `Shard` | Anyone, for the leader of a near round | As many as a named body needs, while its round is near. Of bodies that nobody has named, 2 shares for each sender | Hashes its path. Rebuilds each named body once | If it came from its leader, to the part of the validators that it names: one share of one body for each round, and none larger than the room that the beats since the head can give | network `assembler.rs` |
| `Justified` | Anyone | A certified header, with its body if that is small | Checks new certificates | A poll, if the block is news | `chain/showing.rs` |
| `Transfers` | Anyone, if this node leads the present round or one of the next 23 (9, with 4 beats) | 16,384 unchecked for each sender, and 65,536 in all. 8,192 spares for each, and 32,768 in all. Then a slot's worth in the pool: 106,640 with 8 MB, and at least 80,000 | Checks about 1,024 at a time: a quarter drawn evenly from all senders, half of the rest by fee among those within their wallets' credit, and half by equal turns among the senders that claim more | `Received`, of 5 bytes, if asked for, and a request of 10 after a gap | `mempool/receiving.rs`, `mempool/unchecked.rs` |
| `Received` | The peer that was sent that batch | | | | ledger `pool/forward.rs` |
| `Status` | Anyone | One standing for each sender, during a start. One time for each, while the clock is distrusted | One check, if it shows a vote that the signing record lacks | If either has evidence, one offence in a slot or a request for one, and one request for a fork | consensus `starting.rs`, `validator/forgetting.rs`, `evidence/` |
| `Pieces` | A peer that was asked in the last 4 slots, for as many as it was asked | One unchecked block for each of 2,048*r* rounds, from a validator with 3,500 bytes of body at most. The shards of 12 MB of bodies on each branch, and four snapshots. For [history](../docs/operate/history.md), 24 old blocks or 8 MB of them, and 2 kB from each peer for each of 80 eras | Hashes a shard's or a page's path. Checks new certificates on a worker, 16 blocks at a time | | `sync/` |
| `Offence` | Anyone | It, if it names a new culprit or proves a fork | Then two checks | Then it, to 4 peers, or once to everyone if it halts the node | `evidence/` |
| `Trail` | A peer that was given that batch of [challenges](../docs/protocol/starting.md#challenges) | One for each such peer, for each of 64 batches | Up to 192 hashes | | `challenges/` |
| `Approval` | Anyone | Its latest, for 3 slots | Once enough agree, one sum on a worker, 8 times a slot at most. A bad share gets its sender ignored | | `approvals/` |
| `Terms`, with a poll's answer | A peer that was polled | Its latest, until the handover | One hash | | `chain/closing.rs` |
| Any of the next [epoch](../docs/protocol/epochs.md#epochs) | Anyone | For two slots: 30 kB a slot, and 16 MB / *n* of shards | | A poll. One in a slot goes early | `epochs/early.rs` |
| Any of an earlier epoch | Anyone | Its certificates and offences, if they convict somebody new in that epoch | One check of each that contradicts the store | The certificates that closed that epoch, 16 times a slot, or what a request asks of it | `epochs/` |
| Any of an epoch with another origin | Anyone | | | One poll in a slot for each earlier epoch | `epochs/mod.rs` |
| None: the node is a halted follower | | | | The fork, by `POST /v1/evidence`, once a slot to each upstream that has not said that it has halted | `evidence/` |
| Any, to a halted node | A peer that has not halted | | | The fork, once a slot | `evidence/` |

| Request | Answer | Bound for each peer | Code |
|---|---|---|---|
| `Status` | About 1 kB. A starter that was told "moving" is answered once more, if a stall follows within five slots. | 8 a slot, those included | `peers.rs` |
| `Proposal` | The header, with the body if that is small | 8 a slot | `peers.rs`, `dissemination/repairing.rs` |
| `Shards` | As many as are asked for, of those that this node holds | 2 shares for each near round | `dissemination/mending.rs` |
| `Challenges` | A `Trail` of under 500 bytes, once the next block that this node leads is final | One challenge is kept, the latest. A node sends one to four in a slot, each to two leaders, or three on slow links. One that has just started sends them to all, if the epoch is about to close | `challenges/stamping.rs` |
| `Transfers` | Datagrams of transfers that the asker was sent in the last second | Each once, of the last 2,048 to anyone | `mempool/serials.rs` |
| `Holding` | Which bodies of some heights this node has synced, in 1 kB at most, and whether it keeps them for good | 96 in a slot | `history/mod.rs` |
| `Poll`, `Pieces`, `Offence`, `Fork` | From the store: up to 16 pieces, of a datagram each. Bodies of up to 3,500 bytes go whole with their headers, 16 kB in all. To a follower, 3 MB do. `Record` gives an old block's body and nonces in pages, and a follower gets them whole | 16 + 1,024 / *n* wait, for a slot at most. 90 MB is sent at once, and then *b* MB a second. 70 MB is read or cut into shards at once, and then 6*b* MB a second. Neither rate is over an even share of 33 MB among those who owe, unless that is under 100 MB / *n*. `Record` gets only half of each burst. Two are read at a time, first for whoever owes least | `sync/serving.rs` |

Followers' challenges do not reach the core one by one. The API keeps up to 32 from each client and 2,048 in all, and the core fetches those four times in a slot
at most. Each client's first comes before any client's second, and among too many firsts the lot decides. So whatever the public asks, the leaders get no more. The code is in node `challenges.rs`.

A node forwards each of its clients' transfers as it comes, to the first leader that has not cut its block, and to up to two later ones that are too far away to wait for (`mempool/timetable.rs`).
It times the round trip to a coming leader with an empty batch. Each new leader is also sent what no block holds yet. What the leader before got in time is marked as a spare, and is checked only if that leader's block lacks it.
The rest is within an allowance that does not grow with the node's backlog: its share of a slot, or twice what its clients lately got into one, or what they lately sent in a round. The last shrinks with each slot and each lost round (ledger `pool/renew.rs`).
While blocks are crowded, the share is of two blocks, the last does not count, and a new transfer is sent only if it ranks within the allowance.
Datagrams are numbered, and a leader asks at once for any that it sees skipped (`mempool/serials.rs`). They are acknowledged only where rounds take a second or more. One is then repeated if a later one was acknowledged, or if it is the newest.
A follower forwards to one upstream in each round, in calls of up to 1,000 transfers. As many may be under way to an upstream as it took in the last second, from 112 to 2,000,
and those that it took are not sent again within that second. Up to 8,000 may wait, until the upstream is next sent a renewal.

A leader cuts no more than it has lately executed in a slot, or in a quarter of one if a round was lost since its parent, or an eighth if more were. It may always cut 50 kB. One that has timed no block takes 250 kB for a slot's worth, or twice its own largest. The code is in `validator/speed.rs`.

A node that fetches asks again, of other peers, for what it still lacks after 400 ms. With more than 16 requests' worth to get, it waits 5/4 of its helpers' median round trip,
up to a second. On slower links it spreads each try over a third of the round trip, waits as long for the next, and asks for 100 Mbit/s at most. That round trip is the one
that L10 measures, or its helpers' if that is longer, up to a slot. Two things hold a validator's requests back:

| | Starts at | Grows | Shrinks |
|---|---|---|---|
| Each peer's window of unanswered requests for shards, and for each state's pages | 2 | By one for each prompt answer, up to 128 | By one for each answer, once all have come 150 ms late for 300 ms. To 2 if the peer is silent |
| The pace of all requests | `fetch_mbit_s` | By an eighth, after a round trip that lost 3% or less | To 4/5 of what the link has carried, once over two thirds of those who answer lose pieces. Never under half of that. If the loss stays, it is noise, and the full pace returns |

Windows bind neither the first try of a few bodies, nor on round trips of over 1.2 s any peer that answers. A node prefers
signers of the certificate, and then peers that have helped. Colluders can earn both, so every other try is blind to help and every fourth to signing.
One that has heard nothing for a while polls three peers twice a second, and asks as many for each 16 of the next 76 rounds.
If its clock allows for more, it asks once for each 16 of up to 2,048*r*, but only peers that answer no poll, and polls one in eight of them. One that started from a checkpoint asks for 512*r* earlier rounds a second, the newest 128 at a time.
The code is in `sync/asking.rs`, `window.rs` and `pace.rs`, and `cargo xtask siege` [measures what 399 colluders can do](53-pulling-pieces.md#the-siege).

### What the simulator checks

Its [meter](../crates/lab/src/sim/meter) charges a peer for all that an honest replica sends and starts on that peer's message, and
on the results of the jobs that follow, two deep. History that the node asked for, and its clients' transfers, are charged to nobody.
Bytes count once for each recipient, and before the outbox can drop them. In any time of *t* slots a peer may cost what is allowed
at once, and *t* times what is allowed a slot. More is a violation of `resources`. A *slot share* is 5.5*b* MB / *n*, and 8*r* shards for uneven splits.

| Account | A slot | At once | Why |
|---|---|---|---|
| Replies | 64 kB, and 12.5 kB a second | 2 slots, and 50 kB | 32 answers; a `Received`, or a request, for each datagram |
| Shards sent again | 2 slot shares | 7 slots | Each open slot has its allowance |
| History | 2 MB, and *b* MB a second | 7 slots, and 80 MB | The ration, and the answers that overdraw it |
| Shards for others | 2*n* slot shares | 7 slots | The peer's block, and the node's own |
| Other messages for others | 32*rn* kB | 2 slots | Certificates, and the node's own header and calls |
| Urgent jobs | 1.1*b* s | 4 slots | Executing the peer's block, and one whose last shard it relayed |
| Other jobs | 110*b* ms a second | 1 s | Reads of the store, and cutting bodies into shards |
| Signature checks on the core thread | 40*r* | 7 slots, and 2*n* | The slot's headers and certificates; a search for bad shares |

A check counts from when its message reached the node, so nobody pays for a pause. Colluders also have bounds together:

| What all of them cost one node | Bound |
|---|---|
| Work on their messages that begins while an honest peer's shard, transfer or request waits | 0.5 s |
| The same for its other messages | 4 s |
| Signature checks that fail on the core thread, in whichever step | 3*n* at once, and as many in 256 slots |
| Room in the inbox | An honest peer is refused only while 8 of its own messages wait |

Nobody can be charged for a return of all-to-all, since each validator sends only one message more. So the signals that honest
validators send to more than eight peers, and pings to more than 48, have a bound together: 200*rn* deliveries a slot, and 400*rn* at once.
That can show nothing in a small chain. So the meter also requires that whoever tells everyone of a certificate has just got one of a round
whose votes it counts: as a collector, or because an honest validator repeated its vote to it. Attackers who are a quorum by themselves can choose anyone.

Of memory, the simulator sees only an attacker's messages that a node keeps as they came: shards aside, 64 kB from each. It does not see
what a node copies out of them. `Machine::check` tests the replica's invariants, and the transport's tests fill its queues.

### Where the bounds are weak

- Rations are for each peer, and a third of 1,200 have more together than a lane carries. The node's own messages lose nothing by that.
  A reply then waits a turn, about 50 ms.
- A hostile leader can have every validator relay a share of junk in its round, whatever it proposes. With 20 beats and 8 MB in a slot, that is a body of up to 1.2 MB while rounds take a beat,
  and 4,800 shards each way among 1,200. A third of the leaders can so add about 90 Mbit/s, where honest full slots take 34. Relays serve leaders in turn, so an honest one's shards do not wait behind those.
- Colluders can keep the history lane full. An answer to another peer then takes 16 turns, which was 0.9 s at worst among 1,200.
- Each colluder can send one forged certificate before it is ignored. If 399 do so at once, a vote or a header waits 0.5 to 0.7 s. A shard does not.
- An honest peer can be in debt too, and then waits in that lane behind colluders who owe less. Among 1,200 one signature check that moves nothing on is a debt for 0.3 s, and the voter whose share completes a spoilt sum pays for the whole search.
- Forwarded transfers have no ration but the datagrams'. A peer can keep one thread checking them, for which no other job waits. By outbidding its own transfers, it can make a leader fill its block only at the cut.
- Fetching starts at its full pace, so among many peers a thin link overflows for a round trip. Once a node has had 90 MB from a peer, that gives it *b* MB a second: among four, a state of 10 million accounts takes 50 s or more on a new chain.
- For each silent address on a node's own subnet, Linux holds up to 213 kB of what the node sends there. That holds nothing else up, but datagrams may then leave from a second port, so a firewall must not filter validators by source port.
- A peer can have a node check and store each real certificate that it lacks, however old. Only the inbox's charge for time slows that.
- The simulator holds only attackers to the quota of datagrams, and has no credit for addresses. It charges for decoding by length alone, and nothing for reading the store.

### Attacks on a node

| Who | Tries | What stops it |
|---|---|---|
| Anyone | Forging a datagram, or reflecting one to its sender, another validator or another chain | Each direction of each pair has its own key, bound to the chain |
| Anyone | Replaying datagrams, to repeat a message or use up their sender's budget | A window of sequence numbers, checked before the budget. After a start, a node can be made to take old datagrams, once each, until their sender has answered its challenge. That gives the budget back |
| Anyone | Aiming a node's answers at a victim | It sends only to the addresses in its peers file, and to those that validators have signed. A validator can have a greeting sent anywhere |
| Anyone | Replaying an old announcement of an address | An address is taken only when a fresh token comes back from it |
| A validator | Announcing a bystander's address, or a new one all the time | The bystander gets one greeting for each that the validator sends. A move takes 6 s |
| A validator | A flood | A budget of datagrams for each peer, and a queue of its own. Each is charged the core thread's time, waits for the disk included, and waits behind the rest when over its share. Clients and catching up get a turn whatever else waits |
| Validators, or crashes | Silent addresses on a node's own subnet, whose datagrams fill its socket's buffer | A socket is waited for in vain at most once a minute, for 200 ms. What then finds no room leaves by a spare one, which is opened anew when it is full too. [B38](B38-dead-neighbours.md) has the figures |
| A validator | Asking for anything without end | Answers have lanes of their own, and each peer a ration. [peer-protocol.md](../docs/protocol/wire.md) has the bound on every message |
| Validators | Long messages that never end | None is longer than four datagrams, and each peer has room for 8 of its own |
| A validator | Pointing its name at a bystander, and asking for history | Answers need a token back from that address. Until then it gets one answer, of 28 kB among 1,200 |
| Validators | Crowding out the answers to one that is catching up | Whoever is furthest beyond an even share of the lane loses first |
| Validators | Drawing a node's requests to themselves, and not answering | Only a useful answer earns preference, and every retry also goes to a peer drawn at random |
| Validators | Saying that a body is pruned, or offering an old one and then withholding, dripping or falsifying it | A node that passes over a body fetches it afterwards, if it should hold it. A false one gets its sender ignored. The quickest peers are asked first, and one that has failed gets one body at a time, ever more rarely |
| Validators | Saying falsely that they have an era, so that others prune it | Most of its keepers must say so. Among up to 31 validators one of those is honest. Among more, see [what can still be lost](../docs/operate/history.md#what-can-still-be-lost) |
| A relay | Altered or invented shards | Each carries its path to the body's root. Unnamed bodies wait in a short queue for each sender |
| A relay | Answering the leader's ping, and relaying nothing | The leader then [deals to all other validators](../docs/protocol/wire.md#how-a-body-is-spread) |
| A validator | Asking for shards without end | In a round, each peer gets twice one relay's share of a full block |
| A proposer | Shards that do not fit together | A rebuilt body is encoded again, so all honest validators reject it alike |
| Validators | Stretching or shrinking the timers | Each adaptive quantity has a cap, and [an argument](../docs/protocol/liveness.md#what-a-third-can-do-to-the-timers) |
| A validator | Bad shares or certificates | The sender is authenticated, and is then ignored for a while |
| Validators, or clients | Taking a leader's checks or room with fees that are never paid | A claim beyond its wallet's credit buys only its peer's equal share. Among 1,200, with 40 that claim, a busy wallet's p99 wait was 3.7 s, for 1.6 |
| A peer or upstream | False history or snapshots | Nothing is used until it is checked against certificates back to the genesis, or against [a checkpoint](../docs/operate/install.md#starting-from-a-checkpoint) that the operator trusts |
| A peer or upstream | Old blocks, shown as if they were new | A follower answers only once [a challenge](../docs/protocol/starting.md#challenges) that it has drawn is in a final block, and a node stays ready only while that goes on |
| An upstream | Long, endless or deeply nested answers | All of its unfinished answers share 48 MB. A sync answer is no longer than a peer's message, and of an answer to forwarded transfers only `retry` is kept |
| An upstream | A name whose servers are silent | Each name has one look-up at a time, on a thread of its own |
| A client | Floods, slow requests, garbage | Limits on size, rate, connections and time. At a full node, [whoever holds most gives way](../docs/operate/configure.md#the-apis-limits). Its transfers queue behind votes and shards |
| Anyone | JSON that takes far more memory than its length, in a request or a file | Its values are counted before any is stored. Bodies of 4 MiB from 200 addresses raised a node's peak from 16 MB to 125 MB |
| A node | Lying to its client | Receipts, balances, failures and the feed are proofs. It can still stay silent or answer from the past |

Two pieces of cryptography are our own, and run only on processors with AVX-512: [batches of wallets' signatures](../crates/ed25519) and [the hashing of Merkle trees](../crates/sha256). Tests compare both with the libraries that other processors use.

Every decoder of network, API, disk and evidence input has a [fuzz target](../crates/fuzz). `scenarios/adversaries/blast` is the flood
of datagrams, and [the journal](17-floods.md) has its results.

### Not promised

- **Surviving a flood that fills the link,** or that comes faster than one thread can open datagrams (2 to 3.5 µs each). Validators'
  addresses are shared, and each round's leader and collectors are known in advance, so an attacker who can knock out any machine at will can
  stall the chain. It cannot fork it. Allowing the UDP port only from the other validators' addresses helps, but shuts out one that moves.
- **Low bandwidth under attack.** Each hostile leader can have two or three beats' share of junk relayed in its round, or up to 2 MB after a lost round. That costs
  every validator up to six times as much each way. Many hostile peers together can fill a node's lane for history, and so
  [delay each answer to those who catch up](../docs/protocol/wire.md#where-the-bounds-are-weak) by under a second.
- **Disk and time while nothing is final.** Valid blocks stay on disk until a later one is final, at most 2 MB for each round. Of an abandoned block only
  its certificate is left then. Justified blocks are executed again once they are final, which [took two minutes after an hour](73-an-hour-without-finality.md).
- **Inclusion, or order.** A proposer may leave out or reorder transfers. A transfer is forwarded to each coming proposer until
  one includes it or it expires. Honest proposers go by fee and then by age, so whoever fills blocks delays all who pay no more.
  One sender's transfers count as if they had come at a quarter of the chain's capacity, so that takes at least four wallets. A block with room for all is in no particular order.
  A validator can lie about the age of what it forwards, which gains less than adding 1 to the fee. A wallet can offer dear transfers
  and then empty itself, and pay for none of them. So a fee is believed only for twice as many nonces as its wallet paid in the last two slots. Claims beyond that can still
  push cheaper transfers out of half of a full pool. Their clients are told, and send them again. Under such an attack a wallet that starts with a burst waits some rounds more,
  and whoever has just paid for two full slots, or owns tens of thousands of funded accounts, [can do more](81-fees-that-are-never-paid.md).
  Accounts are never closed, and only the opening fee in the genesis limits their number.
- **Privacy.** Every transfer is public. Datagrams are encrypted, but with no forward secrecy, and whoever steals a validator's key
  can also pose as any peer *to that validator*. The API is plain HTTP.
- **Changing validators.** The set is fixed by the genesis. A lost or stolen key cannot be replaced, and counts against the third
  for good. The key file [can have a password](../docs/operate/configure.md#a-password-for-the-key), but a running node holds the key in memory, and there is no remote signer.
- **A follower's freshness.** If all its upstreams withhold blocks, it falls behind. What it has is still true, and within ten slots it is no longer ready. Clients at *n* addresses, if that is over 2,048, leave it a chance of 2,048 in *n* that an upstream takes its challenge, in each quarter of a slot. So tens of thousands at each upstream can slow its start, and keep it from being ready.
- **Old bodies.** Whoever can wipe an era's [21 keepers](../docs/operate/history.md) and every archive destroys it, and nothing checks that a keeper really holds its eras. Keep the receipts that you need.
- **Pending transfers across a crash.** The pool is in memory. Submit again, to any node: it is idempotent.

### The hurry

In a hurry each validator makes the certificates itself, so a block is final five hops after it is proposed. A round then ends three hops after the latest proposal, or four if the block has shards.
With a hop of over 1.5 s, once the header has come, the proposal is taken to have been a hop before that, unless leaders are expected to wait.
Among 1,200 each such vote is 1.44 million deliveries, so the trigger is narrow:

- **Finality must lag:** it has not got further twice in the last two long beats and a second. One slow validator on a healthy chain does not hurry.
- **An answered probe must show the hop.** Strikes, lost pings and stalls do not count. Nor does the *strain:* the mean by which the validator was late for its last eight timers, times 8 or a sixteenth of the validators, whichever is more.
  So an overloaded host does not add to its load ([B85](B85-overload-sets-off-the-hurry.md)). Strain also slows its pings and repeats, to one in 2.2 s at most, and its questions as a starter, to one in a slot. But among 1,200, a host that is 20 ms late on average does not hurry on links of 1.9 s.
- **A validator that is in no hurry** sends its votes only to those who have asked in the last eight slots, and only while finality lags. If its own hop is 500 ms or less, and no round of those eight slots has outlasted a slot and a long beat, they must be a third, so on quick links colluders gain nothing by asking.
- **Each vote goes to each of them once.** Repeats go to collectors and helpers, so a stall with no quorum costs what it did.

Only collectors announce a certificate, and helpers to whom a third have repeated their votes. The lab holds each validator to 16 such votes a slot, and all other broadcasts to the bound that they had.

### Evidence

Final headers and all certificates are kept for ever, and only bodies are pruned, once [their keepers](../docs/operate/history.md) have them. A snapshot takes no final body off the disk, and a node that holds
every body up to a snapshot executes those instead. (A node that passes over blocks by a snapshot takes
all their justifying certificates, but only one finalize certificate in 16: a later one convicts as well. A peer can leave
finalize certificates out unnoticed, so a node asks two random peers again wherever a block's proof needs more than 16 descendants:
for one stretch of 128 blocks in a slot at most, and for the same one after waits that double, since the votes may never have been cast.)
Every verified certificate is compared with those
kept. Once in a slot each node asks a random peer for its status and, if it knows of a later finalize certificate, for what follows its own last final block. So of two nodes on conflicting branches
the one whose block is the earlier gets the link that contradicts it, whatever else they have been shown. And a node that is polled from beyond its last final block answers with that block's
two certificates, so the other finds the fork too, even if it is a follower. A node that holds two quorum certificates that conflict under S5 records them, stops signing and issuing receipts,
says so on every interface, and spreads the evidence. It stays stopped after a restart: see [forks.md](../docs/operate/forks.md). Nothing
less stops a node. A lone double vote, surround vote or second proposal is recorded and spread in the same format, at most once
for each offender.

## Nodes

### Fixed limits

These cannot be set, and their times are those of a busy chain with five blocks a second. An idle one takes five times as long.

| Limit | Is |
|---|---|
| Between snapshots; how far behind a node prefers one | 256 s; 512 s, which are 1,280 and 2,560 blocks. A validator goes on by blocks for up to 34 minutes if they are less work than a state of over 137,000 accounts |
| How far behind a validator takes the last state, once the chain has stood still for a slot | 12 MB of bodies, which is 16 s at 10,000 transfers a second, if those are more work than the state. It waits up to 5 slots if the chain has kept moving on from such states |
| The same while the chain moves | 32 MB of bodies, if those are twice the work of the state. It tries once in 16 slots |
| Headers fetched ahead; final headers in memory at each end of a gap | 34 minutes, or 12 MB; 512 s |
| Bodies fetched ahead; executed ones in memory while not final | 12 MB; 12 MB, which take about 220 MB with their states |
| Bodies between two states that are saved while nothing is final, so that a start need not read them | 240 MB, or ten times the state if that is more. Two such states are kept |
| Bodies waiting to be executed before a validator ignores new ones | 32 MB |
| A proposal that is not justified stays in memory | 16 rounds |
| Execution runs ahead of a slow disk | 8 blocks |

### Filling a gap

A node that is behind takes a recent state, and votes and serves at once. So does an archive. It then fetches, in the background, the bodies that it should
hold and lacks, and checks each against its header. A node with a new disk does the same, and so does a store that has just become an archive's.

- A validator asks the era's keepers, and then others. A follower asks its upstreams, which fetch on its behalf.
- `history_start` in `/v1/status` is the height from which the node has every body. An archive is whole when that is 1. On a validator that prunes it says little, since its own eras lie below it.
- Until an archive has every body that it can get, it answers `busy` for a transfer that it cannot find.
- For bodies that nobody gives, it logs `this node should keep, and lacks, the bodies of heights A to B`, with how many peers were `unheard`. It asks again
  every 150 slots, or more rarely if over 300 eras are lost. They delay no other era. Start any node that has them.
- A validator has at most 360 kB on its way at once for each 2 MB that a slot may hold, in up to 4 MB of blocks. For a new chain's full blocks that is 5 MB a second on round trips of 150 ms, and less as soon as answers queue on its link. Each peer also [rations](../docs/protocol/wire.md) what it serves.

### The signing record

`data/signing-record` holds the marks that keep a validator from contradicting itself. Each signature is synced there before
it leaves. The disk must honour `fdatasync`.

| What happened | What the node does | What you do |
|---|---|---|
| A crash or a power cut | Asks its peers where the chain is, and votes again nine rounds later, or as soon as a stalled chain needs it. After a reboot it first sits out the round that it finds | Nothing |
| The disk is full or failing | Exits with the error, and signs nothing that it could not record | Repair it, and start again |
| A second process uses the same folder | The second refuses to start | Nothing |
| The record is missing, or damaged beyond trust | Rejoins a live chain by itself. On a stalled chain it waits, and says so | See below |
| The disk is old, and the machine has not rebooted | Raises the record to its mirror, and catches up. If no running validator has the certificates that it signed on, it waits, and says so | Nothing, unless [the chain needs it](../docs/operate/runbook.md#a-stall) |
| The disk was restored into new files, after a reboot or on another machine | Counts the record as lost. Rejoins a live chain by itself. On a stalled chain it waits, and says so | See below |
| The disk is an exact image, or was written over the old files, after a reboot | Rejoins a live chain safely. On a stalled chain it sits out one round, and leads none of nine, which is safe while such disks and liars are under a third | Delete the record before you start it |
| The record is another validator's or chain's | Refuses to start | Give it a folder of its own |
| The store is damaged | [Mends it](../docs/develop/storage.md#damage), or goes back to the last sound point and catches up, which may take a restart. It logs a warning. Damage that it cannot mend stops it, or if only a client's request has read it, makes it answer 500 and fail `/health` | Check the disk. If the same error comes after a restart, run `systemctl stop tessel`, move `data/store` aside, and keep the rest of `data`. An archive needs [its copy](../docs/operate/runbook.md#backing-up). The evidence and a halt stay |
| The store is an old copy, or gone | Logs `the store has gone back`, and is `catching_up` until it has reached the height that it had reported. If its peers lack that too, its status says so | Nothing, but check the disk unless you replaced the store |
| The clock jumps | Goes on, and [believes a jump ahead](../docs/operate/runbook.md#the-clock) only once it has lasted or is borne out. While the time that it goes by is wrong, its blocks may be refused, and if that is behind it votes late or not at all | Set the clock |

No software can help if **one key runs on two machines**. Do not keep a standby running, and do not put the record in backups.

A validator with no record cannot know what it has signed, so on a stalled chain it waits. If the chain cannot go on without
it, import its history. If there is none, `tessel signer init --accept-risk` starts a new record, and a later vote may then
conflict with one that was lost. If a third do that, the chain can fork, so first start every validator that still has its disk.

[The operators' guide](../docs/operate/install.md) shows how to move a validator. Its history travels in the format of
[EIP-3076](https://eips.ethereum.org/EIPS/eip-3076), version 5. An attestation's epochs are the source and target numbers of
S5, a block's slot is its round, and `genesis_validators_root` is the chain's id. An import never lowers a mark.
An export gives the record up, and may have two fields of Tessel's own, `skipped_round` and `kept_round`. It may also have `witness`, and after a [handover](../docs/protocol/epochs.md#epochs) `epoch`, and a record of a later epoch refuses it. An import is taken on trust, so **an old export is as dangerous as an old image.**

### The mirror, and copies

The mirror is a file on a tmpfs, in a folder that only the node's user can enter. Its name holds the boot's id. The folder is `$TESSEL_MIRROR_DIR` if that is set.
Otherwise it is `/run/tessel`, which the unit makes and keeps, or else one with a random name in `/dev/shm`. With none of these the node warns, and every start is as after a reboot.
Of 4,096 mirrors in one folder, the older half is removed. A record is raised to all of its key's mirrors, in whichever home they were written.
A mirror never stands in for a record that is missing. It knows only what was signed on its machine, so delete the record if the key has been used elsewhere since.

A mirror misses a run by another user, or with another folder or none. So each run leaves a *seal* in `/dev/shm`, or in `$TESSEL_SEAL_DIR`, and breaks the key's other seals before it signs.
Anyone can break a seal, and nobody else can forge one. A mirror whose seal is broken or gone still raises a record, but otherwise the start is as after a reboot, and a copy counts as lost.
So does a backup from before the missed run that is written over the old file.
So run the node and `tessel signer` as one user, to save time. **All runs of a key on one machine must be able to write to the same folder of seals,** also those in containers.
After a run that could not, a backup from before it passes for an exact image after a reboot, though it is in new files.

A record is a copy if its file's inode or time of birth is not the one that it noted. A crash, a power cut, `chown`, `chmod`, a rename, a hard link and a new device number change neither.

| File system | A copy is known by | It is missed |
|---|---|---|
| ext4, XFS, ZFS, F2FS, tmpfs | Inode and time of birth | If it gets the same inode and no birth is kept, as on ext4 with inodes of 128 bytes, or XFS before version 5 |
| Btrfs | Inode | If it gets the same inode, as it may on a new file system. A snapshot is an image |
| overlayfs | Time of birth | If the upper file system keeps none |
| Any other, such as NFS, SMB, FUSE or FAT | Nothing, and the node warns | Always, unless it came from one of the above |

Only ext4 and tmpfs have been tried. Whatever keeps the file is as an image: `cp` or `rsync --inplace` onto the old file, or an old folder that was set aside and is renamed back.
Records of versions 4 and 5 are written anew as version 6, which earlier releases may not read. One of version 4 names no file, so it counts as a copy if its file was last changed before its birth, or
within 100 ms of it. So upgrade a home where it has run, and import a history after the upgrade. Where no birth is kept, or the copying took longer, it is believed.

A copy that has never signed is taken as it is, if it has no store beside it and is first opened before the genesis, by a clock that is not behind the record's own founding.
If the record does not say when that was, it is taken to be 30 days before the genesis.
A copy that was given up costs the true record nothing: put the original file back.

### The clock

**See that the clock is right before the node starts after a boot.** A validator believes what it shows then, and a quorum that believes a day too much takes the chain a day ahead.
That cannot be undone, and every transfer that was signed for that day expires. Once the clocks are put right the chain goes on, with at most two thirds of its blocks and room, so they catch up within three days.
Each node's log and `tessel status` say `the chain is N slots ahead of its clock`, as they do if only that node's clock is behind.
Meanwhile a payer must count a transfer's life from a recent final block, and not from its clock. `tessel send`, `tessel transfer build` and the withdrawal queue do ([B76](B76-booting-under-a-wrong-clock.md)).

From then on it follows a clock that is set back at once. If the clock jumps ahead, it goes on by the time from before, across restarts too. It votes, serves and expires transfers as usual, and
if the jump is over 3 s its log and `tessel status` say `its clock has jumped`. It believes the jump once one of these holds:

- The jump has lasted as long as it is large, or for 12 s and a sixtieth of its size. That is 17 s for five minutes, 72 s for an hour, and 24 minutes for a day.
- It only undoes a step back, within an hour of that.
- A final block is later than the time from before, by over 3 s and over half of the jump.
- Over a third of the validators say that they go by such a time. If they bear out only a part of the jump, it believes that part.

So one validator whose clock is put right needs nothing from you. But if two thirds were behind together, as when their virtual machines were all frozen, the chain goes on at the old time until the jump has lasted.
Meanwhile rounds are lost if the validators were behind by different amounts ([B84](B84-slow-clocks-that-are-put-right.md)).
To end that sooner, stop the node, remove `data/clock` and start it. The rest follow once over a third have. A follower always goes by its clock.

### Migrating an older store

A store with the folder `store/fjall` is from an older release. The first start copies it into the files above, with a progress bar on a terminal and otherwise a log line every 10 s, and then removes it.
The node neither votes nor serves until then.

| If | Then |
|---|---|
| The disk has less free than the old store takes without its index, plus a sixteenth and 67 MB | The node refuses to start, and says how much it needs |
| It is stopped, or the power fails | The old store is unchanged, and the next start begins again |
| An old body fails its checksum | It is left out with a warning, and fetched from peers if this node should hold it |
| Anything else in the old store is damaged | The node says so, and leaves it unchanged |
| An older release is started there afterwards | That makes an empty `store/fjall`. This release then refuses to start until it is moved aside |

## Clients

### Limits

These go under `[api]` in `config.toml`. A client is one IPv4 address or one IPv6 /64.

| Setting | Default | Bounds |
|---|---|---|
| `connections`, `connections_per_client` | 2,048, 1,024 | Open connections. Fewer, with a warning, if the limit on open files is too low |
| `waiting`, `waiting_per_client` | What two slots hold, and one, at 80 bytes each: 200,000 and 100,000 with slots of 8 MB. At least 150,000 and 75,000 | Transfers being waited on |
| `points_per_second` | 15,000 | A client's rate, with bursts of 4 s. A point buys a request, one transfer for each 2 MB of the chain's `slot_bytes`, 4 kB of a stream or a large answer, or 50 µs of work on the history. A bad signature costs 20, and a batch that cannot be taken 1 for each 400 bytes. Streams are slowed instead of refused |
| `buffer_megabytes` | 48 | Memory for requests coming in, as their bytes arrive, and large answers going out. A block counts once, however many read it |
| `trusted_proxies` | none | Addresses or ranges, such as `["127.0.0.1", "10.0.0.0/8"]`, whose `X-Forwarded-For` names the client |
| `threads` | 2 | Threads for HTTP. One more checks signatures, and up to two read the disk |
| `nice` | 10 | How far all these threads give way to the rest of the node, on Linux |

So one client can stream 13,000 transfers a second to a chain with slots of 2 MB, 41,000 with 8 MB, and 78,000 with 24 MB.
Whatever they send, all clients together get no more processor time than those threads have.

A transfer may take 2,000 bytes, and a batch 1 MB. A request's head must arrive within 15 s and its body within 10 s, and a
client that takes no byte for 15 s is cut off. The node sees that only as TCP reports it, in steps of up to the client's receive buffer.

A proof's descendants beyond the first 16 count against `buffer_megabytes`, at 1 kB each, while it is being written, and once
more while the receipt of a transfer that was sent again waits for its turn. Without room, the answer is `busy`.

### Files and secrets

Text may be in UTF-8, with or without a byte-order mark, or in UTF-16 with one, and lines may end in LF, CRLF or CR. An address may be all in capitals, except inside JSON.

| File | Limit | Also |
|---|---|---|
| Balances, for `tessel genesis` | 16 GiB | Commas, semicolons or tabs, quotes, empty rows, and title rows. A header with `address` and `balance` may put them among other columns. `#` starts a comment, but not in a cell before the address, and a line that starts like `#1,` or `#N/A,` is refused. Balances are plain digits: `1,000` and `1E+06` are refused |
| A genesis, a proof or a signing history | 256 MiB | |
| A mnemonic's passphrase | 1 MiB | It is the first line. A UTF-8 byte-order mark, a control character or a space at either end would give other wallets, and is refused. `--passphrase-verbatim` reaches wallets that were made with such a file |
| Any other | 1 MiB | A new password for a validator's key may not start or end with a space |

Secrets are read only from files. An argument that looks like a key, a keystore or a mnemonic is refused and not quoted, and no error quotes a value from a key file or a config.
A key looks like a transfer's id, so `tessel receipt` first asks whether the id, as a key, has an account. Any other key reaches the node, as does any key if the node is not current.
A password looks like a name, and is quoted if you give it in the place of a file that holds no secret.

### The contract

Anyone may call any of these. Headers, votes and transfers are passed as [the bytes that are hashed or signed](../docs/protocol/formats.md), and
points uncompressed. [calldata.ts](../bridge/src/calldata.ts) makes the arguments from Tessel's JSON.

| Call | Does |
|---|---|
| The constructor | Fixes the chain's id, the hash of its validators' keys, the vault and the delay, and names the first watchers |
| `enroll` | Takes the next 64 keys. It checks each proof of possession, and refuses a repeated key. No certificate passes until all are in |
| `register` | Gives an EVM address its tag, since a transfer's tag has only 64 bits. A tag is a hash of the address and of this contract |
| `accept` | Checks that a header is final, by a certificate or by a descendant that is accepted already, and starts its delay. A second final header at one height freezes the bridge |
| `vouch` | Takes the watchers' signatures for a block's transfers. They cover both chains' ids, this contract and its delay: see [statements.ts](../bridge/src/statements.ts) |
| `pay` | Checks a transfer's path into a block that is accepted, vouched for and past its delay, and mints. Each sender's nonce is paid once |
| `replaceWatchers` | Takes the watchers' signatures for a new list and threshold. The threshold is always over half |
| `freeze` | Checks two quorum certificates that conflict. Nothing is paid after that, not even from blocks accepted before |

It calls no recipient, so none can re-enter it or block it. A deposit whose tag is not registered can be redeemed once it is.

### Running a relayer

[The relayer](../bridge/src/relay.ts) follows the verified feed, and keeps its cursor and its unpaid deposits in `--file`. It starts at the genesis, so on an old chain it needs an archive.
It pays the gas of every deposit of `--least` or more, and waits for each transaction in turn. Once a block's delay is over it asks the `WATCHER_URLS`, and says why if too few sign.

A deposit whose tag its EVM node does not know is set aside, since that node may be behind. It is left to its owner once an EVM block five minutes later than the deposit still lacks the tag.
If the EVM chain drops a payment or a tag's registration in a reorganization, the owner must `redeem` the deposit.
If its feed proves a fork, it freezes the bridge. It learns of another's freeze when it next tries to pay, and ends once a freeze is in a final EVM block.

[Every command](../bridge/src/evm.ts) repeats a request that the EVM node has not answered in 1.25 s, or in twice the time of its slowest recent answer, with pauses that double up to 10 s, and a transaction that is not mined in 15 s. Each time the fees rise by an eighth, or to the going ones, until they are four times those.
[A request that fails](../bridge/src/requests.ts) in any way is repeated: every one to two seconds for five minutes under a rate limit, and otherwise within a second, for about 30 s if there is no proper reply, and for about 3 s after an error that may be
the node's answer. A revert, or a usual refusal of an offer, is an answer at once. A transaction is first tried against the latest block, so on an idle test chain, mine one to end a delay.
A refusal that follows a command's own transaction is checked in a block that is not before that one, since behind a balancer the next node may not have it yet.
A new transaction replaces any that its key has left in the pool, so **never use one key in two processes at once**.

## The lab

### A scenario

A folder with `scenario.json`, and either a `transfers.csv` or a `load`. [`scenarios/`](../scenarios) has many.

```json
{"name": "example", "validators": 16, "duration_s": 120, "network": "world",
 "load": {"per_second": 3000, "wallets": 400000},
 "byzantine": [{"validators": [3], "behaviour": "equivocate"}],
 "faults": [{"at_s": 30.5, "do": "kill", "validators": [0, 1]},
            {"at_s": 60, "do": "restart", "validators": [0, 1]}]}
```

Time zero is the start of a slot, once the chain is live. A list of validators may hold ranges: `[0, "400-798"]`.
`network` is `lan`, which adds no delay, or `world`, which numbers the validators through eight regions with
[measured round trips](../crates/lab/src/scenario/network.rs) of up to 374 ms.

| Optional field | Meaning |
|---|---|
| `slot_ms` | The length of a slot, 4000 by default. The timers, the clients' patience and the promises scale with it |
| `blocks_per_slot` | The most blocks that the genesis allows in a slot, from 1 to 40. The default is that of [a new chain](../docs/operate/install.md) with such slots: 20 in a slot of 4 s |
| `slot_bytes` | The most bytes that it allows in a slot. The default is likewise: 8,000,000 for 20 blocks, and 2,000,000 for up to 5 |
| `rules` | 3 for a genesis of version 3, which allows only 2,000,000 bytes and up to 4 blocks. The default is 4 |
| `tactics` | [What `snare` does](../crates/lab/src/scenario/tactics.rs). By default the seed draws that |
| `drain_s` | How long the run may go on after the load and the last fault, 8 slots by default. Transfers are valid until then |
| `second_node` | When clients call another node if theirs is slow: `soon` (the default), `late` (after 6 s of "pending") or `never`. It shows how much of a wait the clients save |
| `phases` | `[{"name", "at_s", "per_second"}]`. Each gets figures of its own in the report, and may set the generator's rate |
| `wallets` | How many wallets are funded: by default those of `load`, or else 400,000 |
| `keep_bodies` | How many of the latest blocks' bodies nodes keep, beside their own eras. Eras are then no longer than this, nor than 16 blocks |
| `archives` | These validators keep every body. Simulator only |
| `epoch_slots` | The chain has rules 5, and closes an [epoch](../docs/protocol/epochs.md#epochs) after so many slots. That implies `challenges`, and does not go with a `private_branch`. The report's `epochs` lists them |
| `from_checkpoint` | These validators are given another's last final block to trust at each start, which counts after a `wipe`. Simulator only |
| `limits` | Smaller sizes and windows for catching up, such as `{"segment_headers": 4}`. `crates/replica/src/limits.rs` lists them. Simulator only |
| `churn` | `{"kills", "at_once", "every_s", "down_s", "seed"}`. Adds `kills` kills, each with its restart, at random moments |
| `expect` | What must come about, or the run fails: `forked_blocks`, `contested_slots` (rounds, by their old name) and `signers_killed` (least counts), `fork_by` (an offence), `snapshot_taken` and `voting_at_end` (validators), `valid_within_ms` (see [below](206-details-that-left-the-manual.md#the-unscripted-adversary); simulator only) |
| `exchanges` | `[{"kind", "nodes", "eclipsed_until_s", "restarts_s"}]`: a `follower` or a `feed` client that calls the API of these validators, and at first reaches only the Byzantine ones. Simulator only |
| `hosts` | What the simulator's costs stand for: `modest`, the default, which is a machine for each validator that executes on one core without AVX-512; or `shared`, which is five validators on four virtual cores, as in the drills among 1,200 |
| `slowdown` | The factor by which the simulator's processors are slowed |
| `transfer_ns` | In the simulator, what a forwarded transfer costs the core thread that takes it in. A real node takes about 8,500, with its admission to the pool. The replica's invariants are then checked only as blocks are reported |
| `stands_for` | In the simulator, an attacker's messages and forgeries cost a core thread what they would from this many attackers |
| `unseen_skew` | In the simulator, no node can tell a `clock_skew` from the passing of time, so validators believe it at once. Two in three of `explore`'s creeping clocks are such |
| `challenges` | In the simulator, validators draw [challenges](../docs/protocol/starting.md#challenges) as real ones do, so that their blocks are stamped. By default they do not, and its followers never do |
| `thin_links` | `{"validators", "mbit_s", "queue_kb", "fetch_mbit_s"}`. In the simulator, all that reaches one of these validators passes a link of its own, with such a queue. `fetch_mbit_s` is their setting of that name, and may be left out |
| `shared_links` | `{"validators", "mbit_s", "queue_kb"}`. In the simulator, each host runs `validators` of them, and all that leaves it passes one link, which drops what its queue has no room for. The report's notes count the drops |
| `traces` | Who writes a trace: by default every honest validator, or about 8 of them if there are over 32 |

| `do` | Fields | Meaning |
|---|---|---|
| `kill`, `pause`, `resume` | `validators` | SIGKILL, SIGSTOP, SIGCONT |
| `restart` | `validators` | Starts them again, after killing any that run |
| `power_loss` | `validators` | Killed, and unsynced writes are lost. A drill can only kill, and its report says so |
| `wipe` | `validators` | The store and the signing record are gone. One that was running is started again at once |
| `snapshot_disk`, `restore_disk` | `validators`; for the second, `form` | Copies the store and the signing record at one instant; puts the copy back, as `wipe` does. The `form` is `image`, the default: exactly, after a reboot; `files`: into new files, after a reboot; or `no_reboot`: into new files, with the signer's mirror still there. `power_loss` and `wipe` drop the mirror too |
| `partition`, `heal` | `sides` | Replaces the last partition. Validators on no side, and all clients, reach everyone |
| `delay` | `one_way_ms`, `jitter_ms`, `loss_percent`, optional `validators` | Added once to each link that touches them: the worse end decides. Jitter is drawn for each datagram, from 0 up |
| `change` | Any of `blocks_per_slot`, `slot_bytes`, `epoch_slots` and `rules` | Every honest operator [approves it](../docs/operate/upgrades.md), and so do twins. After `deadline_slots`, 2 by default, a quorum is enough. A later `change` adds to it. The report's `epochs` shows when it was made |
| `clock_skew` | `validators`, `ms` | Their clocks are off by this much |
| `slow_disk` | `validators`, `ms` | Each write to their stores takes up to this much longer. Simulator only |
| `slow_jobs` | `validators`, `ms` | Their background jobs take up to this much longer, and so finish in any order. Simulator only |
| `mute` | `validators`, `kinds` | What they send of these [kinds of message](../crates/lab/src/messages.rs) is lost, until their next `mute`. Simulator only |

A `delay` with `"exact": true` replaces the network's delay and the other end's, and of two exact ends the faster decides.
In the simulator, a `kill` or `power_loss` with `"while_signing": true` strikes up to a slot early, at one of the signer's
writes or syncs. A `power_loss` with `"while_syncing": true` strikes up to three slots early, as soon as a validator that it spares
learns that a block is justified, and no write that is under way gets through.

### Adversaries

An adversary is an honest replica inside a wrapper that may change all that it says, in drills and simulations alike. All
Byzantine validators of a scenario hold each other's keys and know the delays of their links, so they can complete
certificates and time a message's arrival. In the simulator they see every honest validator's timers. In a drill they go by
their own replica's, less 100 ms. With `from_s`, a group is honest until then. Each tactic is a short file in
[`adversary/`](../crates/lab/src/adversary), and each behaviour has [a scenario](../scenarios/README.md#adversaries).

| `behaviour` | Does |
|---|---|
| `silent` | Sends nothing |
| `equivocate` | Sends conflicting proposals and votes |
| `withhold` | Sends to some and not to others, as late as it can, and hides certificates |
| `lie` | The five from `misfit_shards` to `false_receipts` together |
| `twins` | Honest code, run once on each side of any partition with the same key. A second twin starts when the partition does, from a copy of the first one's disk |
| `private_branch` | A quorum that follows the rules in public. From `from_s` on it finalizes another branch by itself, which its API shows to `exchanges`. With the scenario's `"strays": {"at_s", "sides"}` it shows two sides of validators a final branch each, which by seed are dated far ahead and followed by a stray block. Simulator only |
| `sabotage` | The worst [tactics](../crates/lab/src/scenario/tactics.rs) known: one mix for the wait on `world`, and one for recovery on slow links |
| `snare` | Steers honest timers up or down, and hides certificates until the worst moment, by tactics that the scenario or the seed chooses |
| `mutate` | [Unscripted](206-details-that-left-the-manual.md#the-unscripted-adversary): by seed, replays, delays, withholds, redirects, pads, alters and makes up any message, and signs it anew |
| `split_proposals` | Two blocks in a round, each for part of the validators |
| `double_vote` | Votes for every block, and sends some collectors a conflicting vote |
| `surround_vote` | Surrounds each of its own finalize votes, and does nothing else wrong |
| `bare` | Helps to justify every block, and to finalize none until the load ends |
| `hide_certificates` | Completes a certificate that honest validators lack, and shows it to a few or to the next leader |
| `stall` | Calls, and at the last moment proposes a header whose body never comes |
| `hush` | Seems absent and present in turn, so that honest skip votes keep changing, and calls just in time to void them |
| `stampede` | Makes every skip certificate, and shows it only to a few who are a whole run behind, so that they vote to skip the next run |
| `usurp` | Votes and leads honestly, but games the hubs, the deputies and the relays, by the last three [tactics](../crates/lab/src/scenario/tactics.rs) |
| `censor` | Accepts transfers, and neither forwards nor proposes them |
| `misfit_shards` | Proposes shards that do not fit together, bodies that are not transfers, and wrong states or roots of transfers |
| `spoil_shares` | Sends shares that spoil a collector's sum |
| `counterfeit` | Forges certificates, proposals, shards, transfers and evidence |
| `false_history` | Serves false snapshots, bodies and headers, and lies to validators that are starting |
| `false_receipts` | Refuses good transfers, and gives receipts from blocks that it made up |
| `lure` | Offers each validator whose clock is ahead a block for the beat that its clock shows, in rounds yet to come |
| `far_future` | Sends well-signed messages about rounds that are far off |
| `flood` | Sends each collector some 2,000 messages a second that are costly but not provably hostile |
| `blast` | In a drill, sends raw datagrams as fast as it can. In the simulator it is silent |
| `starve` | Votes only for its own side's blocks, keeps those from a few honest validators, and feeds those junk |
| `capture` | Keeps its full blocks from the coming honest leaders, has them justified at the last moment and finalized, and votes at once to skip those leaders |
| `squat` | Fills each coming leader's pool with one wallet's dear transfers, and empties it just before the proposal. It takes the last 32 funded wallets |
| `claim` | Sends the coming leaders the same dear rivals of one nonce again and again, from the last funded wallet |
| `echo` | Asks the leaders for a proposal and its shards thousands of times a second |
| `amplify` | Sends its votes to everyone, in the hope that everyone answers everyone |
| `hoard` | Sends one validator votes that are padded to the longest message |
| `backlog` | Sends everyone full blocks of junk for its coming rounds, and proposes nothing else |

`starve`, `capture` and the last four are the attacks of the first audits, each with a scenario in `scenarios/audits` and a test in
`crates/lab/tests/audits.rs`. [results/audits.md](runs/audits.md) has what they did before and after the fixes, under the old rules. `sabotage`, `snare`, `starve`,
`capture` and `mutate` make transfers of their own, from the last four funded wallets that no row of `transfers.csv` names. In such a
run the generator keeps off those four.

### Transfers

The generator draws senders and recipients by Zipf's law: of 400,000 wallets, the busiest sends 7%. Each seed gives other
wallets and other traffic. Each wallet keeps to one node, and one payment in 50 opens a new wallet. Every 10 s a quarter of a
second's rows are sent at once: in turn one wallet's payouts, and a sweep of new wallets. With `"traffic": "scattered"` in `load`,
payments are evenly spaced, among funded wallets, and each goes to a random node. Many older scenarios say that,
and so did the runs in [results](runs) before the rounds.

`crowds` adds regular traffic to a `load`: `[{"client", "first_wallet", "wallets", "per_second", "from_s", "to_s", "fee", "amount",
"first_nonce", "nonce_step", "nodes"}]`. The wallets, which must be funded and above those of the load, take turns to pay wallet 0. Each row goes
to its wallet's home node, or else to all of `nodes`. Two crowds of the same wallets and nonces are rivals.

`transfers.csv` has the header `at_ms,from,to,amount,nonce,node,kind`, and is sorted by time. Funded wallets start
with 1,000,000,000 units, higher numbers exist once paid, and the fee is 1. The lab adds the opening fee, 10, to every row
that pays one of those higher numbers, even once it exists, so that equal rows stay one transfer. `kind` is `ok` (well signed, though perhaps
an overdraft, a repeat or a double spend), `badsig` or `garbage`. Rows that are equal in `from`, `to`, `amount`,
`nonce` and fee are one transfer, known by the number of its first well-signed row. Rows are numbered from 0.

Two more columns may follow. `fee` replaces the fee of 1. `client`, from 0 to 255, gives the row its own figures in the report
and, in a drill on loopback, its own address. On several hosts, a host's clients share its address.

### What is checked

One checker serves drills and simulations. It sees what clients sent and got back, the signatures in the messages that
left each node, what each node reported final, the evidence that it gave out, and the blocks in honest nodes' stores.

| Violation | When |
|---|---|
| `finality` | Honest nodes report conflicting blocks, and fewer than a third signed conflicting votes. Or one reports a block before a quorum's finalize votes exist, or switches sides |
| `evidence` | Five slots after the branches of a fork meet, or after an honest node or an exchange within reach has proof, an honest node has no evidence against a third. Or its evidence does not verify, or is lost. Or an exchange has seen both sides, and has no proof five slots later, with three more for each of its nodes |
| `acknowledgment` | A receipt names a block that is not final. Or an honest node gives a false receipt, accepts a forgery, or wrongly says that a transfer can never be paid or lacks the funds |
| `honest_signing` | Two votes or proposals that left one honest validator conflict, across any restarts. Or it signs in a round before a quorum's votes could have ended the one before (S8), or votes to skip more than eight ahead. Or after a start it votes before it has resumed, or resumes from marks that do not cover what it had signed (L12) |
| `recovery` | With an honest quorum connected, finality does not resume everywhere within five slots, or stops for longer. Or a validator has not caught up after 15 |
| `halting` | An honest node reports a final block, or gives a receipt, after it has given out proof of a fork. A receipt has a slot's grace, since it is timed at the client |
| `validity` | A final block, executed again from the stored bytes, breaks a rule or does not give what its header says. The rules include a beat after its parent's, its room, and the bytes of a slot. Or it is final over half a second before its beat, by every quorum's clocks. Or an honest node's copy of a body is missing, or is not the one that the header commits to |
| `storage` | At the end of the run an honest node's store does not open, load its state and start a replica. Or it gave up a signing record that was never put back |
| `blocks_kept` | At the end of the run a final block is in no honest store, unless a quorum, or most keepers of an old one, were Byzantine, had their disks replaced or left no record. Or an honest node that had it has dropped it, though it is young or in an era that the node keeps. Or, in the simulator, an era is pruned when most of its keepers' disks lack it. Or a node reports a height twice from one disk. Or, on one host, a block was in no honest store even before it could be pruned |
| `inclusion` | An honest node accepted a transfer that was next in turn and affordable, it was part of a connected honest quorum, and the transfer was not final within 15 slots, or 60 on links slower than `world`'s |
| `conservation` | The acknowledged transfers and the rest of the stored bodies, played through the checker's own books, do not give the state root and the burned fees of the final headers |
| `applied_once` | A nonce is paid twice, a transfer has two places, or blocks whose bodies are not in the record hold more transfers than are awaited |
| `not_lost` | A transfer that a node accepted was next in turn and affordable, the node stayed up, and five blocks with room left it out. A full block had none, nor had a full small one after a skip (L3). Or such a transfer is still refused, or has had no answer at all, ten slots with such blocks after the last fault. With shrunk limits, a true `history_unavailable` excuses one that is final |
| `no_false_accusation` | Evidence names an honest validator |
| `no_crash` | An honest node ends, and no fault ended it |
| `resources` | In the simulator, a peer makes an honest node send or do more than [its bound](206-details-that-left-the-manual.md#what-the-simulator-checks), or signals go from all to all |

"Connected" means on one side, with at most 5% loss, and with delay, jitter and twice the clock skew under half a slot
together. With more, recovery is measured and not judged. A wiped validator is no part of a quorum until it has voted again.
Nor is one whose clock is a slot off or more.

A block is *full* if it took three quarters of its room, or of 1 MB if that is less and a slot holds several blocks. The start's bound is not
required of an old image of a record, nor of peers' answers, when the liars and the old disks are a third together.

**Exchanges** are held to `finality`, `halting` and `no_crash` as nodes are, and to `recovery` if one of their nodes has every body.
A feed is owed proof of a fork only through a node that has every body, or the evidence. One that a colluder serves on time to the end
has not seen the other side.

**Validity.** Each honest node's copy of a block is read from its store as it becomes final, before it can be pruned. The checker
executes every branch with [a plain ledger of its own](../crates/lab/src/check/ledger.rs), an attacker's transfers included: its own
decoding, nonces, balances, fees and Merkle trees. It shares with the nodes only a transfer's id, the arithmetic of signatures, the list of weak keys and the
erasure code under a body's root. On many hosts, each host does this for its own validators, and its record keeps the flaws and
the transfers that are not the workload's. There, balances and inclusion are checked only up to the first block that holds a
workload's transfer with no receipt, and the report says if that happens.

**Inclusion.** The clock starts when the node has accepted the transfer, the final chain can pay it, and the node is in a connected
honest quorum, with at most 10% loss. It starts afresh if the node leaves that quorum. It stops if the node is restarted, or
the transfer expires or loses its nonce. A receipt that comes later is no excuse. The only excuse is an honest leader's full
block in which every transfer pays at least as much, and it excuses the time since the honest block before it.

[`tests/planted`](../crates/lab/tests/planted) shows each check failing on a doctored record, and
`cargo xtask planted lab:` does so with bugs written into the real code.

### What a run writes

| File | Holds |
|---|---|
| `report.json` | The violations, the figures below for the whole load and for each phase, and notes on what could not be done or checked |
| `outcomes.csv` | `row,due_ms,answered_ms,outcome,slot` for each transfer. The slot is that of its block's beat |
| `blocks.csv` | Each final block's leader and size, and how long after its cut a quorum had reached each stage |
| `gauges.csv` | What a drill [measured inside its processes](../docs/develop/testing.md#what-a-run-writes) |
| `timeline.svg` | Waits, finality and memory against time, with the faults |
| `genesis.json`, `evidence/VALIDATOR.json` | For `tessel verify` |
| `traces/VALIDATOR.jsonl` | For `cargo xtask replay` |
| `records/`, `logs/` | A drill's record, from which `merge` makes all of the above again, and the nodes' logs |

| Figure | Meaning |
|---|---|
| `transfers` | How many were `submitted`, and of those `finalized`, `refused`, `expired` and `unanswered` |
| `clients` | If there are several, each one's `transfers` and `wait_ms` |
| `extra_submissions` | `sent` counts submissions beyond each transfer's first. `withheld` counts the transfers that a real client would have sent again, where the lab's held an undisturbed node to its word |
| `wait_ms`, `busiest_wallet_wait_ms` | From when a transfer was due until its receipt was verified. One that could have been paid and never was counts as infinite, written 4294967295. Forgeries, overdrafts and the losers of double spends do not count |
| `block_finality_ms` | From a block's beat until an honest node reports it final, over all such pairs, nodes that catch up later included. After a skip and on slow links a leader may date its block up to a slot back, to use that slot's room, and the figure includes that |
| `stages_ms` | The same for the proposal being seen and the block being valid, justified and final, at the nodes that saw it proposed within two slots |
| `breakdown` | The time from a block's cut, when its leader chose the transfers, to each later stage. Also the legs of a wait, for all transfers and for the slowest hundredth: to the cut, with the blocks missed meanwhile; to the report at the client's node; and to the verified receipt |
| `slots`, `missed_slots`, `missed_at_s` | Slots that started during the load, and those of them in which no final block has its beat. A block that is dated back can fill one in which nothing happened |
| `recoveries_ms` | Each time that a quorum is back, or needs validators that the last did not: how long until all its members have finalized a new block |
| `rejoin_ms` | From a restart to that validator's first vote |
| `vote_deliveries_per_slot` | Every consensus message received, by all validators together |
| `validator` | An honest validator's mean cores and Mbit/s (IP and UDP headers included, HTTP not), and its peak and mean memory. The peak includes the drain. The lab's hooks count too |

Each validator applies the scenario's delays, losses and partitions to the datagrams that it sends. So those still on
their way when it is killed or paused stop with it.

### The unscripted adversary

One seed in five has no liar, and only a bare quorum up. Those lose some kinds of message, and then their power or a recent disk, and
the absent return. Of the other seeds, the even ones have `mutate` as their only Byzantine behaviour, and with `--unscripted` all do.
From the chain's id
its colluders draw a few habits and keep them up. A habit has a cue (a message heard or said, or a moment of the round), a deed (withhold,
repeat, alter, pad, replay or make up a message of any kind) and an audience. The fields of what it makes up come from what it has lately
seen. It may also be deaf to what it withholds. Half of these scenarios have `slow_jobs`, and honest nodes must agree on which
blocks are valid at every step.

An attack that costs only time shows too. From 12 s after the last fault, while no honest validator has one, each that holds a block's
parent must find the block valid: within 400 ms on `lan` and 1 s on `world` if an honest leader proposed it on the block of the round just before,
and within four slots of learning that it is justified, if an honest validator has it.

`cargo xtask refind` measures it. It takes the fix of one finding of the first audits out of a scratch copy of the code, and explores
until a seed fails that passes with the fix in. Each finding takes a build, and a miss all of `--seeds`. It is not part of the tests.
[The journal](41-unscripted-adversary.md) has the first results, and [the latest](75-a-core-thread-that-takes-time.md#what-explore-finds-again), with the misses.

## Words

### Words that still have two uses

| Word | Uses |
|---|---|
| finalized | In a trace and the spec, S4 holds for the block. In the API, the metrics and the lab, the node has also reported it (S6) |
| report | S6, and the lab's `report.json` |
| chain | The blocks, which `replica/src/chain` holds. The type `Chain` is the genesis made ready for use, which others call a chain spec |
| piece | Of an erasure code, in `network`. In `replica/src/sync`, about a datagram of history that can be checked by itself: a justified header, a shard or a page |
| poll | To ask a peer for what is newer. The rules' `Input::Poll` has Rust's sense: do whatever is due |
| pace | S8's limit on signing ahead, and the rate at which the transport sends |

### Older words

Older journal entries, and the audits, use these.

| Then | Now |
|---|---|
| Slot, in a checkpoint or a vote | Round |
| Steward | Leader, or collector |
| Timeout, or a report under L7; `Reached` | Skip vote; skip certificate |
| Roll call, witness, strong and quick slots, preview, part, survey | Gone with the rules that used them |
| The witness, in the replica | `Certificates`, the index of certificates |
| A transfer's turn | Its nonce gap |
