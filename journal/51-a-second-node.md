# When a client calls a second node

*First written on 2027-01-05.*

## The problem

The SDK waited 22 s at a frozen node, `tessel send` knew one node, and only the lab's clients called a second, after 6 s, by code of their own. With one of
a wallet's four nodes frozen, the SDK's p99 was 26 s. The prototype of rounds had shown that clients who wait 6 s double the waits under attack.

## The policy

[docs/api.md](../docs/use/api.md#calling-a-second-node) states it. `crates/client/src/failover.rs` has it with no IO, for the Rust client, `tessel send`, drills and the simulator. The SDK has its own copy.

| Question | Chosen | Rejected |
|---|---|---|
| How long to wait on "pending"? | A block's interval and 3/16 of a slot, from the genesis: 1.75 s or 4.75 s | A flat 1.5 s would resend most transfers at one block a slot. A learned percentile can be stretched by the very node that it is to catch |
| How to tell frozen from pending? | The first request does not wait, so 0.6 s of silence is enough. (It was 1 s, and the figures below are of that. With a third frozen, 0.6 s took 0.4 s off the p99.) It costs each payment a second request | One long request, after which a frozen node costs the whole 4.75 s |
| Who has worked? | Only the node that was called last | Whoever brings the receipt. A censor has it as soon as the node that did the work |
| When to move home? | Whenever the home makes the client call another, to the node with the fewest such strikes in a row | A rate of failures for each node: one slow block delays thousands of calls at once, and makes every node look alike. Staying while the others' records are worse: a node could serve one call in a hundred |

We reasoned about the rejected ones, and did not run them.

## Real processes

Four validators on one machine, one block a slot, and five payments a second from fresh wallets (two for `tessel send`). The first node is frozen by SIGSTOP 20 s into a run of 60 s. Once each.

| p99 wait | Healthy | One frozen | Extra submissions, frozen |
|---|---|---|---|
| The SDK before | 4.0 s | 26.2 s | 108 of 300 |
| The SDK now | 4.0 s | 4.0 s, and 8.0 s at worst | 6 of 300 |
| `tessel send`, which starts at the frozen node each time | 4.0 s | 5.0 s | not counted |

## Simulated

40 validators on `world`, 200 transfers a second for 180 s, seeds 7101 and 7102, which were not tuned on. p99 waits in seconds, by `second_node`. `late` is the lab's old 6 s.
The runs with one block a slot are of the old rules, and those with four of an early build of the rounds.

| | One block: `soon` | `late` | `never` | Four blocks: `soon` | `late` | `never` |
|---|---|---|---|---|---|---|
| Healthy | 4.3, 4.3 | | | 1.4, 1.4 | | |
| 10 frozen for 120 s | 5.1, 5.3 | 5.1, 5.3 | 112, 121 | 2.5, 2.6 | 2.5, 2.9 | 110, 118 |
| 13 censor | 20.9, 15.0 | 22.3, 16.4 | unpaid | 5.3, 5.4 | 15.7, 10.3 | unpaid |
| 13 run `sabotage` | 20.4, 22.1 | 22.1, 22.5 | unpaid | 8.7, 9.9 | 19.1, 13.8 | unpaid |

**Extra traffic.** On the healthy chains, none of 36,000 transfers outlasted the patience. Real hosts are slower: at a p99 of 1.8 s, a little over 1% would.
Under attack with four blocks a slot, the lab's clients sent 22 to 39% more submissions, about as many as with `late`. Real clients would also have resent another 22 to 55% of the transfers at least
once, since they cannot tell a bad leader from a bad node. Nothing but the growing patience bounds this on a chain that is overloaded, and we did not measure that.

## The lab stays stricter

Its clients never leave a node that the scenario does not disturb, so no second node can hide a loss. The report counts those cases as `withheld`. Each row also starts at the
node that it names, and waits a slot after a refusal. So the lab's waits are those of wallets with no memory, and a real client's should be no longer.
