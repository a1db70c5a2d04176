# B58. Needed validators that are 20 minutes behind are late on slow links and crowded hosts

**How it shows.** The quorum needs validators that are 20 minutes behind, and links take 1.9 s. These are three seeds each, at 1f00fe2.

| In `scenarios/outages` | Finality resumed after | Cause |
|---|---|---|
| `far-behind-needed` | 19.6 to 23.4 s | Headers take one round trip, the pages of 400,000 accounts two and a half, and the block's votes 7.6 s. Every page is needed, so the last few cost a whole round trip |
| `far-behind-crowded` | 29.6 to 34.7 s | They check 1,300 certificates first. That is 1.3 s of a whole core, and they have a thirtieth of one |

**Tried.** A lower `fetch_mbit_s` did not help. Not tried: coding the state as bodies are, so that no page is the last; having the first poll bring pages; and letting a validator vote on a snapshot whose block has both certificates,
before it has checked the headers. The last would change S3.

**Test.** `known_b58_a_needed_validator_that_is_twenty_minutes_behind_is_late_on_a_crowded_host`, in `lab/tests/lateness.rs`, is the second scenario with four validators. It took 37 s.
The first takes over a minute and is late only on some seeds, so it is run by hand.
