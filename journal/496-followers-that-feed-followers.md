# Followers that feed followers

2027-01-10.

## The problem

At 30,000 transfers a second, a follower of 71f73975 took 1.5 to 1.9 times the bodies' bytes, and four in a row were 1.4 s behind.

It polled five times a second without waiting for the answer, and each poll asked for every body after the last that it had checked. Requests for headers brought bodies too, and a body that had come and was being checked was asked for again.
Each hop also waited for its own timer, and 0.4 s more whenever its upstream had a header and not yet the body.

## The design

- Only bodies of up to 3.5 kB go with polls and headers. A larger one is asked for by itself, and not again while it is being checked. The upstream decides that, so old followers gain too.
- An upstream holds a poll until its next final block, and a request for a final body until it has checked that body, for a quarter of a slot at most.
- A follower polls again at once at the upstream that brought the last news. Its timer still polls the others.

The other design was one outstanding poll that carries the bodies. It saves a round trip for each hop, but needs a rule for when to give up on that poll, and repeats bodies whenever that rule is wrong. We did not build it.

The prompt poll first went to a random upstream, which wastes half of them if one of two is dead. `a_peer_that_drips_bodies_delays_only_the_first_few` failed with that, and passes as it is now. We did not trace why.

## Measured

One validator, its followers and the clients shared four cores, on loopback, under rules 7. Each ran once, in turn with 71f73975. The later build also has [the quicker block](445-a-block-after-its-signatures.md) and the quicker tree, which probably account for most of the last row.

| At 30,000 a second | 71f73975 | Now |
|---|---|---|
| Bytes for each follower, with TCP and IP, over the bodies' | 1.48 | 1.06 |
| The first follower's lag, median and most | 0.21 s, 0.48 s | 0.05 s, 0.09 s |
| The fourth's | 1.42 s, 1.94 s | 0.14 s, 0.24 s |
| Catching up on 750,000 transfers among 30 million accounts, over 200 Mbit/s | 88,000 a second | 168,000 |

Distance adds one and a half round trips for each hop. We did not measure that, nor 100 million accounts.

## Joining

The status and the log now say how much of a snapshot has come. **That joining ends at the peak is not shown.** In the one run, a follower had 68% of 10 million accounts after 59 s, when the load ended. The link needs about 23 s for all.
A compiler and a simulation shared the four cores, and the validator paid only 17,700 a second. The download began after 13 s, ran at 100 to 135 Mbit/s once the compiler had gone, and fetched bodies beside it whenever it seemed stalled.
