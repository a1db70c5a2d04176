# B1130. A drill blames a node for a refusal that its own client read late

**Open,** in the lab's checker. The nodes were right. Found by a drill of [sixteen validators in overload](375-refusing-early.md), and traced by a model.

**How it showed.** The drill broke `acknowledgment` 115 times, with "refused row … for want of funds that it had". A second run, on more crowded cores, did so 98 times.

**What the check saw.** The load sweeps each new wallet 15 s after it has sent that wallet's deposit. In an overload the deposit is not final by then, so the sweep is rightly refused, and its client tries three times.
The check takes the time at which the client heard the last refusal. It calls that false if the funds were final at that node a slot earlier.

**Cause.** The lab's clients read their answers many slots late. A build that logged each step of every such refusal was run four times with the same load, for 34,353 refusals.
The last run broke the check 9 times. **Each of those verdicts came before the funds were final at its node,** by 0.02 to 3.9 s. It was written to the socket within 0.2 s, and read 7 to 8 s later.

| In s, over the four runs | Medians | Longest |
|---|---|---|
| From the pool's verdict to the API | 0.01 to 0.02 | 0.4 |
| From there to the socket | 0.01 to 0.12 | 0.6 |
| From there until the client read it | 1.3 to 8.6 | 31 |

A node thus passed every verdict on within about a second. The answers then lay in the clients' own sockets, up to 11 MB in one, since each of their three threads got an eighth of a core, for a million calls. The same explains the receipts that were 38 s late.

**No answer was wrong.** The pool gives this refusal only as it admits a transfer, from the state of the last block that it has reported, and never for one that it holds. So none follows that node's `pending`.
A sweep that is sent again once its funds are final is paid, as the manual says.

**Left.** The check is unchanged, so a drill whose clients are starved can break it with no fault of a node. Judging by the time of sending would also excuse a node that holds a transfer and then answers from an old state.
To be both right and as strict, the record would need each verdict's time from the node.
The drill's recorder sees only when the pool decides. That time would excuse an API that holds a refusal back until it is false, so it must be the time of the write to the socket, which the lab has no hook for.

**Tests.** `known_b1130_…` in `crates/lab/tests/planted/losses.rs` delays one right refusal. `b1130_…` in `crates/lab/tests/starved.rs` is an overload whose clients hear at once: about 750 such refusals, and none is false.
