# 155. The SDK across handovers, and its statements

2027-01-08.

## Handovers

The client refused any chain with epochs ([B240](B240-what-cannot-follow-a-handover.md)). Once any chain can vote itself new parameters, that would stop every exchange at the first change.

`Nodes` now holds a `Chain` for each verified epoch. Every proof already went through `ask.complete`, so that fetches the missing handovers, and returns the chain to verify against.
What the client returns carries its handovers, as one frozen list that all proofs of an epoch share. The journal holds none.

| Question | Chosen | Other options, and why not |
|---|---|---|
| What does `minBeat` mean once beats change? | A beat of the chain that the client was given, compared as a time | A beat of the latest epoch. Every documented program passes `chain.beatNow()`, which after 4 beats became 20 would have taken a proof from a fifth of the chain's age |
| What does the queue store? | Each fact's beat, and the beats in a slot of its epoch. The books compare the quotient | Slots alone lose the order within one, which decides whether a proof could hide a payment. Heights are missing from old facts. An epoch's number would need a node to open a journal |
| A fork across a handover | The search runs in the last epoch that both branches share, with a closing block's certificates for a side that has left it | Stopping without evidence, as the Rust feed does |

**A wrong guess.** The first search asked the node that showed the other branch for the handover into the cursor's epoch. A branch that never closed has none, so the feed waited for ever.
The test has all four cases: either branch has handed over, both have, or the cursor is at the closing block.

A block of a later epoch on the other branch looks forged to a client that already holds its own handover. It is then the nodes' evidence that stops the feed.

**The bridge** still cannot follow. Its relayer's feed now passes a handover, so it marks later deposits, raises an alarm, and `refunds` lists them. `bridge check` asks no node, and cannot know of a handover.

## Statements

The checks are those of [the guide](../docs/use/statements.md#what-is-verified). What differs from the Rust client is that the SDK fails over by itself.

- An audit of the whole list fails only at its end, and cannot say which node left something out. So a history comes in stretches of 500 entries or more, each from one node and closed by proved balances. That costs one more request for each page.
- The account is first looked up at every node, so one liar cannot make a history empty. A watch cannot wait for an account to exist, so it turns to the next node after each statement while one is missing, and reads the history of an account that proves to have been denied.
- A watch reads the stream only up to its next balances, and then connects again. That keeps the bounds on a request's time and size, and works with `fetch`.
- **A wrong guess:** that balances come after each page. They come only at the tip, so a watch that was far behind would never have got there. After 2 MB it now reads the histories up to where the stream had got.
