# The checker and the adversaries since 1aeeb25c

A second reading, of the differences alone. While the validators do not change, the checker is as strict as it was.

| Change | Verdict |
|---|---|
| `expectations`: `voting_at_end` | **Weaker** where seats change. A validator that never rejoins, and loses its seat for that, passes unless `members_at_end` is given too |
| `signatures`, `finality`, `fates`, `starts`, `exchanges`, `keeping`, `pace` | **Weaker** where seats change. An excuse that holds in any one set, such as a faulty third, holds for the whole run |
| `keepers` | **Weaker** where seats change. A node that is not an era's keeper in every epoch may lose its old bodies unseen |
| `validity` | Under rules 6 it takes the registry's hash and the changes of seat from the nodes, and it reads operations with their type. Unsigned transfers are held to the operations that call for them |
| `quorums`, `liveness`, `inclusion`, `unpaid`, `evidence`, `handovers` | As strict, by each epoch's own set |
| `mutate` | Broader, but **weaker for each seed** in four old deeds. Bodies that are short of shards, false pages, false acknowledgements and requests for proposals each come half as often |
| `snare` and `sabotage` | Each new tactic has a switch, and with those off the code does what it did |
| `lie`, `usurp`, `false_history` | They keep what they did, and cover parts and balances. A colluder with no seat does nothing, so none attacks with a retired key |
| `known_b251` | Stricter. The new tests require the exact heights that are held, and that a keeper denies the rest |
| `a_validator_that_has_pruned_a_block_gets_it_for_a_client_and_for_a_follower` | The same assertions and patience. It no longer covers pruning at twenty beats in a second |
| `Timed: broken, no L9` | It now has its control, so the absence of L9 is what makes it late |

## Made strict

These changes answer the first three rows. `tests/planted/sets.rs` has a doctored record for each, but for those of `fates`, `exchanges` and `handovers`.

| Check | Now |
|---|---|
| `voting_at_end` | Only an owner's wish to leave excuses a validator. After a rotation, either of its nodes may have voted |
| `finality` | A fork needs a third of the last set that the branches share. A report needs a quorum of its block's own epoch, and so do an exchange's credit and the entry into the next epoch |
| `starts`, and the rounds in `pace` | Only the signer's own epoch counts, but for rounds up to its origin |
| `fates`, `exchanges`, and the beats in `pace` | A set excuses nothing before its first epoch. It still does afterwards, since keys that have left can go on signing |
| `keeping` | Only a quorum of the lost block's own epoch excuses the loss |
| `keepers` | A node owes a body if it has been its keeper ever since the body left its window. It is looked up by its seat, where its number as a node was used |

## The second reading of `check/seats.rs`

| Finding | Now |
|---|---|
| Any earlier wish of an owner, such as its claim, excused the removal of its later key | Only wishes from that key's own on do |
| A newcomer was in no quorum before it sat, so for 24 slots it could be removed for no reason | It is judged from a slot after it sat |
| Closing times went by the epoch's number, so after a fork one branch was judged by the other's time. Seed 9302699 raised a false alarm | They go by the origin |
| Only the last handover is checked for an offender that keeps its seat | Left |
| Nothing checks that an absent member goes, that the queue is served in order, or that those who answered stay a quorum | Left. Only `members_at_end` covers some of it |

`known_b392` now expects the words "nothing was finalized". Its seed still stalls for 20.8 s, which the checker now reports as a gap.

**A second reader of both tables,** who wrote none of it, went by the diffs and did not run the doctored records. Each new check excuses only what the old one did, with two exceptions, and both are right.
`voting_at_end` takes a vote from either node of one owner, and a handover after a fork is timed by its own branch.
`known_b392` keeps its seed, and expects the stall in other words.
