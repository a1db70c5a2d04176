# Trusted checkpoints, and two round trips fewer

**The problem.** S6 has a new node check a certificate for each block, at over a millisecond each: ten hours of processor for a year.

**The design.** The operator gives a file with one header and its two certificates. The node anchors it, and is then a node that is far behind, which takes a snapshot as any other.
The earlier headers come by the same requests and checks as later ones, 512 rounds a beat, and link up by their hashes. The hole is read off the store, so a kill loses nothing.

| Question | Answer |
|---|---|
| Why a file, and not a hash? | A hash needs a phase in which the node has nothing to check against, and still takes a header and two certificates to end |
| Why both certificates? | Any branch that passes the block without holding it has a link that conflicts with one of them. So a false checkpoint gives evidence |
| What may it report? | The checkpoint's descendants, and those of its ancestors that it has filled in |
| What if the history conflicts? | A header cannot, since its child names it. A certificate can: it is compared with its neighbours as it comes, so a fork in the hole is proved when the hole is filled that far |
| What may a validator sign? | Nothing new. Its head is the genesis until it has a snapshot, and L12 goes by the head |
| Why only an empty store? | There would be several holes, and blocks that S7 keeps could lie in one |

Real processes on loopback, on three busy cores: four validators with real signatures, 400,000 accounts and empty blocks. One run.

| A chain of 1,000,000 blocks, or 11.6 days | Follower | Validator with no record |
|---|---|---|
| From the start until it serves | 4.6 s | 5.8 s, and signs after 7.8 s |
| The same after `kill -9` with the hole open | 1.5 s | Signs after 7.9 s |
| Headers filled in a second | 504 to 513 | 509 to 513 |

At height 31,536,128, a year, they served after 4.8 and 6.9 s. That chain had only its last 10,000 blocks, so their holes stayed open there.
In the simulator, 121 random scenarios with a wiped disk were given checkpoints, 113 took one, and none broke a promise.

**Extrapolated:** that peers with a year's store serve as fast, and that its hole takes 17 hours. At the peak a node also
executes up to 255 blocks after the snapshot. Certificates of 1,200 validators cost more to check. Holes were filled to the genesis only on short chains, in the tests.

## Far behind

[Entry 53](53-pulling-pieces.md) left `far-behind` late on half its seeds. Its traces showed two causes:

1. **The first round trip only learned how far behind the node was,** and its processors idled through it. Now it asks for every round that its clock allows, but only
   of peers that answer no poll. So a chain that has merely stopped pays nothing.
2. **The state that it was fetching vanished** as soon as the chain moved on, so it began again with a saved snapshot, and 200 bodies after that. Now peers serve a state at
   which the chain stood for two slots for four slots more, and the asker keeps to it.

| Seconds until every validator has a new final block | Seed 2 | Seed 3 |
|---|---|---|
| Before | 21.3 | 20.2 |
| With the first mend | 20.5 | 18.3 |
| With both | 13.0 | 12.9 |

With the simulator's inbox, seeds 11 to 13 took 12.4, 19.0 and 18.7 s. After the last mend below, seeds 1 and 12 took 16.1 and 16.6 s: in each, one or two of the ten still fell back on a saved snapshot.
Seeds 14 to 17, which were not looked at before, took 12.5, 14.2, 12.8 and 13.2 s.

Among 1,200, the best of eight peers drawn at random was seldom one that was known to answer. Those are now added to the draw, for up to 16 requests each. Colluders who answer for headers and not for pages would undo that gain.

**The siege's slowest row is still missed:** 13.1 to 13.9 s in four runs on three busy cores, against 15.1 s before and a target of 12.4 s. Every page is needed, and half of those asked are
silent, so the state takes three passes. **A mistake on the way:** far headers could come a second before any poll's answer, so the node aimed at a block that was not the last. On `world` that
took 19 s for 3 s, in one run of four. Now polls go with them. Preferring helpers on two tries in a row was tried once, before that mend, and took 33 s.

**A third that restarts together** (8 of 33, simulated at the peak, after a minute away, one seed) was level after 4.3 to 4.8 s. It signed within 0.11 s of the certificate that L12 waits for, at 5.3 s.
So catching up added nothing there. The simulator takes no time to load the state, which on a real host means executing up to 255 blocks before the first question.
