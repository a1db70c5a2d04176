# Pulling small pieces from many peers

**The problem.** An attack on one real node of 1,200 found five ways for under a third to keep it behind. Three lay in long messages: answers of up
to 4.5 MB from one peer, with hand-written fragments, reassembly and resending, no flow control and no check of the path. One peer's fair share of a
lane is 10 kB/s, so with 399 crowding it 2 MB took 118 s. [Entry 54](54-three-small-mends.md) has the other two.

**The design.** The asker pulls. A request names at most 16 pieces, each of which is one datagram and can be checked alone.

| Piece | Asked for by | Checked against | If half the peers are silent |
|---|---|---|---|
| A header, with its certificates | Round, since a round has at most one justified block | Its own justify certificate | Three peers are asked for each |
| A shard of a body | Index | The root in the header | Any half will do. For a block that votes wait for, three times the need is asked for |
| A page of 16 accounts | Index | The state's root in the header | It is asked for again |

Nothing times an answer. What is still missing after 400 ms is asked for again, of other peers, least tried first and within one pace. So a silent peer
costs 400 ms and not a round trip, and no timer is left for colluders to stretch. On 1.9 s links the price is duplicates: 80 to 110 MB came for 38 MB.

That deleted the fragments' Reed-Solomon code, their invitations, reminders and resending, the history lane's virtual clock and two of its rations, the timing of
answers, and whole bodies in proposals. The transport lost 802 lines and gained 418. The rest, without tests, lost 1,361 and gained 1,345: **catching up is no shorter.**
A message of up to four datagrams is still cut, with one XOR for parity. The history lane remains, as a plain lane.

## Against quinn

2 MB, in seconds, through relays on loopback that delay and drop. `world` is seen from Sydney, its furthest corner. Ours is a real node, and the median of five.
quinn 0.11 is a throwaway that is not kept, and the median of three. "Tuned" is BBR with a first window of 100 kB. Warm connections were idle.

| | `world` | `world`, 30% lost each way | 1.9 s each way |
|---|---|---|---|
| **Datagrams, with half of those asked silent** | 0.47 | **1.5** | **4.1** |
| quinn, 8 warm peers | 1.5 | 45 | 21 |
| The same, tuned | 1.3 | 8.9 | 15 |
| 32 warm peers, tuned | **0.40** | 9.1 | 5.4 |
| 128 cold peers | 0.86 | 7.1 | 11.5 |
| The same, tuned | 0.58 | 6.8 | 8.2 |

The comparison favours quinn: none of its peers was silent, it asked a quarter more than it needed and took the first to finish, and it checked nothing.
Its warm peers would also have to be among a block's honest holders. **Not measured:** quinn inside a node, headers or a snapshot over it, 0-RTT, and
either design on a link slower than the sender. That last is where quinn would win, since ours has no congestion control.

## The siege

`cargo xtask siege` runs one real validator of 1,200, on four cores of a busy machine that it shares with its played peers. 399 sign every certificate and
answer nothing, 401 answer, and the rest are behind too. What the node sends is taken off its wire, so its calls to the socket are not counted.
"Before" is from the first attack, on 4ad34a8 with a block a slot, where 800 answered.

| Attack | Before | Now | Target |
|---|---|---|---|
| A junk vote from each; 300 blocks | 166 s, with a step of 158 s | 0.53 s, and 0.56 s with no attack. The longest step 3 ms | As with no attack; 50 ms |
| Long messages, 93 Mbit/s of them; 300 blocks | Never | 0.48 s, and 0.47 s with no attack | Twice no attack |
| Urgent messages, 70 Mbit/s: a shard's wait | 15.5 s | 5 ms | 0.5 s |
| A forged certificate from each: a shard's wait | Not measured | **0.69, 0.60 and 0.46 s** in three runs | 0.5 s |
| Silent names; 30 blocks from a start | An hour, calculated | 0.43 s, and 0.46 s with none | No delay |
| A name that leads to a bystander | 96 MB for 61 kB | 29 kB for 71 kB: one answer, and then probes | Nothing long |
| Crowding every peer's history; 2 MB on `world` | 118 s | 1.2 s | 4 s |
| 1,200 blocks behind on 1.9 s links, until level | Not measured | 11.2 s, but **15.1 s** with half the signers silent | 12.4 s, which leaves four hops of five slots |

The crowded row is put together from two runs: the node is timed as a crowded server, and then fetches from peers that take as long.
That 399 restart together takes many hosts, and was not run.

## Far behind

| 1,200 blocks, 400,000 accounts, one run each | `world` | 30% lost | 1.9 s, no signer silent | 1.9 s |
|---|---|---|---|---|
| The saved snapshot, and 176 s of the peak load after it | 13.4 | 36 | 29 | 34 |
| The state at the last final block | 5.4 | 18 | 13.7 | 17.7 |
| And 200 Mbit/s for 100, three polls for one, and more peers for what keeps failing | 3.2 | 6.9 | 11.0 | 15.3 |

**A wrong guess: that three round trips would be all.** Executing what follows a snapshot took longer than all of them. But a chain that waits for a node
stands still, so its peers all have the same state in memory, and now serve it. A node asks for that until the chain moves.
The first runs showed no gain, because the made-up chain began with empty blocks, which the node executed instead.

## In the simulator

**Short absences got worse at first.** A poll used to bring 512 headers, and now brings 14. With a third of 40 validators 20 to 35 rounds behind, another third
crashed and links of 1.9 s, 45 of 200 recoveries took over five slots, against 2. Now a validator that has heard nothing also asks for the rounds that its clock says may
have passed, and small bodies come with them: 13 of 200, and 5 once it allowed for skipped rounds. Those seeds were tuned on. In the two that were read, fetching was over within 5 s.

**`far-behind` is still late on half its seeds.** Its processors are ten times slower, and S6 has every justify certificate checked, which takes 13 s of one worker there.

| Seconds until every validator has a new final block | Seed 1 | Others |
|---|---|---|
| At first | 41.8 | |
| With the state at the last final block, and the faster pace | 33.8 | |
| The same at full speed | 12.0 | 11.9 |
| Each certificate checked once, and on the urgent worker too | 18.4 | 32.4 |
| A saved snapshot as soon as the chain moves, and no late copies of finalize certificates | 19.0 | 21.6, 21.9, 19.5. Not tuned on: **22.8, 21.5,** 19.3, 19.8 |

**Considered, not built.** Serving only a body's plain shards would spare the peer the coding, but then every one is needed, and with half the peers silent the last
take several round trips. Pages have that weakness, since the state's root commits to no code. Nor were these: starting from a trusted checkpoint; a simulator that runs the node's inbox
and charges the core thread, so `explore` still cannot find the first three attacks; and removing the keys of abandoned blocks.
