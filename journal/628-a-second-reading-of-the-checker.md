# 628. A second reading of the lab's checker, and three attacks on strict lanes

2027-01-10

**Problem.** The checker changed with orders, wages and terms, and nobody else had asked what the old one caught and the new one lets through. Nobody had attacked [entry 550](550-judging-wallets-and-not-nodes.md) either.

## The checker

The diffs since 71f73975 were read beside the whole of each file.

| Part | What got through | Now |
|---|---|---|
| `unpaid.rs`, B1820 | A refusal for a setting was judged only if the transfer was payable just then. So a node could refuse a busy wallet's later nonces as `tag_missing`, and they did not even count as infinite waits. Such a code used to be `Invalid`, which is always judged | It is a violation if the transfer is plain, has no spending key, and its recipient never sends a change |
| `fates.rs`, `unpaid.rs`, B1820 | A receipt for another transfer is recorded as `Repeat`, on the client's word. Had a client taken a wrong receipt, the old checker would have compared it with the stored body | A repeat of what could still be paid is a violation |
| `epoch.rs`, B1821 | Under version 10, any 32 bytes as a header's term. The checker had come to use the nodes' own comparison, which masks that field | `term.rs` works the term out again, and shares only the draw. It was written from the nodes' code, since the manual does not give every case |
| `epoch.rs` | A change that changed nothing, if it named any share, and under any rules | The share must start from the chain's, differ from it, and be at most 90%, from version 9. No scenario changes the share, so this has no test |
| `inclusion.rs`, `money.rs`, `mod.rs`, `compact.rs` | Nothing. A plain transfer is payable in the same rounds. Each new mark in a body is refused under earlier rules | |

The check of terms agreed with the nodes in `tests/terms.rs`, and on 2,800 blocks of two runs with liars, handovers and new periods.

Two limits stay. Only the first span in which an order is payable is timed. And where two rows sign one transfer with different keys, only the execution of the stored body judges the key.

In the black box, the forged body is one byte over the slot, as it was. `new_rules` now upgrades node by node, and no longer starts this release on a disk that a later one has written.

## Strict lanes

Among four validators, in the lanes' own test network, with a lane that junk had made strict.

| Attack | Result |
|---|---|
| B1822: a node sends junk that was left over again, marked as sent before | The lane took 5,000 of 5,000, six times running. Of 1,000 fresh junk transfers it then took 122 |
| B1823: it sends eight true transfers of a busy wallet 170 times each | 440 were spread, and 310 of the wallet's next 992 were refused |
| The same with one transfer, or with forged ones | No harm: the first parcel was packed at once, and the rest were then known or ignored. The guess was that this would use up the whole credit. On a real node a job takes time, so some would count |
| B1824: a packer calls each transfer early once, and packs it when it comes again | Ten of ten went to it first, and each waited for a block |

By reading only: a pool forgets that a wallet was found early once none of its transfers is parked. So where transfers wait for over a block in the pool, that packer might turn them back again and again.

## The remedies for an overload

Those of [entry 408](408-an-overload-that-feeds-itself.md), as they were at e9a849bc, in the same network. That entry says what became of each.

| Attack | Result |
|---|---|
| B1825: a node with no wallet's key sends forged transfers to a strict lane, and withdraws each parcel before it is checked | It is not taken for a liar, and the forgeries use up the wallet's credit. None of its next 1,000 transfers passed |
| B1826: seven packers of 16 state a backlog of 101 ms, and say that each parcel is queued | The lanes count as busy, so no parcel moves. Twelve transfers of 16 were in no lane after 10 s. A third of the validators have that many lanes a quarter of the time |
| B1827: a parcel has true copies and one false signature | By reading only. Honest copies in the same job are left out for it, and go again after half a second. Each liar can do it once at each packer |

The tests that changed there are fair. That of B59 is stricter. That of B828 passed with one sound seed of twelve, where ten are usual, and now needs six.

The mends of B1825 and B1826 were read too, and two smaller attacks seem to remain. Neither was run. A fair wait goes by the packer's latest word, so one that raises its backlog once it has a parcel can still hold that for about 5 s, while it gets no new ones.
And each liar can still draw on a wallet's credit once at each packer, before its forgery is found.

## Duplicates

Of 88 pairs of like lines since 71f73975, 83 are alike only in shape: runs of constants or fields, and the rows of `checkup/causes.rs`, which is a table. The other five are a list of variants, a signature, a struct's fields and two lines of set-up in tests. None was merged.
