# Tests that changed when the strict forms were put back

None of these has had a second reader.

| Test | Old | New | Why |
|---|---|---|---|
| The simulated feed | One block for each round trip | A page of 100, if its node has that many more | The real feeds do so ([B446](../B446-a-slow-simulated-feed.md)). Every block is judged as before. **A feed that is far behind now catches up sooner** |
| The meter's check on announcers | Credit for each certificate that the chain accepted | Also for up to two that a rightful collector completes after its epoch has closed | The old check was wrong ([B504](../B504-an-announcement-out-of-turn.md)) |
| `known_b446`, `known_b504` | Expected failures | The same seeds must keep every promise | |
| `known_b840` | Replay drops a refusal of a block | A planted bug must be caught by it | |
| The lab's `epochs.rs` | Rules 5, and an upgrade from 3 | Those, and the newest rules | It is stricter |
| `tessel-lab recovery` | Stopped at the first final block | Goes on for a minute, and counts the runs that stall in it | The old columns, and the tests that hold seeds, are unchanged |
| The black box's `votes_never_conflict` | A certificate with no known header counted in epoch 0, and a traced vote in the epoch that its node named | Each goes by its header, or by the epoch whose keys signed it. Headers' own certificates count too | It is stricter. The old check missed two of four new forgeries |
| `Refusals.tla` | A starter presumed with no mirror, and any fork had to halt | Those cases follow the code's rules, and four more are refused | The old spec was wrong ([B840](../B840-replay-and-the-code-disagree.md)) |
| `Together.tla` | All epochs were pooled | By epoch, but for pings, pongs and the two signals that also pass between epochs | It is stricter |
| `cargo xtask planted` | The spec got a changed trace only up to its first change | It then gets whole traces | That is what `compare` does, so it no longer calls a caught bug missed |
| The black box's forger | Dated what it adds a second before the record's end | Before the last kill too | On full cores the story's own tidying took longer than that, and a forgery fell after the kill that excuses it |
