# Why the black box's clients were late

In runs 14 and 15 of [the promises](109-the-promises-run-by-run.md), the check's own clients were up to 24 s late, so many verdicts on time meant nothing. [243](243-the-clients-were-late.md) saw that their cores were full, and asked for cheaper clients or more cores.

## What they spend their time on

The clients are not costly. They use 0.11 to 0.17 of a core, and the nodes of `disks` use 0.8. In a profile of `crashes`, half of the clients' time went to HTTP calls and their JSON, and a sixth to reading the nodes' traces.
A first profile, of starved clients, gave the traces two thirds, and so they were our first guess. But that work is the same however little time the clients get.

**They were mostly waiting for a processor.** Each node was made nicer by 5, so that it would give way to the clients. But each also had a session of its own, and with `sched_autogroup_enabled` Linux shares a core equally among sessions, however nice they are.
The clients of all stories were in one session, and so had one share between them. A story that had ended then checked its record on the same core, for up to a minute.

## The options

`crashes` and `private` shared one core, as they do in run 15, with its seed and the program of 939c4fe3. Each row is one run, and builds took some of that core in each.

| | Clients late by up to | Transfers paid | Verdict |
|---|---|---|---|
| As it was | 20.8 s and 8.2 s | 2,703 and 98 | `crashes` failed |
| A session for each story, and one for each node | 0.7 s and 2.3 s | 3,501 and 256 | Both held |
| **A session for each story, with its nodes in it** | 1.2 s and 1.3 s | 4,957 and 782 | Both held |

So starved clients had also sent far less than the story's load. We chose the last, in which they send the most.
It has two costs on full cores. One node's API and workers now give way to the other nodes too: in `disks` the API's threads waited 422 s in all, where they had waited 253. And other work on the machine takes more from a story than it did.

## The nodes were short of cores too

With punctual clients and one whole core, `disks` still failed in four runs of four, two with each option. Empty validators took 26 s or more to catch up, and three runs ended before one had.
On two cores it used 1.0 on average, and held in both of two runs, with 11.9 s at most. The stories' half cores date from four blocks in a slot, and there are now twenty.

Those with seven validators at that pace now get one to two cores, and those with short slots two and a half. This is about one and a half times what the measured ones use. Each story prints what it has used.

To pay for that, a story gives its cores back when it has been played, and its record is checked on one core that no story has. That saves two cores for the 50 s in which `slow_return` is checked.
Stories start longest first, by `blackbox/seconds.json`. Most of its first figures are estimates, and publishing a run replaces them.
