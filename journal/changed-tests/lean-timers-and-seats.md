# Tests that changed with lean timers and seats

A second reader went through the changes to tests, scenarios and checkers since 1aeeb25c. These are the ones that no other list has. The verdicts are by reading.

| Test | Change | Verdict |
|---|---|---|
| `l09_declined`, `l08_time_for_bodies`, `l08_skipping` | Their output was updated for the new deadline, and their clocks were not | **Weaker, and put right.** Two cases ended before any skip, and so asserted nothing. The late block came before the skip vote. Each shows its rule again |
| The other transcripts of L3 and L7 to L10 | Other times | As strict. The rule changed, and the old deadline keeps cases on slower links |
| `speed.rs`: a leader that times nobody's blocks | Each block is now justified | As strict. A lost one now shrinks the next on any link |
| `known_b251` in the store | An ordinary test, and one on whole replicas | Stricter |
| The lab's `epochs.rs` | Its stories name rules 5 | They run what they ran. Rules 6, which new chains get, have only the stories of `reseating.rs` |
| `upgrades.rs` of the command line | Its chain has `--epoch-slots 0` | It runs what it ran, which is no longer the default |
| `homes.rs` | A config with both sections was refused. Now one with neither is | The rule changed |
| `crowding.rs` | A crowded node renews 48, for 64 | As exact. The rule changed |
| `a_validator_that_has_pruned_a_block_gets_it_for_a_client_and_for_a_follower` | It runs on the chain of the file's other tests, in place of one with twenty beats in a second | The assertions are the same. It was changed for its running time |
| The lab's checker | Each epoch is judged by its own validators | The same while they do not change. If they do, pruning is judged by this epoch's keepers or the last one's, and a body counts as lost only by a node that was its keeper in every epoch |
| The lab's meter of announcements | What follows a handover within one step is judged by the new epoch's collectors | As strict. The old test was wrong: it held a node to collectors that it no longer had |
| `l14_declining`, and the pool's test of the ration | The cases of remote leaders and the test are gone | Both rules were added and removed since 1aeeb25c |
| The black box's verifier | It follows changes of validators | As strict. It does not check the signatures of newcomers' single votes, and the stories of seats waive `ledger_adds_up`, so only the lab checks that deposits and burns add up |
| `shards.rs` of the network | The tests of loss and of a silent third deal as `Urgent` | As strict for whole bodies. They do not cover the leaner deal of early parts |

These changed with [entry 212](../212-the-worst-attack-on-lean-timers.md), whose author is that reader, so they still need one:

| Test | Change |
|---|---|
| Every run of `sabotage` on quick links | The adversary is stronger. On slow links it is the same. No seed or bound changed |
| Every run of `mutate` | It invents more kinds of message, so a seed draws other deeds. No seed or bound changed |
| `a_coming_leader_is_heeded_once_and_only_for_a_recent_round` | Its body is valid. The fixture could not make a header for the junk that it had |

## After the first full run of CI

| Check | Old | New | Why |
|---|---|---|---|
| `Timed: broken, no L9` | Must be late with one order of leaders | With that order or one of three rotations of it | Leaner deadlines moved the round in which the fault ends, and that order is now in time even without L9. Each of the three is late |
| Schemathesis, `POST /v1/seats/requests` | A new route | May answer 400 to a made-up order, as `POST /v1/evidence` may | A schema cannot say which keys and signatures are true |

Second reader, by reading:

- `no L9` is **weaker.** It now needs only one of four orders to be late. No check names those orders with L9 in place, so nothing shows that its absence is what makes them late. That control has since been added.
- The new route's exception is right. It also allows 409 and 429, and no error of the server.
- The replay now draws an epoch's first eight leaders among those who were members before. That follows the new rule, and it finds them from the traces' own lists of members. It is as strict.
