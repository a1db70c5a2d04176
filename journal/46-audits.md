# The audits, and why the tests had missed what they found

*First written on 2027-01-04.*

At 3d11e99, 100,000 random scenarios, the replay against the spec and the black-box check all passed. Two short audits then found
sixteen flaws. Each auditor had written none of the code, and had one brief: break the promises in the real code, by reading,
suspecting, and then reproducing with a new adversary. This entry lists every round. The mends are in the entries that it links.

## Why the tests passed

1. **The adversaries said only what their author had thought of.** None sent a preview, padded a message, or voted to everyone.
2. **The checker believed the nodes.** It never executed a stored block or reopened a store, and had no idea of cost or of inclusion.
3. **The simulator was kinder than a node.** Jobs finished in order, large runs shared their results, and its outbox had no limits.
4. **Runs were shorter than the limits.** A boundary at 512 or 1,024 blocks takes an hour to reach.
5. **Faults came one kind at a time, and in one step.** No clock crept, and no bound was tried against a third acting together.

## The first round, on 3d11e99

| Finding | What it did | Missed by | Mended in |
|---|---|---|---|
| 1 | One validator undid a final payment, through a job that outlived its preview | 1, 2, 3 | [33](33-validity.md), [32](32-executing-again.md) |
| 2 | A tenth halted the chain, with junk that counted as backlog | 1 | [33](33-validity.md) |
| 3 | Under a third kept the lead, and paid nobody | 1, 2 | [40](40-forgetting-and-clocks.md) |
| 4 | A creeping clock and a wipe led to a surround vote | 5 | [40](40-forgetting-and-clocks.md) |
| 5 | An old disk in a stall signed conflicting votes | The case was admitted, and drawn too seldom | [40](40-forgetting-and-clocks.md) |
| 6, 7 | Long runs without finalize certificates left nodes stuck | 4 | [35](35-getting-unstuck.md) |
| 8 | A power cut lost a snapshot that nobody saved again | 3, 4 | [35](35-getting-unstuck.md) |
| 9 | Requests starved a leader's own block | 2, 3 | [38](38-answers-and-their-cost.md), [33](33-validity.md) |
| 10 | One vote made everyone broadcast | 1, 2 | [40](40-forgetting-and-clocks.md) |
| 11 | A padded vote pinned 4.4 MB | 1, 2 | [33](33-validity.md), [36](36-one-spelling.md) |
| 12, 13 | A steward's junk displaced the leader's parts | 1, 2 | [33](33-validity.md) |
| 14, 15 | One upstream left holes in a follower's history, or hid a fork from it | The simulator has no followers | [35](35-getting-unstuck.md) |
| 16 | A proposer opened accounts for nothing | No rule forbade it | [34](34-fees.md) |

[Entry 39](39-scripting-the-audits.md) has the attacks as lab behaviours, and [41](41-unscripted-adversary.md) says which of them random
scenarios find again.

## The second round, on 415901a

Two auditors, for under 25 minutes each.

| What it did | Missed by | Mended in |
|---|---|---|
| A clock that crept back during a survey led to a false conviction | 5: clocks crept ahead, and not back at that moment | [43](43-clocks-that-go-back.md) |
| Two halts after a clock had run ahead and been corrected | 5: a jump ahead stops signing, and a creep was too short to matter | [43](43-clocks-that-go-back.md) |
| Proof that a record is old was ignored inside an offence, and a stale import revived the record | New code, tested only on the ways that its author had in mind | [43](43-clocks-that-go-back.md) |
| Colluders crowded out, drew off or evicted what a needed validator fetched: two halts | 5: each bound was tested against one peer | [42](42-fetching-among-colluders.md) |

## The third round, on 86ccb55

Three auditors, for under 20 minutes each. One of them had the clients' side to itself for the first time.

