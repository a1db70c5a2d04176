# Tests that changed with deputies and hubs

| Test | Was | Is | Why |
|---|---|---|---|
| The simulator's meter, `MOST_COUNTERS` | A vote for over 8 peers is a broadcast | Over 10 | A repeat goes to two hubs, four drawn collectors and four helpers |
| The meter's check on who announces a certificate | Only drawn collectors, and those who were sent a repeat | Also one that made a claim in the last 25 rounds | A hub goes by the claims that it heard itself, so the meter cannot tell which two are hubs. This is weaker among few validators, most of whom have a claim. The bound on deliveries is unchanged |
| `links::wide_votes` | A vote for over 8 honest validators is wide | A vote for over 10 validators of any kind | The same ten. It is stricter for colluders, who no longer get votes by asking |
| `explore`'s forks in which the sides take turns | Each had half of the time | In half of them the first has 1.5 s, and the second comes back from a power cut | With five times the rounds, both sides always certified some round, and no seed of 500 reached a fork by surround votes. The test that requires one is unchanged |
| Transcript `l13_askers` | 100 of 1,200 ask, and are heeded | 400 do, and 399 are not on quick links | The rule changed |

## Second reading

By a reader who wrote none of these changes, from the diff.

- `MOST_COUNTERS` and `wide_votes` are rightly derived: two, four and four. Nine or ten honest recipients are no longer wide, but the test has 25 validators, so a vote for everyone still is.
- The check on announcers **is weaker,** as it says: it excuses about half of 40 validators in any round, and four fifths of 16. A return to all-to-all would still be caught by the rest.
- The forks that take turns draw one more number, so an old seed with such a fork now gives another scenario from there on.
- `l13_askers` is as strict about the new rule. But the old one guarded something that no other test did: a few slow validators that are needed. That was [B324](../B324-a-few-needed-askers.md), and `links` now tests the outcome.

Later, `known_b54` got five new seeds, as its own message asks when the old ones are no longer late. The bug is not mended.

`scenarios/outages/bare` now names four blocks in a slot, which it had by default when it was written. **With twenty it is late, at 20.7 s.** Its limits allow 16 headers in a round trip, for "some 400 blocks", and the new pace
makes more. We put that down to [B275](../B275-thousands-of-blocks-behind.md), without a trace. It takes 8.5 s with four, and 5.2 s with twenty if its limits grow fivefold, as a real chain's do.

**A second reader of those two,** from the diffs, without running them. `known_b54` keeps its size, its limit and its assertion, and still shows the bug, though no longer after `chaos`.
`bare` is the test that it was. But it was pinned after it failed at the new default, and so nothing runs this story at twenty beats. A second scenario with twenty beats and fivefold limits would close that gap.

## A fifth collector

[A round's own leader now collects too](../284-runs-of-bad-leaders.md). So the simulator's meter counts a vote as a broadcast beyond 11 recipients, not 10.
The two checks of `Timed` with one collector leave the leader out, and so check what they did.

**A second reader,** from the diff, found both as strict. Eleven is exactly two hubs, five drawn collectors and four helpers.
But L16 does nothing among fewer than twelve validators, so `Timed` never reaches it, and only about one random scenario in 18 is large enough.
`mutate` now sends `Urge` with its invented skip votes, and a new test runs it among thirteen. Each seed keeps its plan and its throws, though the added messages can move its delays.

The full run then failed three more tests. The author of the rule read these changes, and found them as strict.

| Test | Was | Is | Why |
|---|---|---|---|
| `on_quick_links_no_vote_goes_to_everyone`, and `votes_go_to_everyone_on_slow_links_only_while_those_last_and_there_is_a_quorum` | A vote is wide beyond 10 recipients, of 24 | Beyond 11 | They had their own copy of the meter's count |
| `known_b59_slow_leaders_leave_accepted_transfers_unpaid` | Seed 2 | Seed 15 | Seed 2 no longer shows the bug. Of seeds 1 to 16, 4 and 15 do |
