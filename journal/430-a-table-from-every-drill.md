# 430. Every drill writes the table of where its time went, and can have slow hosts

**The problem.** [The first table](400-where-the-time-goes.md) took a patch to the lab, a script, and a second program on each host that read `/proc/stat`. It is wanted again after every large change.
It also showed that the tail belongs to a few slow hosts, which no scenario could ask for.

## `time.md`

A drill, or the merge of one, now writes it, with a column for each phase. These were the choices.

| Question | Choice | What else was considered |
|---|---|---|
| The limit | Computed from the regions of the honest validators that are up in the middle of each phase | Constants for `world` would be wrong once a region is down, and that is when the limit is most needed. The computation gives 415 / 620 ms for 1,200, as the earlier model did |
| A stage's half, 90% and last | Taken for each block, and then the median over blocks | Over all pairs of block and validator, a slow block and a slow validator look the same |
| Validators that never reach a stage | Left out, and the number that did is shown | Counted as infinite, one dead validator would blank the column |
| Threads | Whatever names exist, with a pool's numbers dropped | A fixed list would go stale with each redesign. The lab's own threads now have names too: the one that delays datagrams had been counted as the node's `udp-send` |
| Whose fault the tail is | The wait, by the time stolen from the host where a transfer entered, with each class's share of the slowest 1% | A list of the last validators says who was slow, but not what that cost clients |

**What it cannot show.** `/proc/stat` covers the whole machine, so on a shared one the hosts' rows include other programs. The limit ignores `delay` faults. Threads that live for less than the 191 ms between two polls appear only as a remainder.

## The fault `slow`

| Option | Why, or why not |
|---|---|
| A control group's quota | It needs root, and its pauses all have one length |
| Busy loops beside the validator | They slow the host's other validators, and by no known factor |
| In the simulator, multiplying each cost | At a light load that adds a few ms, while real hosts cost hundreds. It is the pauses that hurt |
| **Taking the processors away by turns** | Chosen. A drill sends SIGSTOP and SIGCONT, and the simulator moves the core's and the workers' clocks |

Every 4 s has one long turn of 0.1 to 1 s, and then 40 to 160 short ones. A validator runs for the last `1/factor` of each. The turns are a function of the seed, the validator and the time, so nothing is stored, and both kinds of run use the same code.

Among ten on `world` at 250 a second, one validator at a factor of 3 took the wait from 598 / 852 ms to 684 / 1,042. That was one run on three cores, which a build also used.

A drill's `slow` stops all of a process's threads at once, and not its host's kernel or its clients. The simulator's leaves disks and attackers at full speed.
