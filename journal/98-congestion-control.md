# Congestion control for catching up

**The problem.** A node asked again every 400 ms for all that it lacked, at up to 200 Mbit/s, whether or not anything came. Peers charged it for each repeat and then dropped
its requests in silence ([B188](B188-a-ration-spent-on-repeats.md)). On a thin link most of what they sent was lost, unless the operator had set a pace ([entry 70](70-doubled-keys-and-thin-links.md#a-thin-link)).
That entry gave the reason for having no controller: loss and delay are what one would go by, and colluders can make both.

## Against QUIC

35 MB, which is a state of 400,000 accounts, in simulated time. Each peer sends 100 Mbit/s over a round trip of 100 ms. Ours is the model in `sync/asking/tests.rs`. quinn 0.11 ran on a socket of
the same model, in a throwaway that is not kept. Its connections were open already, each peer just streamed, and nothing was checked, all of which favours it. Each figure is one run, and the brackets
say how much the link dropped, for each 100 bytes needed.

| Seconds | Ours | quinn, Cubic | quinn, BBR with a first window of 100 kB |
|---|---|---|---|
| A wide link, 3 peers; 30 | Under 2.5 for both | 1.8; 0.9 | 1.7; 0.7 |
| 20 Mbit/s with a queue of 64 kB, 3 peers | 15.6 (10) | **15.0 (1)** | 14.7 (189) |
| The same, 30 peers | 15.6 (12) | **14.5 (5)** | 14.4 (163) |
| 5% lost; 30%, 3 peers | 3.2; 4.6 | 179; over 300 | **1.9; 2.3** |
| After 12 s in which nothing arrives, 2 peers | **Under 3** | 14.7 | 7.9 |
| A round trip of 3.8 s, 3 peers; 30 | See below | 49; 32 | 22; 9.3 |

Each of quinn's controllers is better than ours at one thing, and unusable at another. Both need several round trips to start, and back off their probes while a link is cut. Promise 5 has room for neither:
on links of 1.9 s the siege's node gets its headers *and* such a state in 10.8 s, with half of the signers silent. TCP was not measured. Linux runs Cubic by default, so we took that column for it.

## The design

**Each peer has a window,** which only its own answers move, so colluders can close none but their own. It starts at two requests, doubles while answers are prompt, shrinks behind a standing queue, and
falls back on silence. That alone mends B188, and a thin link with a long queue among few peers. It is kept apart for each state and for bodies: with one window for all, the pages of a state that nobody has
would keep new requests waiting for 100 s (calculated). Headers have none, since a skipped round brings no answer. On slow links only silent peers are bound.

**The pace of all requests follows loss, but as a trial.** Windows cannot protect a thin link from 400 peers, whose first windows come to 18 MB.

| Signal | Why not, or how |
|---|---|
| The least queueing delay among all peers, which colluders cannot raise | Among 1,200 most peers are new, and their first answer defines their base. A standing queue is then invisible. Not built |
| The spacing within one answer, which colluders cannot widen | Jitter and a crowded peer widen it, and a busy core thread closes it. Not built |
| A multiple of the delivered rate, as in BBR | Half silent and 30% lost each way needs a gain of over 4, which floods a thin link. The table shows that of BBR |
| **Pieces missing from answers that began** | Built. Over two thirds of those who answer must lose some. The pace never goes under half of what the link has carried. If the loss stays, it was noise |

**A server charges sending and reading apart, and lets an overdrawn asker wait.** One account charged a body three times among three peers, once for each that cut it into shards. The new figures are as near to
the lab's bounds for one peer as is safe. Debts are paid off at a share of those who owe, so a lone asker among 1,200 gets 1 MB a second where it got 83 kB.

## What went wrong on the way

- **Steps that doubled** found the link's speed quickly and overshot it by as much again. They lost 19, 17 and 25 for each 100 among 3, 30 and 1,200 peers. A fixed eighth loses 10, 12 and 20, and is 2.4 s quicker.
- **5% of noise held the pace down** for 5.5 s in place of 3.2, since eight answers are sometimes clean by chance. Now any loss at the lowest pace ends the trial.
- **Colluders who were the first eight to answer** passed for everybody, and 20 peers took 5.1 s in place of 3.4. The losers must now also be most of the known helpers, up to eight, and the floor rises with each piece.
- **The quicker ration for reading starved high-numbered peers.** With slow workers all debts were paid before the next turn, and the tie went to the lowest number. An old test caught it. Ties now go to whoever was served longest ago.

## Measured

Real processes, on four cores of a machine that was shared, and at times heavily overloaded.

| | bc055182 | Now |
|---|---|---|
| The next final block after 12 s of loss towards a needed validator | 27.2 and 23.0 s | 2.8, 2.9, 2.8, 2.5 and 2.5 s |
| The same with no loss | 3.1 s | 2.3 s |
| Datagrams dropped at a link of 20 Mbit/s with no setting, in the simulator | Over 30% | 11% |
| `siege`: 2 MB on `world`; with 30% lost; on links of 1.9 s | 0.48; 1.54; 4.06 s | 0.47; **2.02**; 4.05 s |
| `siege`: 1,200 blocks on `world`; with 30% lost | 3.6; 7.1 s | 4.2, 3.7, 3.4; 9.1, 6.8, 7.0 s |
| `siege`: the same on links of 1.9 s, with no signer silent; with half | 10.8; 10.9 s | **15.8**, 10.8, 10.7; 10.9, 10.8, 10.8 s |
| `siege`: slow and lossy; crowded | 27.8; 0.52 s | 28.6; 0.53 s |

The first of each three ran under a load of over 100 on 32 cores, and its 15.8 s missed the target of 12.4. Twice as much came in that run. We did not trace it, and bc055182 was not run under the same load.
The 2.02 s is most likely the trial, which costs a noisy link a round trip at a lower pace.

## What is left

- The pace starts full. Among 1,200 peers, a link of 20 Mbit/s with a queue of 2 MB shows no loss for 0.9 s, and then drops 27 MB.
- A peer gives 90 MB and then 1 MB a second, since the lab's meters allow no more. Among four, a state of 10 million accounts takes over three minutes (calculated). A bound of "one state more" would lift that.
- Followers have no windows here. Their links are TCP.
