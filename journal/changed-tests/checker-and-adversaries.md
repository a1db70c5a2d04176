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
