# B2250. A rewound node showed the handover that was given up

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A chain had once recorded a lone offence. Its validators gave up blocks that included a handover, by the runbook. Every node went on showing that handover, so `tessel send` called their proofs false. A stranger halted the chain with its certificate and a new block's, both from the API.

**Cause.** Each start saved all handovers in `data/evidence`, and a store with fewer showed those. A rewind did not touch that file.

**Fix.** A start takes from the file only the handovers that lead to its cases, unless one proves a fork. And a rewound store names the closing block that it gives up. A start that finds that block in the file sets the whole file aside, and keeps what came before. Evidence that halts is never set aside. See journal/721.

**What it costs.** One more pass over the handovers, at a start whose store is behind its evidence.

**Not mended.** If the offence is of the epoch that is given up, or is a spent fork, and the node is given a store that no rewind wrote, or that 0.4.0 rewound, it shows the handover until the next one.

**Test.** `b2250_…`, in the store's `recovery`. Two fail without the fix, and the third guards the halt.
