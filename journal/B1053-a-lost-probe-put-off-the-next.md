# B1053. A lost probe put off the next one

**Fixed.** Found in simulations of restarts on slow and lossy links, for [entry 385](385-hops-that-were-wasted.md).

**How it showed.** With a third dead, links turned slow and lost 5%. Two validators took 9 and 13 s to find a dead leader out, where the rest took 5 s. Nothing was final for 22.7 s.

**Cause.** An unanswered probe lengthens the hop by its age. So the round's end moved away, the round never became late, and probes went out only once in a slot. Each of the first two lacked one answer.

**Fix.** A probe that is overdue, and whose age would call for a hurry (L13), counts as a late round does (L10). The next then follows within a hop.

**What failed.** Doing so for any overdue probe also sent more pings between overloaded hosts on quick links. The tests of slow leaders then lost transfers, as they did with a threshold of 0.9 s. That is [B59](B59-blocks-too-large-for-their-leader.md), which any change of timing moves to other seeds.

**Test.** `l10_unanswered.txt`.
