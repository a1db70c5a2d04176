# 466. A failover in under a second

**Problem.** A standby voted 7 to 11 s after a fault ([463](463-building-the-remote-signer.md)). The aim is 2 s, and at most one missed round when the change is planned.

**Result.** With the rule of entry 464, all 768 failovers of a seat that the chain could spare took under 1.8 s, and half under about 0.6 s. **Two aims are missed:** 15 of 256 took 2 to 3.4 s when the chain needed the seat, and 11 of 128 planned changes missed more than one round.

## What each change gains

| Step | Before | Now | By |
|---|---|---|---|
| Noticing silence | 1 s | 0.5 s | A pulse every 25 ms. A closed connection frees the session at once |
| Noticing a cut from the peers | 20 s or more | 0.8 s | The active node sounds its panel ten times a second |
| Moving the address | 6 s, and up to 12 s more among 1,200 | Two round trips | The takeover |
| The first blocks' batches | About 1 s, in half of the tries under load | None | Taking the seat only once peers have moved |
| L12 | Nine rounds | None | Entry 464. Without it, eight faults took 1.5 to 2.5 s and missed 9 to 13 rounds |
| A restarted signer's handovers | On the core thread | Before the session | `Call::Follow` |

**The takeover** is a note with a number and the node's address, under the vote key. The signer takes the number from its clock, and the address from the node's admission. A peer that has its token back from that address moves at once if the number is the highest that it has seen.
Only liveness rests on the clock: after one contest the count begins anew. It is a new kind of note, so the wire's version stays, and earlier releases fall back on the contest.

| Passed over | Why |
|---|---|
| Moving with no token, which saves a round trip | Any validator could aim all traffic at a bystander |
| Proving the standby's address beforehand | Two nodes would send under one key at once, and each would make the other's datagrams look like replays |
| A counter on the signer's disk | One more sync and stored format, and it is lost with the disk |
| Checking every takeover as it comes | 400 colluders could ask for cores' worth of pairings. Four are checked in a tick, the least recently checked peer first |
| Feeding the standby all of the active node's datagrams | It would have the batches, and miss no round. But it doubles the traffic, and the replica would need a third role |

## Wrong guesses

- **Three of the first eight failovers beside a dead validator still took 6.2 to 6.7 s.** A peer took four notes a second, and the new soundings nearly used those up. By the times, the greeting behind the takeover was dropped twice. The ration is now ten, and the first retry comes after 0.6 s. It has not recurred in 1,000 tries.
- **With no load the rest looked done.** At 500 transfers a second, half took a second longer. The new node greeted the packers before they had moved, so their keys went to the old address, and it waited 0.8 s for batches that it could not read.
  It now follows on until a quorum says that it sends here, and a takeover's token also renews the credit for answers.
- **An unheard node was replaced only while the chain moved.** If the chain needs the seat, that is never. It is now replaced in any case, and the time that each node gets doubles while neither is heard.

## A signer that hangs

The core thread waits for a signature for 100 ms plus twice the usual time. It then goes on, and waits for no other until that one is answered. The rules repeat the vote, and the session lasts.
So a hang costs that thread one short wait, where it cost 2 s. It still waits for every ordinary signature, as it does for the sync of a local record. Entry 459's requests and replies would end both, and remain open.

## 1,024 failovers

Four chains ran side by side on three cores, in a test build. Each had four validators, slots of 4 s, rounds of 0.2 s, lanes, 19 handovers and 495 transfers a second with verified receipts, all on loopback.
A tap between each node and the signer noted every signature on a vote or a proposal, even if the reply was then dropped. **All 20,241 were verified, and none conflict.**
The time is from the fault until the signer signs a vote for a block that the seat had not voted for.

| Fault | Spared, 96 times: median | 90% | Most | Needed, 32 times: median | 90% | Most |
|---|---|---|---|---|---|---|
| The node is killed | 0.31 s | 0.90 s | 1.18 s | 0.87 s | 1.53 s | 2.49 s |
| It is frozen | 0.60 | 0.88 | 1.50 | 0.84 | 1.65 | 1.83 |
| Its calls to the signer are lost | 0.58 | 0.87 | 1.45 | 1.04 | 2.49 | 3.30 |
| The signer's replies are lost | 0.62 | 0.92 | 1.74 | 0.77 | 1.82 | 3.42 |
| Its datagrams are lost | 1.08 | 1.20 | 1.68 | 1.08 | 2.29 | 2.51 |
| Its peers' datagrams are lost | 0.83 | 1.11 | 1.70 | 1.51 | 1.77 | 2.65 |
| It is stopped by SIGTERM | 0.20 | 0.41 | 1.25 | 0.87 | 1.68 | 2.47 |
| The signer is killed and started | 0.34 | 0.69 | 1.19 | 0.82 | 1.72 | 2.71 |

Of the 128 stops, 71 missed no round, 46 one, and 11 from two to six. "Needed" has a second validator down, so the time includes that one's skipped turns. The slow cases were not traced, and compilers ran on the same cores at idle priority.

Not measured: delays between validators, a large set, or a heavy load. On `world`, the two round trips should add about 0.4 s.

`TESSEL_FAILOVERS=256 TESSEL_LOAD=500 cargo test -p tessel-cli --test user a_seat_goes_on -- --nocapture` repeats one chain. The slow suite's step `failovers` asks for 1,000 at 3,000 a second, and has not been run.
