# 621. A compact form for transfers in bulk

2027-01-10.

## The problem

A transfer took 436 bytes into a stream and 898 out, and 2,760 out of a batch. So a link of 200 Mbit/s carried 27,800 a second, or 9,000 in batches, and the target is 60,000.
Nearly all of an answer was paths that overlap, and in a batch the same certificate a thousand times.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Compress the answers | The hashes that a client could compute would still be sent once, and a client must then bound what a liar's answer swells to |
| A binary route | About 160 bytes in where we have 255. But it needs framing, a second way to word every refusal, and a transport for bytes in the SDK, and the link has room at 60,000 without it |
| Check the shared proof itself | It saves some hashes, but is a second verifier, and a wallet must save a whole receipt anyway |
| **JSON with one proof for many, from which the client rebuilds whole receipts** | Chosen. The verifiers are unchanged, so a fault in the new code can refuse a true receipt, and cannot pass a false one |

A client asks in `Accept`. Earlier nodes refuse an unknown query parameter, and compare `Prefer` as a whole, so adding to it would have lost `return=minimal`. A new header could fail a gateway's CORS rules.
A stream begins in plain lines, and turns to Borsh in base64 once the answer's type says that the node reads it. So no request is ever made twice to find out.

The first draft had an object for each transfer. The SDK's guard against dense JSON would have refused a thousand of them, so a bundle has two lists of numbers.

## Measured

`cargo bench -p tessel-node --bench serving -- PROGRAM stream batches`, with one validator and one Rust client on the same four cores, through a proxy of 200 Mbit/s each way. The load lasts 15 s, and the client gives a transfer up after 20 s.
The builds ran in turn, and 71f73975 under version 7 of the rules. The present node had the tests' features compiled in.

| | Runs | Got a receipt | p99 | Bytes in and out, for each that did |
|---|---|---|---|---|
| A stream at 60,000 a second, compact | 3 | All | 0.45, 0.51 and 0.52 s | 255 and 21 |
| The same node, with a client that does not ask | 1 | 61% | Over 20 s | 652 and 1,352 |
| 71f73975 | 3 | 61 to 64% | Over 20 s | 633 to 665, and 1,327 to 1,363 |
| Batches at 20,000 a second, compact | 3 | All | 0.43, 0.44 and 0.45 s | 876 and 15 |
| The same node, with a client that does not ask | 1 | 47% | Over 20 s | 1,868 and 5,991 |
| 71f73975 | 2 | 46 and 48% | Over 20 s | 1,807 to 1,881, and 5,802 to 6,035 |

So the whole gain is the form's. The plain rows' bytes include those of transfers that were given up.

**A lone client is the best case,** since its transfers lie side by side in the block. By calculation, for transfers that are scattered evenly over a block of 12,000:

| A client's transfers in one bundle | 1,000 | 600 | 120 | 12 | 1 |
|---|---|---|---|---|---|
| Bytes of siblings for each | 192 | 237 | 397 | 631 | 938 |

The link has 416 bytes for each of 60,000. So it holds for twenty such clients, and not quite for a hundred.

## Tests

Every choice of transfers from blocks of up to 11 gets its own paths back. A compact batch must equal the plain one, refusals included, in both clients, and neither takes a bundle that was edited.
The fuzz targets `bundles` and `request` ran 765,000 and 716,000 inputs under libFuzzer, for 40 s each, and found nothing.

The SDK's test of odd values first passed for no reason: its receipts lacked their handovers, so every answer was invalid. It now checks the true answer too.

## What is left

- **Batches stop at 28,500 a second,** by their bytes. Their requests are still JSON, and both clients send each twice: once to hear that it is taken, and once to wait. The SDK has only batches, and its own speed was not measured again.
- A follower passes transfers on in plain batches, and the feed has no compact form.
- A client that does not ask still meets [B267](B267-a-backlog-after-a-long-stretch.md).
