# Counting every word of the manual

2027-01-09

## The problem

The manual may have 40,000 words. Its test passed, but `git ls-files -z '*.md' ':!journal' | xargs -0 cat | wc -w` gave 41,865.
The test left out the list of promises, which has 3,876 words, and every token with no letter or digit, such as the borders of tables. It now counts as that command does.

## The options

| Option | Verdict |
|---|---|
| Move the list of promises, or another page, to the journal | No. Nobody would have less to read |
| Write tables without spaces around their borders | No, for the same reason |
| Drop articles and verbs | No. [Entry 205](205-a-short-manual.md) tells what came of that |
| Remove what another page or the code already says | Chosen |

## What went

That took out about 2,280 words. Some 410 of them were the borders of tables that went, or that became sentences.

| Removed | Where it still is |
|---|---|
| A link to each scenario | The folders. The index describes each folder, and its test now requires that |
| The lab's tables of adversaries, violations, gauges and networks | `Behaviour`, `Promise`, `drill/probes` and `tessel-lab recovery --help`. The checker's deadlines stay in the manual |
| Which file and operators belong to each liveness rule, and each action's event | The first line of each file in `crates/consensus`, the spec's own comments, and Replay.tla |
| Each part's invariant in the replica | The top of its module |
| The functions of a restart, in twelve steps | A paragraph names the four places to read, and `starting.md` has the rules |
| The tables of HTTP routes and of the SDK's calls | `/openapi.json`, and the type declarations |
| Timers for relaying, forwarding and fetching | Their constants, each with its reason. Every bound on what a peer can cost stays |
| The bytes of one vote, and one example in TypeScript | The vectors, and `sdk/examples/statement.ts` |

Two of those copies had gone stale. The table of violations lacked `seats` and `expectation`. The map from the spec put `report` in `chain/backfill.rs`, where it is in `chain/reporting.rs`.
