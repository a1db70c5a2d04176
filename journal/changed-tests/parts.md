# Tests that changed when bodies came in parts

| Test | Old | New | Why |
|---|---|---|---|
| `relays_that_return_their_shards_and_pass_none_on_cost_no_honest_leader_its_turn` | At 3,000 a second some round is short of shards, and no turn is lost | No turn is lost at 3,000 or at 12,000, and some round of the second is short | At 3,000 the attack no longer leaves anyone short, since each part has 48 spare shards |
| `a_proposer_gets_one_block_relayed` | One body in a round | Up to seven, which together get no more shards relayed than the largest one alone | Parts are bodies to a relay. The bound in bytes is the same |
| `only_the_body_that_the_first_header_names_is_gathered_even_if_its_shards_came_first` | A second body is neither gathered nor relayed | It is not gathered | The same |
| `xtask operate` | Its made-up releases go from wire version 4 to 5 | From 5 to 6 | The wire has version 5 |
| `a_link_that_overflows_all_the_same_costs_no_slot` | Links of 120 Mbit/s drop over 10%, and no slot is missed | None is missed at 120 or at 100, and the second drops over 10% | Early parts have fewer shards, so the first now drops only 8% |

## Second reader

By reading: as strict. Both simulations keep their old run and its promise, and add a harsher one in which the attack still bites. The relay's test bounds shards and no longer bodies, and now also runs among 1,200.
