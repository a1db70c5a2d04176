# A short manual

2027-01-08

## The problem

At 1aeeb25c there were 87,300 words of Markdown outside the journal and the list of promises, by `wc -w`. Over half of the README was known issues, and no page explained the design before using its terms.
Past runs stood beside current ones, and the operators' sizing table was from earlier rules. A trial by a newcomer quoted five passages that could not be used, most of them conditions from the code put into short words.

## The options

| Option | Verdict |
|---|---|
| Shorten the sentences | No. That is how the unusable passages came about |
| Delete the details | No. Many carried the only written reason for a limit |
| Move every detail into a doc comment | Not now. Most of those files were being changed at the same time |
| Rewrite each page for one reader, say each thing once, and move the rest here | Chosen |

The manual now has about 34,000 words by the same count. A test fails above 40,000, not counting the borders of tables.

## What moved where

| From | To |
|---|---|
| The README's known issues | `docs/known-issues.md`. What was tried is in each bug's entry |
| `protocol.md` | `docs/protocol/`: `safety.md`, `starting.md` and `epochs.md`. Slots, beats and rounds are in the new `docs/overview.md` |
| `peer-protocol.md` | `docs/protocol/wire.md` |
| `operators.md` | `docs/operate/`: `install.md`, `configure.md`, `monitor.md`, `history.md`, `upgrades.md` and `runbook.md` |
| The signing record, in `forks.md` | The steps are in `runbook.md`, and the mechanism in `starting.md` |
| Limits, nginx and health checks, in `api.md` | `configure.md` and `monitor.md`. Each route's fields are left to `/openapi.json` |
| Two tables of refusals, in `api.md` and `exchanges.md` | One, in `docs/use/api.md` |
| `bridge/README.md` | `docs/use/bridge.md` |
| `lab.md` | `docs/develop/testing.md`. Fields and tactics are left to their doc comments |
| A line about each scenario | Its own `description`, which it had already |
| Each model's scope and number of states | `spec/checks/checks.toml`, and what `cargo xtask spec` prints |
| `docs/results/`, and the tables of runs in other pages | [runs/](README.md#runs). The latest figure for each claim is in `docs/performance.md` |
| Tuning constants, rare cases, and the meter's bounds | [Entry 206](206-details-that-left-the-manual.md), word for word |
| The changelog's lists of fixes | Dropped, since [the index of bugs](README.md#bugs) has each. Its changes from before 1f00fe2, whose stores no build opens, are only in its history |

The test vectors stay in `docs/`, where the tests of several programs read them. The journal's files keep their names, which the code cites, and gain an index by subject.

## What changed in substance

- **The body's root no longer depends on a library's word.** `formats.md` named reed-solomon-simd for the parity shards. It now gives the field, the basis, the points and the order of bytes.
  We expected two cases, since the library has a high-rate and a low-rate encoder. But with at least as much parity as data, the first is used only where it equals the second with the points shifted.
  A Python script of 35 lines, written from the page with plain Lagrange interpolation, gave the roots of all 16 pinned bodies of up to 55,555 bytes, and the sizes of all 24. It is too slow for the larger roots.
- The picture of a round showed two votes and six hops. It now has the keep vote.
- The sizing table gives 10,000 transfers a second too, by the same arithmetic. The requirements point to the latest run among 1,200.
- The founders' guide said that fees can never change, which was no longer true.

## Tests

No check was removed. The test that guides touch the home only as the node's user now reads every page of `docs/operate/`, where it read two.
The architecture's walk through the code has 34 steps, for 51, so the test of its function names has fewer to check.
