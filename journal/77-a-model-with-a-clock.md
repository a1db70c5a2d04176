# A model with a clock, and behaviours that drive the code

**The problem.** [No model had time in it](63-models-without-a-clock.md), so none checked the five slots, or used L6, L7 and L9 to L11. Progress had one round of past.
And only random inputs drove the real code, so no validator there ever answered another.

| Option for time | Outcome |
|---|---|
| Each message takes one of two delays | Not tried: a run has hundreds of messages |
| A smaller timed model, and a refinement | Not tried: the timers are most of what would have to be kept |
| **Each link has one delay, and TLC takes every plan** | About 2,000 states a plan. The function is used whole |

So [Timed.tla](../spec/checks/Timed.tla) is nearer to a simulator, run on every case of a small table, than to a proof. What it adds to the lab is that it runs the spec, and that no case of the table is left to luck.
Around the function it has about 90 lines that stand for the replica. Nothing checks those against the replica.

**What it found.** Of the first 18 plans, two took 21.7 and 23.7 s. The round's leader had restarted after its block was lost. Its marks barred a second proposal, but it answered pings as
one that can lead, so nobody took it for absent, and its own timer ran out last, after 15.4 s. The rules now vote to skip at once where the marks bar the round, and those plans are within five slots.

**A wrong first measure.** "A higher block is final" was met in 4 s on the slowest links, by a block that had been justified before the fault. The model now waits for one that is proposed after it,
which took up to 10.8 s in the plans without a restart that were timed.

## Longer pasts

No step of `Progress` can be undone, so "every fair run finalizes" is "every state at rest is final". That is an invariant, and lets TLC take validators that lead nothing for each other.

| Scope | States | |
|---|---:|---|
| One round of past, as before | 80,158 | Half as many |
| Two, both led by the Byzantine validator and given skip certificates | over 1,934,309 | Stopped after nine minutes. The queue was still growing |
| Two, with two validators, both honest, and any leaders | 79,510 | Kept |
| Three, with any leaders and a restart, by 100 random walks | 38,204 | Kept |

The walks are weak. Without the promise (L5) they did find a run that never finalizes, but only after 270 s, and the check has about 25.

## Driving the code

TLC prints values, and a few replacements make them JSON. The inputs of `Timed` go to the real rules, whose traces the spec then judges like any others.

For the signer, TLC prints one behaviour for each state and way into it, with what must then be refused. The real signer follows all 1,304 on a disk that keeps only what is synced, and Coq's follows those
with no lost disk. The first 373 had no crash between signing and recording: TLC had reached each such state by a shorter way. [Mutants](76-a-thousand-mutants.md) of the signer's error paths showed that.
