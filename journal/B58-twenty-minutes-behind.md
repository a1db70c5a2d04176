# B58. Needed validators that are 20 minutes behind are late on slow links and crowded hosts

**How it shows.** The quorum needs validators that are 20 minutes behind, and links take 1.9 s. These are three seeds each, at 1f00fe2.

| In `scenarios/outages` | Finality resumed after | Cause |
|---|---|---|
| `far-behind-needed` | 19.6 to 23.4 s | Headers take one round trip, the pages of 400,000 accounts two and a half, and the block's votes 7.6 s. Every page is needed, so the last few cost a whole round trip |
| `far-behind-crowded` | 29.6 to 34.7 s | They check 1,300 certificates first. That is 1.3 s of a whole core, and they have a thirtieth of one |

**Mended in part.** In the first, the nodes fetched 35 MB of pages to spare themselves under 1 MB of bodies. Now a validator whose state is over 12 MB asks for small bodies with their headers, however far behind,
and goes on by blocks if [that is less work](B52-seven-minutes-behind.md). It costs up to 16 kB more in each answer of 16 headers. That helps only a quiet chain, so `far-behind-busy` is the same scenario with 100 transfers a second.

| In `scenarios/outages` | Finality resumes after | What is left |
|---|---|---|
| `far-behind-needed` | 16.4 and 16.7 s, on two seeds | |
| `far-behind-lossy` | 16.8 to 18.3 s, on three | |
| `far-behind-busy` | **24.0 s,** on one | Ten nodes ask eleven for 350 MB, which those send in 2.5 s. In a shorter run, 98% of the pages had come 11.5 s after the links healed, and the last at 16.2 s. The votes take 8 s more |
| `far-behind-thin` | **22.6 s,** on one | The last headers came after 11 s and the last pages after 13 s. Most likely the first answers overflow a link whose speed the node was not told |
| `far-behind-crowded` | **About 30 s,** as before | 1,300 certificates take both workers 20 s, and S6 needs them all |

**With the keep vote.** Those figures are from before it. These are one run each on seed 1, with it. `far-behind-lossy` is late again.

| `far-behind-needed` | `far-behind-lossy` | `far-behind-busy` | `far-behind-thin` |
|---|---|---|---|
| 16.4 s | **22.2 s** | **22.1 s** | **23.0 s** |

**Traced again.** Each cause below was seen in the simulator, in what the slowest validator asked for and checked.

| Cause | Mend |
|---|---|
| The hop that L10 had measured was that of the quick links before the partition. So each try went out in a burst, every 400 ms | A node also goes by how long its helpers took, up to a slot |
| Ten nodes asked for pages at 200 Mbit/s, of eleven that send 100. Peers dropped some of each try, and the last cost a round trip more | On slow links the pace is 100 Mbit/s at most |
| One request in a hundred went to a signer that was down, since every helper had enough to do | With eight helpers or more, a busy one that signed goes first |
| A thin link dropped the end of each answer, and so the same headers in each try. Polls that news had hurried asked for them all again | Each try begins elsewhere in its rounds, and far ones go twice a second at most |
| A state that was whole, and waited for headers, gave way to the next block's, whose pages crowded those out | It is kept, within 16 blocks of the last |
| One peer's blocks were checked by one worker at a time, and with their finalize certificates | Both workers take them. A validator that may be needed checks old finalize certificates last |

| In `scenarios/outages` | Before | After |
|---|---|---|
| `far-behind-busy`, seed 1 | 22.1 s, with the state at 15.4 to 16.3 s | 16.9 s, with the state at 11 s |
| `far-behind-thin` | 23.0 s on seed 1 | 17.4 and 19.2 s on seeds 1 and 3, with most of these mends. **21.8 s** on seed 2, where one of the 40 was over 17.1 s |
| `far-behind-lossy`, seed 1 | 22.2 s | **22.5 s.** They have every block after 9 s, and the votes take the rest |
| `far-behind-busy-lossy`, seed 1 | Not run | **28.1 s,** with the state at 16 to 17 s. Each try loses a tenth of the pages, and every other one goes to peers that are down too |
| Five minutes behind on processors 80 times slower | 25.7 s on seed 1 | 16.0 to 19.2 s on eight |

The cost is that one node alone on slow links takes 1.4 s longer over 400,000 accounts, and that colluders among its helpers can stretch its tries to a third of a slot each.

**`far-behind-crowded` stays late,** at 29.4 s. Its certificates are already checked in batches, with random weights. Where they have the same signers, one pairing can serve a whole batch: that took 0.63 ms a certificate for 0.87,
since each message must still be hashed to the curve. It would leave 16 s of checks between a round trip and the votes, so it was not taken. S6 needs only the justify certificates and the last finalize one,
and voting before they are checked would not help: the promise is kept only once the validator reports a block, and for that S6 needs them all.

**Tried.** A lower `fetch_mbit_s` did not help by itself. Nor did asking four peers at once for the last pages: by the time that a node knows which those are, another round trip is due.
Not tried: coding the state as bodies are, so that no page is the last; and having the first poll bring pages.

**Tests.** `a_validator_that_missed_twenty_quiet_minutes_gets_the_bodies_with_their_headers`, in `lab/tests/catching_up.rs`, shows the first mend, and
`a_needed_validator_that_missed_five_minutes_checks_few_certificates_on_both_workers` the last. The other five are in `replica/src/sync/tests.rs`.
`known_b58_a_needed_validator_that_is_twenty_minutes_behind_is_late_on_a_crowded_host`, in `lab/tests/lateness.rs`, is `far-behind-crowded` with four validators. The others take minutes, and are run by hand.

**Attacked.** The postponed certificates and the pace were read, and no fault was found. A forged certificate that is postponed is still checked before it counts, and one that a restart loses is asked for again if it leaves a gap.
Colluders who answer slowly move the median only where they are half of the helpers. No such colluders were run. Three mends had no test, and now each has one that fails without it.

With the entry vote these are the figures. `a_needed_validator_that_missed_five_minutes_...` took 18.9 s then, and 17.6 s after later changes.

| In `scenarios/outages` | Finality resumes after | If a hurried vote's first two repeats went to everyone |
|---|---|---|
| `far-behind-lossy`, seeds 1 to 3 | **23.0 s, 27.4 s** and 12.8 s | 18.5, 19.4 and 10.9 s |
| `far-behind-thin`, seed 2 | 18.8 s | Not run |
| `far-behind-busy-lossy`, seed 1 | **32.0 s** | Not run |

What makes `far-behind-lossy` late is in L13. All 21 that are up are needed, so with 5% lost two in three lack some vote of each kind. A hurried vote goes to each of them once, and so they wait a hop more for a collector's certificate.
The last column was an experiment, and is not in the code: it triples the deliveries of a hurry, and was tried neither among 1,200 nor in the spec. With one such repeat, seed 1 took 18.7 s.

**Found by** the audit of overload, at 1f00fe2.

**The wide repeats are now in the code,** for sets of up to 64 ([entry 385](385-hops-that-were-wasted.md)).
