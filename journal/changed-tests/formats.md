# Tests changed with version 4 of the formats

A new genesis has another id, and so draws other leaders ([entry 110](../110-version-4.md)). Each test in the first table failed on version 4, and now runs on the very chain that it ran on before, with the same seeds and limits.

| Test | On version 4 |
|---|---|
| `lab/audits`, `validators_that_hold_junk_still_fetch_a_justified_block`, by the scenario `audit-starve` | On two seeds the colluders sent under 80 MB of junk, which the test requires of its attack. The checks of missed slots and promises come first, and held |
| `lab/links`, the tests that read `shared-links` | **The slowest block took 1,540 ms, where 1,500 is the limit.** Drops and missed slots were within theirs. Three other seeds show no loss in the wait: see the entry |
| `lab/lateness`, the tests that call `count_late` | None of the five recorded seeds of B54 was late |
| `replica/cluster`, all of `lost_locks` | In four, the validator was not alone in having the certificate, so the story did not begin |
| `consensus/transcripts` | They name the leaders |

| Old | New | Why |
|---|---|---|
| `one_try_brings_a_withheld_body_of_2_mb...` asks under 400 peers | The same on version 3, and under 430 on version 4 | That body needs 2,230 shards in place of 2,039 |
| `protocol/calendar`: no slot is over 2,000,000 bytes, with 1 to 4 blocks | No slot is over its own bytes, and no block over 2,000,000, with 1 to 40 | They are parameters. The old values are still drawn |
| `protocol/genesis`: 5 blocks in a slot are refused | So they are in version 3, and 41 in version 4 | |

The Rust client's bound on lists and objects rose from 90,000 to 100,000. Its two tests are unchanged.

## Second reader

**`shared-links` hides no regression.** The scenario was run on seeds 1 to 12 in both versions:

| | Median block, by seed | Slowest block, by seed | Seeds over 1,500 ms | Drops, missed slots |
|---|---|---|---|---|
| Version 3 | 912 to 1,000 ms | 1,311 to 2,611 ms | 8 | None |
| Version 4 | 923 to 977 ms | 1,271 to 2,635 ms | 5 | None |

So the limit held by the luck of one seed. But the pin left new chains with no such test. `nor_do_they_on_a_chain_of_version_4` now has the same limits on drops and slots, and gives the slowest block a slot.

**Nor does `count_late`.** Its seeds mean something only on their own chain. Of 160 fresh runs of its rows among 40 validators, 3 were late on version 4, and 2 at bc055182. So few runs could show only a large change.

`audit-starve`, `lost_locks` and the transcripts need one order of leaders, and the rules that they test do not depend on the version. That is by reading. The limit of 430 peers grew less than the count of shards did.

## With version 9 of the rules

[A later reading](#a-later-reading) covers the lab's checker.

| Test | Old | New | Why |
|---|---|---|---|
| `sdk/test/versions.test.ts` | A genesis of rules 9 is refused | One of rules 10 is | They are the first that this release lacks |
| The planted bug "counting more as burned than was paid" | `self.changes.burned` | `self.burned` | The line moved |
| The lab's checker | Every unsigned transfer needs an operation, and `burned` is the sum of the fees | Or it is a wage, which `validity/wages.rs` judges, and which is taken off that sum | Wages. Under earlier rules it refuses any |
| `tessel-lab orders` | Six shapes | A seventh, under rules 9 | The six keep their seeds |
| `store/tests/statements.rs` | An account | An account and its settings | `accounts_at` gives both |

## With a new chain's handover

A new chain now hands over in its first blocks ([entry 423](../423-a-new-chains-rules.md)).

| Test | Change | Why |
|---|---|---|
| `freeze_the_payers_proof` in the command line's `journals` | The proof loses its `handovers` | It stands for a node's answer, which has none |
| `validators_join_rotate_and_leave_a_chain_that_was_founded_without_seats`, `operators_change_the_beats_and_the_fees_of_a_running_chain` | The founders withdraw their first approval | They are about a chain of rules 4, as before |
| The bridge's `devnet.test.ts`, the SDK's `pages.drill.ts`, and the black box's stories but `orders` | The genesis names the newest rules | They forge, fork or stage the end of a first epoch. The bridge's `epochs.test.ts` has the usual founding |
| The black box's `new_rules` | This release founds the chain, and all but the outdated nodes are upgraded. It was the other way round. **It has not been run since** | A later release would found it with the later rules |
| The SDK's `upgrade.test.ts` | Its epochs are 1 to 3, and not 0 to 2 | A devnet is live in epoch 1 |
| `an_order_by_a_key_that_has_been_replaced_is_given_back` | A stranger's signing of a held transfer is refused, and not called pending | B1420: a new key's signing that came too early was called pending too, and lost |
| The black box's `ledger_adds_up` | A closing block may hold wages, within the highest share | Under earlier rules it refuses any |

## Second reader of the last table

By reading the diffs. The command line's tests and the SDK's `upgrade.test.ts` are as strict as before, and the test of a replaced key is stricter. The bridge's change, and the table of version 9, were not read.

Two became weaker. Under rules 9, `ledger_adds_up` takes any wage up to an even part of 90% of all that was ever burned. It does not check the chain's own share, the payee, or that a seat is paid once, so P309 rests on other tests.
And all the black box's stories but one now begin with a genesis that is not the default.

## A later reading

| What | Finding | Now |
|---|---|---|
| `ledger_adds_up` | Weaker, as said above | `checks/wages.py` holds a wage to half of what was burned since the last were paid. Wages must be equal, with no fee, in a closing block, one for each seat and owner, and to a wallet that has an escrow. Two stories with 52 wages pass, and both fail if the share is taken for 49% |
| The lab's `validity/wages.rs` | It too took any wage up to 90% of all that was ever burned, so fees could have been shared twice | It has the same bound, by the chain's own share |
| The lab's `settings.rs`, `ledger.rs` and `books.rs` | They share no code with the ledger, and refuse numbered transfers under earlier rules. Nothing that they refused before passes, but for wages | |
| `checks/vectors.py` | Stricter: it reads one more file | |
| The bridge's `devnet.test.ts`, and the other four rows of version 9 | Not read | |

Neither checker knows the roll call, or whose a seat is. The replay against `spec/Seats.tla` judges who is paid, and exactly how much.