| What it did | Why the tests missed it | The mend |
|---|---|---|
| A validator with an old disk, cut off just after its survey, took the silence for a stall on a live chain, and was convicted | Old disks met stalls, and never a cut at that moment. Our own test required that it resume on its clock alone | 132c468: only a quorum's word shows a stall (`validator/stall.rs`) |
| Colluders kept the lead again, by hiding a block for one slot longer | The mend of finding 3 moved a constant, and its adversary had one timing | 5c1a284: see [47](47-old-news.md) |
| One upstream left finalize certificates out, and an archive lacked them for good | Tests checked heights and bodies, and never the length of a proof | de77daa: a node asks again for runs of over 16 blocks without one, after waits that double |
| One request took 1.3 GB, when blocks were final through 1,000 descendants | Every block in the API's tests had its own certificate | 7c56787: answers are written a block at a time, and long proofs are charged |
| `tessel send` advised sending again after an unproved refusal, which pays twice | Tests checked a refusal's code, and never its advice | 0b34a44: every unproved outcome says to retry only with `--nonce` |
| Two `send` commands with different lifetimes reported one transfer as two | The test used equal commands, and a node that never repeated a nonce | 0b34a44: each command first claims its transfer's id |
| One slow or padding node kept the SDK's feed behind for good | Its tests had three blocks, and were never behind the clock | 0ece8f1: the feed stays with a node that gains, and checks each header once |
| The exchanges' guide allowed a new nonce while a second signing could still be paid | Found by reading | 6b856d3 |
| `tessel init` under a clock set before the genesis makes a blank record | No test gave the command line a wrong clock | Not mended. The threat model says so |

**A stall on a quorum's word.** The other option was to survey again at the last chance, which costs a round trip in every stall. A status
already gives a peer's time and its highest certificates, so the first survey's answers show a long stall at no cost, and only a stall that
begins with the restart needs more questions. With it, 1 of 20,000 random scenarios from seed 3,000,000 was late (3010865, 22.9 s, with three
restarts of needed validators and a partition). We did not run those seeds without it.

## The fourth round, on 7c56787

Two auditors, for under 14 minutes each. Neither got a false proof accepted, lost data or halted the chain.

| What it did | Why the tests missed it | The mend |
|---|---|---|
| One lying upstream took a follower to 4.6 GB | Answers were limited one at a time, in bytes on the wire. No test measured what one costs to hold | e1fd142: one budget for each upstream, and a flat parse. The same attacks reach 135 MB |
| One answer exhausted an SDK process's heap | Tests checked an answer's spelling, and never its cost | 763ccee: depth and containers are bounded before parsing |
| A liar listed first blocked an expired withdrawal on every run | New in the third round's mend. The tests' liars answered at once | 763ccee: one deadline for each turn, and a last turn for every node |
| The SDK's feed never heard of a fork that its other nodes could prove | In the test every node had halted | 763ccee: it asks another node for evidence in each slot |
| What a peer had fetched over an idle lane kept it out of a busy one for up to half an hour | New in the second round's mend. Its test began with no debts | 819ff04: an answer that finds the lane idle is free |
| One reading of a peer's fast clock counted as a stall for a whole rejoin, and so did any status before the first certificate | New in the third round's mend | 819ff04: a peer's last time counts, and for no later than the validator's own. Only a start in slot 0 needs no stall |

For the history lane we first tried self-clocked fair queueing, in which the clock is the stamp of the answer that is leaving. An honest
peer then got none of 846 long answers in the crowding test, so we kept the real clock.

Half of these findings were in the mends of earlier rounds, each less than an hour old.

## The fifth round, on 819ff04

Two auditors, for about 15 minutes each. They found no wrong answer, loss or false conviction, and these four. **None is mended,** so no round has yet come back empty.

| What it does | Cause | Why the tests miss it |
|---|---|---|
| 39 of 120 keep the lead, and none of 240 transfers is paid. One seed, on `lan` | `OldNews::update` counts a block four slots old at once | `capture` hides blocks that it made on time. These are made late |
| A node in the SDK's list freezes its process for 95% of the time | `checkShape` bounds neither the length nor the number of field names, and the lookout asks that node again in every slot | New in the fourth round's mend |
| One line of 4 MB makes a Rust `Pipeline` allocate 1.5 GB | `Reader::finalize` copies a long proof for each transfer | The mend of the same flaw in the node was not carried to the client |
| A feed that is behind yields pages before it has asked every node for evidence | The lookout asks one node in a slot | New in the fourth round's mend |

**The capture, in its third form.** The colluders must be first steward in four slots in a row, from a quick one, which they know in advance. From then
on one steward in each slot is enough. With t − 4 the last final block, they wait until the honest stewards of t + 1 and t + 2 have stood on it. Then
they propose empty blocks for t − 3 and t − 2, to a bare quorum, and finalize both. The floor rises at once, those stewards are passed over, and the
colluders lead t + 1 and t + 2. A block gets votes for five slots, and is judged stalled by its own slot and not the present one, so
the argument of entry 47 is wrong. Each mend so far has only moved the moment. While a steward's head can count against it, colluders choose when: the draw alone should fix the leader.

**The black-box check** was run again on 724b15b, after the last change to the node: `blackbox/run --seed 1` passed 495 of 495.
