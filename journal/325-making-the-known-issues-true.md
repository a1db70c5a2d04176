# 325. Making the known issues true

2027-01-09

**The problem.** A model read the journal, the manual and the tests at bf61214a, and found 134 faults that they admit to. The page of known issues lacked 90. Most were the last paragraph of an entry that was marked Fixed.

**The rule.** A fault that breaks a promise as worded, loses money or gives a wrong answer is a bug, even if the manual warns of it. It has a number, an entry, a line on [the page](../docs/known-issues.md) and a tie to its promises. Faults with one cause share a number.
A limit that breaks no promise stays in the manual or in its entry.

**How each was judged.** Where a bug has a `known_b` test, that shows it on today's code. "Fixed" rests on the named bug's own tests. The other verdicts are from reading the entries, and from whether the code in question has changed. No figure was measured again.

## Data and money

| Fault | Verdict |
|---|---|
| A third of old disk images fork the chain | B1 |
| One liar shortens the listening, and followers are not asked | B1 |
| Ordinary restores that pass for images | B1 |
| A slow copy of a record of version 4 | B1: nothing tells it from an image |
| Pruning on the word of lying keepers | B810 |
| A keeper vouches for a rotten era | B810 |
| Two equal orders get one receipt | B148. Both are now paid |
| `tessel_lacking_blocks` is a slot old | Fixed: B741 |
| Ids that change unnoticed, and a run with no journal | Fixed: B700, B723 and entry 300, but for B714 and a rest of B700 |
| A comma in a payroll with no header | Fixed: B701 |
| A queue sleeps through a restore and a pruning | Fixed: B724 |
| A first balance of `1,000` | Fixed: B702 |
| Real money goes to a development wallet | Fixed for the first 1,000. The rest is B703 and B727 |
| A young chain begins anew | B811 |
| The bridge strands deposits | Dropped mints are fixed: B722. It is promised that untagged deposits are not minted, and an old contract cannot be changed |

## Wrong answers

| Fault | Verdict |
|---|---|
| A paid transfer was `not_found` at a validator | Fixed: B742 and B744 are two ways to it. The run itself was never traced |
| `history_unavailable` after a failed read | Fixed: B740 |
| `not_found` once the index has dropped a block | Fixed: B740 |
| A feed credits before a slow node's proof | Narrowed. The rest is B720 and B780 |
| A kill makes a program forget a fork | Narrowed. The rest is B721 and B781 |
| An equal payment with no id is not made | B705 |
| Two `send`s sign one transfer | B706 |
| A node lies about a statement | B812 |
| `fee_now` behind slow leaders | B813 |
| A sound pack is called damaged | Fixed: B743 |

## Security

| Fault | Verdict |
|---|---|
| Old keys sign a second past for nodes, for clients, and for the bridge | B390, all three |
| A fork of a retired epoch halts nobody | B814 |
| Branches that never meet | B815 |
| A fork behind a checkpoint | B816 |
| Evidence comes late to a node that is epochs behind | B492 |
| A stolen key claims a founder's seat, or burns a deposit | A limit. The adversary cannot read honest keys, and a key is promised to answer for 31 epochs |
| A name or a network key is taken first | B817 |
| Two proposals and no offence | B818 |
| Junk from hostile leaders | B819 |
| Unpaid fees push transfers out of a pool | B679. That four wallets can fill the blocks is a stated limit |
| A flood from many thousands of addresses keeps followers unready | A limit. No single client can, and floods are not promised against |
| Replays after a restart | B820 |
| Colluders delay an honest peer's backlog | B60 |
| Colluders take the kept states, or have a stretch executed again | B821 and B37 |
| A secret in the wrong place | B822 |
| A node pads proofs, or keeps the SDK's connections open | A limit. It costs gas or sockets, and nothing false is believed |
| A quorum's made-up receipt, no forward secrecy, and a resumed snapshot of a signer | Stated limits of the design |

## Stops

