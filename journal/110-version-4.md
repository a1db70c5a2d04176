# 110. Version 4 of the formats

2027-01-08.

**The problem.** Nothing that was signed named a set of validators. A slot's 2 MB was a constant, and its blocks were four at most, so no chain could carry over 6,800 transfers a second or change anything.
Verifiers and the bridge's contract fix these bytes for good, so they were to change once, for all that is planned. A chain of version 3 had to carry on.

**The choice.** Version 4 only adds fields, and verifiers take every value of them. Validators take one, in `Header::follows_rules`, until a rule exists. So later rules need new nodes, but no new format.
[formats.md](../docs/protocol/formats.md) has the bytes.

| Among 1,200 validators | Borsh | JSON |
|---|---|---|
| A header of version 3 | 490 | 1,200 |
| Version 4 | 533 | 1,326 |
| With `heard` | 687 | 1,637 |

A proposal with `heard` and an inline body fits a datagram, and so does a block of history. `Message::Justified` with `heard` and a body of over 400 bytes does not, and is sent as two.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does a decoder tell the versions apart? | Four zero bytes in front, since no block has round 0. Stored bytes stay valid, and the contract skips a prefix and keeps its offsets | An enum's tag, which would rewrite every stored header. New values for the tag of `parent_certificate`, which no other verifier could describe as a plain struct. A suffix, since the contract finds fields from the end |
| Who was heard | An optional bitmap. If attendance is a union over some rounds, only a leader who adds somebody need write one | A bitmap in every header: 154 bytes, or 24 GB a year at five blocks a second. A list of the absent, which takes 800 bytes when a third is down |
| What cuts a body into shards? | The rules' version of its epoch, which every function that names a body now takes | A tag in `BodyRef`. A shard of version 3 fills its datagram to the byte, and a tag in the length's top byte would give one hash two spellings |
| A hash of the plain body as well | None. The first shards are the body itself, so the path of the last one ties it to the root with no erasure code | 32 bytes more in each header. In each shard they would cost 6% of the data at every other depth |
| A commitment to all earlier headers | `reserved`, which takes one byte until it is used. `Terms::blocks` serves old receipts | 32 bytes in every header for a rule that nobody has written. The bridge has [watchers](101-a-bridge-that-fails-closed.md) instead |
| A state root that lags, for speed | No. A prototype reached 35,000 transfers a second among four without it | It would change what receipts and proofs of expiry mean |
| Kinds of operation | Only their framing. No verifier reads a body, so the rules can define them | Six types with no code to run them |
| Counters of 64 bits | No. A beat lasts 27 years at 20 in a slot, and 13 at the limit of 40 | |

**For 30,000 transfers a second** a slot needs 9.1 MB, or 456 kB in each of 20 blocks. The limit is 80 MB. A simulation of four validators with 20 blocks and 24 MB paid 12,000 a second, with a p99 wait of 364 ms on `lan`.
The pool's measure of a crowded slot and its allowances now follow the slot's bytes. The clients' patience stays at a quarter of a slot or more. No other constant that counts blocks was tuned.

## What it costs

Shards of a multiple of 64 bytes are shorter, so there are more of them.

| Body | Shards in version 3 | In version 4 |
|---|---|---|
| 125 kB | 240 | 244 |
| 498 kB | 956 | 974 |
| 1 MB | 1,978 | 2,084 |
| 1,998,000 bytes | 4,078 | 4,460 |

The last row crosses 4,096 shards, and so needs one more hash in each path. Twelve more bytes in a datagram would avoid that, and only eight could be saved.
In `shared-links`, on seeds 2 to 4, the p99 wait was 2.77, 2.85 and 3.04 s in version 3, and 2.68, 2.58 and 2.66 s in version 4. A validator sent 5.3 to 5.6 Mbit/s, and then 5.5. The leaders differ, so that shows no loss, and no gain either.

## Version 3 carries on

- Its vectors are unchanged, to the byte.
- A simulation of ten validators, with crashes and an equivocator, wrote the same files as bc055182 did. That was before other changes to the rules.
- A devnet that bc055182 had founded resumed under the new program. Each program's `tessel verify` took the other's receipts, and the old `tessel send` paid through a new node.

## Surprises

- **Leaders are drawn from the chain id,** so every seed now tells another story. We feared for dozens of tests. Three in the lab changed their outcome, four of the replica's, and the transcripts. They [stay on version 3](changed-tests/formats.md).
- **A batch of receipts outgrew the Rust client's bound** on lists and objects, since each header has two more. A test caught it. With `heard` in every header, the worst batch among 1,200 is also close to the client's 16 MiB.
- A room of at most 2 MB was implied by the slot's, in five verifiers and the spec. Each now says it.
