# Tests that changed when validators could change

| Test | Old | New | Why |
|---|---|---|---|
| `lab/tests/epochs.rs`, `explore --epochs`, `spec/replay/epochs.json` | `epoch_slots` implied rules 5 | They name rules 5 | `epoch_slots` now implies rules 6. Their genesis, and so every seed's run, is as it was |
| `operators_change_the_beats_and_the_fees_of_a_running_chain` | The default genesis | `--epoch-slots 0` | That is the old default |
| The checker's quorums, thirds, leaders and keepers | The founders' | Those of each epoch | Where the set never changes they are the same |
| `expect.voting_at_end` | All who are named | Those of them who still have a seat | The same |
| `cargo xtask replay` of a chain with epochs | Only the rules' inputs | Every event | Stricter |

## Second reader

By reading: as strict wherever the validators do not change. [The longer list](lean-timers-and-seats.md) says what is not checked where they do.
