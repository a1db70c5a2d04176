# The simulator, and what it found

*First written on 2027-01-04, in 0b60ad9.*

**The problem.** The recovery table needs 24,000 runs of 120 validators, and a search for rare bugs needs far more small
ones. Real processes give one run a minute, and cannot replay it.

## How it is made fast

| Choice | Why |
|---|---|
| A stand-in for signatures: a 64-bit key times a hash, summed | Checking a real certificate takes 1.6 ms, and every validator checks at least two a slot. For 120 that is 0.4 s a slot, more than a whole run takes now |
| A wheel of one bucket a millisecond, and messages shared, not encoded | Nearly every event is due within 2 s. No heap was built to compare it with |
| Rebuilding and executing a block once, for chains of over 32 | It would hide a node that executes from the wrong draft, so the random scenarios, which are all smaller, do without |

A run of the table took 0.29 s of CPU at 8b3d8de, on a busy machine. The profile was flat after that: SHA-256 13%, the
allocator about 15%, and no other function over 6%. So I stopped. 1,200 validators through a partition of 300 slots took
133 s of CPU and 4.7 GB then.

## Bugs in the system

Scenarios written by hand found none of these. The replica passed the first one, and the first 96 runs of the table finished.

| Seeds | What happened | Fix |
|---|---|---|
| 793, 1329, 1665 | Two validators of four had the same wrong clock. Each had a quorum's answers, half of which agreed, so both signed up to an hour ahead, and were silenced until then | A majority of all validators must agree, and clocks far ahead do not set the start slot (0cc9d2a) |
| 4758, 7694 | **The chain stopped for good.** A certificate turned up long after its slot. Its voters had dropped the block from memory, and answered that they had nothing, though it was on their disks. The one node that held it was bound to it, and was never asked, being no signer | Serve such a block from the store, and sometimes ask one who did not sign (234d947) |
| 1668, 1786 | A restarted validator waited a slot longer than it need for a chain that had stopped for want of its vote | Notice the stall while waiting (0cc9d2a) |
| 11821, 15355, 30580, 37674, 38618, 50544 | That fix had validators resume at the very start of a slot. Once slots were paired, none had stood in its roll call, and the whole pair was lost | Resume before the roll call (8515e8f) |
| 2305, 24667, 28542 | The first timetable took 20 to 27 s to finalize, with no adversary, on links of about 1 s or after heavy jitter | Gone with that timetable (d238e70) |

Seeds 165, 282 and 471 were added with the paired slots. Seeds 30395, 34093, 37797 and 95388 have [an entry of their own](28-late-without-an-adversary.md).

## Bugs in the lab

| Seeds | What was wrong |
|---|---|
| 338, 633, 698, 963, 1147, 1436, 1598, 1731 | Most or all clocks were far off together. The chain follows them, and nothing could tell it not to |
| 133, 10513, 18076, 52489 | The checker took validators that were killed and restarted at once to have been connected throughout |
| 814 | Five twins of seven finalized a branch that no honest node saw, and the checker blamed the chain for their receipts |
| 89472 | A link got one end's delay and the other's jitter, 3.2 s in all, and was judged as under 2 s |

Someone else read each of those changes, and took back one of mine: [changed-tests.md](changed-tests.md).

## Can the search fail?

I planted one bug at a time in f0cc1ca, and ran seeds 0 to 2,999.

| Planted | Seeds that failed | As |
|---|---|---|
| The signer does not sync | 230 | Recovery: a torn record is rightly not trusted |
| A certificate's signature is not checked | 234 | Recovery, false receipts, transfers applied twice or lost |
| The source mark is ignored | 21 | An honest validator signs a conflict, and is accused |
| Votes do not wait for the sync (S7) | 13 | Recovery |
| A fetched body is not compared with its header | 2 | Recovery |
| No silence after a start | 1 | An honest validator signs a conflict, and is accused |
| The fix for the late certificate is undone | 0, and 0 in 15,000 | |

**Where I guessed wrong.** I took overlapping random faults to be enough. But the missing silence went unnoticed for 12,000
seeds: it needs an old disk, a stalled chain and two blocks in one slot, all at once. And only 9 crashes in 2,000 scenarios
lost a write of the store, since a sync takes milliseconds. The generator now sets up the first on purpose, and slows disks
before a power cut.

**What is left.** A seed means a run only for one version of the code, since any change to the rules shifts every later
draw. Seeds 4758 and 7694 stay in the tests, but no longer fail when their fix is undone, so each half of that fix has a
test of two replicas, in `crates/replica/tests/forks`, which fails without it. The wrong clocks have a scenario of their own for that reason.
