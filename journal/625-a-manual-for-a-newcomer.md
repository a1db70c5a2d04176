# 625. A manual for a newcomer

2027-01-10.

**The problem.** [Entry 503](503-room-in-the-manual.md) made room for new features, and they used it up: the manual had 38,929 of its 40,000 words. A model that read it as a newcomer would found four kinds of fault.

- Rules that only their author could unpack, such as "A validator that is sure, or has a mirror, signs without this wait".
- Words with several meanings. *Terms* were an epoch's validators and parameters, a leader's time in office, and a payment's payee and amount. A *witness* was a validator or a block, and a *lane* carried transfers or was a queue.
- Known issues whose symptom or remedy was "The same", which breaks whenever a row is added above. One open bug, B1446, was not listed.
- Figures from before lanes, under the words "the latest figure for each claim".

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| Where do the words for whole sentences come from? | The old figures below, and a changelog that is sorted by what its reader must do | A higher limit, which would end the search for repeats. More pointers into the source, which 503 already took as far as a reader can follow |
| How is the plot kept true? | `docs/images/plot.py` reads the table in the page, so each figure is written once | A data file, which would hold every figure a second time. An SVG that is edited by hand, whose pixels nobody checks |
| Which commit is 0.4.0, if a commit cannot name itself? | The last one on `main` with that version. The next release writes the hash | A tag, which a copy of the repository may lack. The commit that adds the row, which the next fix makes false |
| Should the code be renamed to follow the glossary? | No. The manual gives the code's name where they differ | `Terms` is a field of the formats, and cannot change |

**A rewording can change a rule.** I turned "both its certificates" in S3 into "justify and keep", where the second is the finalize certificate. Reading [that rule's entry](181-presuming.md) caught it, and no test would have.
The protocol's pages were compared with the code's constants and documentation, and not with each line of it. The rules of liveness had never said which links are *quick* or *slow.*

## Figures that left the manual

These are all from before lanes, and were not measured again. One shared core was free for that, and it went to [the table of recoveries](626-recovery-with-lanes.md). [The smaller benchmarks](runs/simulations.md#the-store) have the details of most.

| The store and the state | Figure | `cargo bench` |
|---|---|---|
| Bytes that the store writes for a transfer | 103 | `-p tessel-store --bench peak -- 4096 2048` |
| A write that a vote waits for | 0.6 ms, and 7.4 ms at p99.9 | The same |
| An old header with its certificates, among 1,200 | 462 bytes | `-p tessel-store --bench year` |
| Opening a year's store, cached, without its accounts | 37 ms | The same |
| A look-up among two billion index entries, cached | 0.2 ms | `-p tessel-store --bench index -- FOLDER 2000000000` |
| A start with 10 million accounts | 0.8 to 0.9 s and 0.9 GB | `-p tessel-node --bench accounts -- ACCOUNTS` |
| With 100 million, against a target of 8 s | 8.4 to 12 s and 7.3 GB | The same |
| A follower joins an idle chain of 100 million, at 200 Mbit/s | 318 s | [Real processes](186-a-hundred-million-accounts.md#joining) |

The clients had eight cores of a shared virtual machine, and a devnet of four validators on the same cores. `sdk/test/speed.drill.ts` measures the SDK's.

| The clients | Time |
|---|---|
| `tessel pay`, 50,000 rows | 2.5 to 3.1 s |
| `tessel history`, 300,000 entries | 4.6 s |
| `tessel request`, with a genesis of 1,200 | 16 ms |
| Opening a key file that has a password | 0.9 s |
| Making a key for two of three holders, and signing with it | 0.13 s, and 0.07 s |
| The SDK's queue, 50,000 orders | 14 to 17 s, and 600 MB |
| The SDK's feed, catching up | 280 empty blocks or 70,000 transfers a second |
| The SDK, checking a genesis of 1,200, and then a receipt | 1.8 s, and 2 ms |