| Fault | Verdict |
|---|---|
| `nemesis_quick` had nothing final for a minute | Fixed: B540. Its seed holds |
| Other validators that stayed behind | Fixed: B540. The one seed that was kept holds |
| Catching up on a full core | Fixed: B540. What is still slow is B801 |
| Five of 1,200 stayed behind | B823 |
| A third of empty disks | B62 |
| A founder who never comes | B62: late founders have no record either |
| A lost store beside a rebooted peer | B122 |
| A disk from before the seat | B392 |
| A rejoin just before a handover | B242 |
| A deleted pack | Fixed but for the newest packs: B252 |
| 503 after a flipped bit | B745. Its seed now holds, and the cause is unknown |
| The Rust client refuses a backlog of over 200,000 | A limit: it says `busy`. The slow drain is counted under B520 |
| A hung disk of eras | B253. A start now gives up |
| A quorum's clocks are a day ahead | A limit. A quorum's clocks are the chain's time, and the slower pace is promised |
| Rules that nobody can run, and over a third gone for good | Limits. Two thirds chose the first, and nothing is promised of the second |
| The disk grows while nothing is final | A stated limit, as is the clients' bound on proofs |
| An old release makes a second store | Fixed: B765 |

## Promises of time

| Fault | Verdict |
|---|---|
| Saboteurs among 1,200, also beside a distant validator | B187 |
| Colluders on slow links, and the little slack after a reboot | B61 |
| Collapse in overload, and transfers left out of blocks with room | B520 |
| Needed validators that are far behind | B275, B58 and B503 |
| A crowded return | B63 |
| Two starts across a handover | B825 |
| Restarts on slow links | B79, B162 and B54 |
| A thin link after a stall | B245 |
| Late seeds with no cause | B826. Seed 9204719 is still late |
| A dead third on slow links | B827 |
| Strikes that gather during a stall | B122 |
| Starved leaders are skipped | B828 |
| A stretch is executed again | B37 |

## Other promises

| Fault | Verdict |
|---|---|
| Long receipts, and 1,042 transfers that the same story left unpaid | B267. The second is not traced |
| Blocks that take over a slot to execute | B59 |
| A feed's stream paused for 5 s | B833 |
| No congestion control in forwarding | B268 |
| The full scale is not shown | B844 |
| No upgrade one by one | B829 |
| Old fees, and a chain that is ahead, around shorter beats | B830, both |
| Evidence of one epoch only, and certificates of closed epochs | Fixed: B664 and B661 |
| A copy of the queue's journal is refused if it was taken during a pruning | A limit. The refusal is promised |
| An announcement out of turn | B504 |
| A bridge command tries twice, a lost route takes 30 s, and a devnet takes a stopped one's ports | Limits. They cost gas or time |

## Slow, with no promise broken

B190, B191, B324, B325 and B511 stay on the page. These eleven are missed targets or costs, and get no number: the waits among 1,200; a remote third; twice the capacity; one slow row of the siege; a follower's dead upstreams;
receipts that grow with each handover; the SDK's four targets; 100 million accounts; `pay` after a rise in fees; the store's extra memory; and fetching that starts at full pace.

## The tests and the spec

| Fault | Verdict |
|---|---|
| The page claimed tests that did not exist | Mended. Each line says if it has none |
| Open bugs were tied to no promise | Mended in `blackbox/also.toml` |
| No whole check of the final code, and soaks and power cuts that were never run | B844. [Entry 109](109-the-promises-run-by-run.md) has each run |
| More cores, a looser `any_bit`, four beats, older rules, the table of recoveries, the meter, lighter tests, missing second readers, earlier weakenings, and lucky seeds | B842, all ten |
| Rules with no spec, small timed models, and large models outside CI | B841 |
| Replays that miss their case | B840 |
| The lab's checker, its adversaries, the black box's votes, the simulator's costs, and fixes with no test | B843, all five |
| The lab's slow feed | B446 |
