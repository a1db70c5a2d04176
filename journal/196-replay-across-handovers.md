# 196. Replay across handovers

2027-01-08.

**The problem.** `Node.tla` and `Signer.tla` knew one epoch, so of a chain with more, only the rules' inputs were replayed: about 55% of a trace's events. Nothing held a record or a disk to E3 to E6. Now that new chains have epochs, that would have been every chain.

| Option | Verdict |
|---|---|
| Cut each trace at its handovers, and replay each piece with its origin as the genesis | No change to the spec, but the handover itself, which is the risk, goes unchecked. Execution may also be epochs behind |
| Give the node an origin, and actions to close, enter and find an epoch | **Taken.** It is about 50 lines, with seven named conditions, each with a false trace that it refuses |

The signatures of other epochs are set aside, and come back if an old disk takes the node there again. So "never slashable" is judged for each origin over all lives, and E5 is judged by what it is for: whoever signs at once has sent nothing over that origin.

TLC lets no variable stand for a constant. So `N` is now a definition, which a replay points at a register, as it already did with the beats in a slot. Leaders are drawn by their place among the members, so one table serves every set of a size.

**What the first traces taught the spec.** A run on quick links passed almost at once, and showed little. With 15% loss, closing blocks became final by trailing ones, and seven of nine traces were rejected, for two things that the code does rightly:
the anchor goes back to the closing block, and a certificate that is completed while the handover is being written is dropped. That run is now `trailing.json`.

**Not covered.** No module has the registry, so the members of each epoch are taken from the trace. The model checks of `Node.tla` and `Signer.tla` still have one epoch, and `Handover.tla` and `Crossing.tla` are still separate from them. Coq knows one epoch.
