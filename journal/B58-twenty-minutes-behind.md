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

**Tried.** A lower `fetch_mbit_s` did not help. Nor did asking four peers at once for the last pages: by the time that a node knows which those are, another round trip is due.
Not tried: coding the state as bodies are, so that no page is the last; having the first poll bring pages; spreading the first requests for headers over time; and letting a validator vote on a snapshot whose block has both certificates,
before it has checked the headers. The last would change S3, and would not make its own receipts any sooner.

**Tests.** `a_validator_that_missed_twenty_quiet_minutes_gets_the_bodies_with_their_headers`, in `lab/tests/catching_up.rs`, shows what is mended.
`known_b58_a_needed_validator_that_is_twenty_minutes_behind_is_late_on_a_crowded_host`, in `lab/tests/lateness.rs`, is `far-behind-crowded` with four validators. The others take minutes, and are run by hand.
