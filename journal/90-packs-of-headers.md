# Packs of headers

**The problem.** Every node keeps every final header and justify certificate, since any of them may be needed to prove a fork. Among 1,200 validators that took 1,450 bytes a block: 229 GB a year at five blocks a second.
A start also opened every table of the database.

| Layout | Bytes a block | |
|---|---|---|
| The database: a header, two certificates and three keys | 1,450 | Measured earlier |
| A flat file of headers, with one finalize certificate in 16 | 508 | Calculated. It needs code that takes a certificate out of a header and puts it back, for each version of the header |
| Pages of 32 rounds in zstd, with all certificates, and the place of each body | 903 | Measured. The newest two packs are like this |
| **The same, thinned, and with one copy of each justify certificate** | **454** | Measured: 14.3 GB a year at a block a second, and 72 at five |

[Parity](89-an-append-only-log.md#faults), which came later, makes them 918 and 462. All are from `cargo bench -p tessel-store --bench year`, with random signatures, roots and bitmaps. zstd finds the repeated hashes and certificates by itself, so the store knows nothing of a header's encoding.
A page is decompressed to read one header, and the last 16 stay in memory.

**A wrong guess.** The plan took the stored justify certificate to be the one in the next header. But a node keeps the first that it sees, and the leader carries its own first, so the signers may differ. The benchmark makes them differ always.
The second copy then costs a bitmap and a signature, about 230 bytes. So thinning replaces it by the carried one. The replica verifies that on every way in today, but a quorum that forks could finalize a header with a false one,
and one missed check would then destroy the only proof. The fold therefore verifies it again, in a batch for each page, and keeps both if that fails or if the opener gave no validator set.

**Packs are by round, and are rewritten.** An append-only file by height would be simpler. But a node that starts from a checkpoint fills in headers downward, and a certificate of an abandoned block can come a year late.
With a file for each 4,096 rounds, both are the same merge, and a look-up by round needs no directory. One by height is a binary search over the packs' tables, 16 opens after a year. Unchanged pages are copied as they are.
The rewriting costs up to 4 MB for each segment, which is about 2 bytes a transfer at the peak.

**An attack, found by reading.** Once a finalize certificate is thinned out, the replica no longer knows it, and takes it for news. A validator could send one from each old pack, and a fold would rewrite 2 MB for each 330 bytes.
Now the writer drops a certificate that a fold would drop. One that fills a real gap still costs a rewrite, once.

**A start** on a store with the 38,496 packs and eras of a year at five blocks a second: 37, 35 and 37 ms, with the files in the page cache, and then 0.2 ms for the proof of an old block. Each pack and era there has one block, since a year's would take 72 GB. A start lists the eras, and reads the two ends of the packs.
`a_start_reads_no_more_of_an_old_chain_than_of_a_young_one` counts the bytes.

**The cost.** A receipt for a block that is over 4,096 to 8,192 rounds old has up to 15 more headers. Where certificates were lacking already, it may have more. The API no longer knows who signed most old blocks' finalize certificates.
