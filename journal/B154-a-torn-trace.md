# B154. A kill could spoil a node's trace

**How it showed.** CI failed once: `traces` found a line that was no event, in the drill `crashing`.

**Cause.** A step's events went in one write, on the belief that a kill leaves all of a write or none. Linux ends it at any page. The next start then appended to half a line.

**Fix.** A start cuts off an unfinished line. The replay also needs all of a step or none, so each step now begins with a line that counts its events, and it leaves out a step that has fewer.
A step is traced before it is carried out, so nothing of that one was. The lab notes a replaced disk by the same code.

**Tests.** `b154_a_line_that_a_kill_cut_short_...` in the node, and `b154_only_a_step_...` in `xtask`.

**Cost.** About 50 bytes of trace for each step. Older traces read as before.

**Attacked.** An independent tester aimed kills at the writes. 71 of 72 spoiled a trace before, and none of 68 after. But the replay had become weaker: it left out a short step anywhere. It now does so only before a start or at the end.
A trace that could only be appended to also kept a node from starting, which is mended. If a trace's disk fills, the node goes on without it, and the replay then fails at the next start.

**Found by** CI.
