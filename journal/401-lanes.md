# Lanes

2027-01-10.

## The problem

[Entry 400](400-where-the-time-goes.md) shows 1,200 validators giving way near 12,000 transfers a second, on hosts where a bare skeleton pays 45,000. Everything about a transfer happens inside a round:
it is forwarded to several leaders, checked by each, coded, relayed, rebuilt and checked by every voter, and only then voted on. So a round grows with its block, and a longer round makes a larger block.

The skeleton spreads and checks transfers all the time, and its leaders only name what everyone has. This entry is about what it takes to do that with real pools, stores, clients, handovers and liars. [lanes.md](../docs/protocol/lanes.md) has the rules.

## The choice that decides the rest: a header still names a body

| Option | For | Against |
|---|---|---|
| The header names batches, and execution skips what fails | Nobody builds a body | New formats for headers, stores, eras, receipts and every verifier. Junk is stored for ever. Votes need certificates of availability, which cost 1,200 signatures a batch |
| **The header names a body, and an unsigned outline says how to make it** | Nothing that is signed or stored changes. A validator that lacks a batch fetches the body as before. Lanes cannot bear on safety | Each voter writes the body and codes it for its root |

The second was chosen. Its whole argument for safety is one type: only `Batch::check_all` makes a batch, and a block that is made of batches must match its header.
A property test shows that what `Draft::take` writes is valid for `Draft::apply` and gives the same state, and a fuzz target does the same with arbitrary rows.

## What a leader cites

The first design had a mark for each lane, "up to batch n", with a digest. One lost batch then holds up its whole lane, and a leader must say what happens to the transfers that a full block leaves over.

Instead a leader tries every live batch, and cites only those from which it took something, by a bitmap of about 16 bytes for a lane. That works because a transfer that is left out changes nothing for any other, which a second property test checks.
A batch stays on the shelf until it is spent or expires, so a full block, a skipped block and a nonce that came early all need no rule of their own. Packers that equivocate need none either: the result does not match the header, and the body is fetched.

Scanning every batch against each final state cost as much as executing it. So each block notes which batches it emptied, and only the others are scanned, from their fourth block on.

## A lane's key

| Option | Verdict |
|---|---|
| Sign batches with the vote key | A pairing for each batch: 400 a second at every validator, and the signer in the path |
| A fresh Ed25519 key that the vote key vouches for | Gives proof that others could check, but a new statement for the signer and the formats |
| **A fresh Ed25519 key, told over the authenticated link** | Chosen. Each validator greets each packer anyway. A lie cannot be proved to others, so each receiver closes the lane by itself |

## Shards and relays

A shard carries its signature and a Merkle path of 16-byte hashes, so that each can be checked alone and the longest message fits 1,280 bytes. Only the first shard of a batch costs a signature check.

The skeleton knows each validator's region. Real validators do not, so each tells the packers its round trips to all 16 of them, and those with like lists form a group. Among 1,200 real processes that sent 27 Mbit/s from each at 30,000 a second, as the skeleton does.
A relay learns its group from the packer's answer. A bitmap of the audience in each deal would take 150 bytes of every such datagram.

A second level of relays, to spare the packer's uplink, was dropped: anyone could then replay a signed shard to them and have it multiplied.

## When a transfer goes again

Sending again on a timer spreads every transfer behind a gap again and again, to everyone. So the pool goes by blocks: a transfer goes again if it could run and was left out, or if its batch has expired and its account has changed.

## What went wrong on the way

- With 5% of datagrams lost, the p99 among 40 was 1.87 s. A missed answer counted against a lane by number, so busy nodes fled to far lanes, and each try doubled the wait. Counting misses as a share of answers, and three prompt tries, gave 1.21 s.
- A job of the ledger's that ran on a checker's thread waited for helpers of another pool, and hung. Such a job now has no helpers.
- Overload filled the lanes with nonces that could not run: [B1401](B1401-lanes-full-of-later-nonces.md).
- Blocks waited behind the lanes' checks on crowded hosts: [entry 402](402-lanes-among-1200.md).

Not built: leaving the check of a packer's signature for the batch's own job. It would save about 18 ms a second, but a forged first shard could then hold a batch's place.

## In the simulator

These are p50 / p99 in ms, on `world`, with 40 MB in a slot unless a row says otherwise. Each ran once.

| Run | Rules 7 | Rules 8 |
|---|---|---|
| 200 on shared hosts, 3,000 a second | 664 / 998 | 676 / 931 |
| 1,200, 1,500 a second | | 701 / 923 |
| 40 that are in no regions, 5,000 a second | | 627 / 869 |
| 40, with 5% lost | | 797 / 1,210 |
| 60 at 5,000 a second, as 15 of one region die | 1,033 / 2,179 | 1,083 / 2,175 |
| While they are down | 839 / 1,145 | 880 / 1,260 |
| As they return | 784 / 1,537 | 761 / 1,076 |
| 40 at 3,000 a second, with 13 saboteurs | 3,333 / 11,789 | 5,373 / 37,766 |

So lanes gain nothing where processors are idle, and are worse under sabotage ([B1400](B1400-a-packers-word.md)). That is why new chains do not get them yet.
`explore --lanes` ran 200 seeds, and none broke a promise.

Seven real processes on ten busy cores paid 30,000 a second at 612 / 844 ms.
