# A node that is behind, and its clients

2027-01-10.

## The problem

In [entry 402](402-lanes-among-1200.md) the clients of the slowest hosts were the slowest hundredth. A node called itself `catching_up` only when it was two slots behind.
Until then it said `pending`, and its client waited 1.75 s before it called another. After that it held its answer for a slot, which cost the client 0.6 s of silence.

## How a node knows

| Measure | Verdict |
|---|---|
| The age of its last final block | Rejected. A stalled chain or a wrong clock would make every node refuse |
| The rounds between its head and the last certificate | Rejected. A round is 0.2 s or 4 s, by the chain |
| The time from learning that a block is final until reporting it | Chosen, with 0.3 s. It is just how late its receipts are, and needs no clock but its own |

It does not see a pause while that lasts, nor certificates that wait unread in its inbox. The client's timers cover those.

## Who is refused

| Option | Verdict |
|---|---|
| Everyone | Rejected. A program with one node, or one that waits a slot after any refusal, would be worse off |
| Each transfer once, remembering its id | Rejected. It has the same fault, and needs a table |
| Nobody, but `pending` carries a warning | Rejected. The transfer then enters the lanes twice, once through a node whose state is old |
| Only a client that says `unless_behind=true` | Chosen. Clients say so in their first two calls, if another node is left. So the third call is taken even if every node is behind |

We reasoned about the rejected ones, and did not run them. The API refuses before it checks the signature, and without the core thread.
The lab's clients do the same as the real ones. They treat `behind` as a node that could not be reached, and still wait a slot after any other passing refusal. The SDK's batches do not yet ask for it.

## When to call a second node

**A wrong guess:** we expected a tenth of the validators at a third of their speed to miss the target of 1.25 s. Among 40 simulated at 30,000 a second, the p99 was 949 ms before any change, and is 978 now.

Real processes showed what the simulator's cheap receipts hide. Among 7 with one three times slower, the late transfers were mostly 3 to 13% of those sent in any moment, so probably the slow node's own. They had waited 474 ms between
the block's report elsewhere and their receipt. Another node would have had that receipt at once.

So the patience for `pending` now follows the client's own waits. A prompt receipt takes 2 ms off it, down to a beat and a fifth of a slot, and a late one adds 18 ms, up to the old 1.75 s. It therefore settles where one transfer in ten is sent twice.
[Entry 51](51-a-second-node.md) rejected a learned patience because a node can stretch it. This one cannot pass the old bound. A fixed 1 s was rejected since it doubles the load whenever the chain is slow.
A wallet that pays once has no history, and gains nothing from this. The lab's clients share what they learn for each first node, so its figures are those of clients that pay often.

**Censors.** With a third of the nodes saying `pending` and doing nothing, 1.2% of transfers meet four in a row. Once one node has had its 1.75 s, the next three now get a quarter of that, so the fifth is called at 3.1 s and not at 8.75.
Two calls at once would be as quick, but would cost a transfer that is merely late two calls and not one. The price is on a stalled chain: five calls in the first 4 s, for three. Over 30 s it is nine, for eight.

## Measured

Seven real validators and their clients shared four cores, on `world` at 12,000 a second, which is what those cores carry. One validator was slow. Each build ran once, with leaders of its own draw, and the later ones also have quicker blocks.

| p99, ms | b5f1bac8 | With `behind`, and [entry 495](495-getting-back-under-load.md) | And the learned patience |
|---|---|---|---|
| Three times slower, from 4 to 15 s | 1,197 | 1,137 | 1,094 |
| Twenty times, from 16 to 24 s | 3,372 | 2,026 | 3,769 |
| Three times again, from 26 to 36 s | 1,193 | 1,127 | 1,037 |

The middle row is set by how many rounds the slow validator leads and loses, at 2.4 s each. The last run had two. Counting the seconds next to that stretch, the first row is 1,200, 1,389 and 1,797, and the last 1,806, 1,111 and 1,068.
The peak has not been run on real processes with a slow validator.

Among 40 simulated at 10,000 a second, of which 13 censor, the p99 is now 2.8 s on one seed. It was about 8 s.

In a drill with two of the seven down, the lab said that real clients would have sent 42% of the transfers twice. Its clients never leave a steady node, so they had counted each late receipt as a prompt one. That is mended, and the drill was not repeated.
