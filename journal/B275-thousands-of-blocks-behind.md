# B275: thousands of blocks behind

**Mended for votes,** except after a reboot, by [entry 181](181-presuming.md). **Open for reports.** What follows is from before that.

A validator that returns must fetch every header that it missed, and verify a certificate for each, before it votes. A snapshot spares it only
the bodies. With twenty beats a busy chain makes five times as many, so the absence that it can make up within five slots is a fifth as long wherever
the processor or the link is the limit. It is [B58](B58-twenty-minutes-behind.md) again, sooner. It costs time only.

Found by `a_needed_validator_that_missed_five_minutes_checks_few_certificates_on_both_workers`, whose processors are 80 times slower than real ones: with
twenty beats, finality resumed after 22.9 s. On a link of 1 Mbit/s, a trace showed 75 headers a second, and so 9.5 s for an absence of 150 s.

What was mended is in [entry 125](125-twenty-beats.md): the number of round trips, and the pace of headers. What is left is the work for each block.

**Not tried:** headers under a finalize certificate are proved by their hashes, so their own certificates could be verified after the validator has
voted. But the store and the comparison that finds forks take only verified certificates, and a validator looks in them for votes that its record lacks
before it signs. Voting from a recent final header, and filling the hole afterwards as a node with a trusted checkpoint does, would mend thin links too.

**Tried, and failed:** `a_needed_archive_votes_at_once_and_loses_no_body_by_that` resumed after 10.17 s, with 10 allowed. Its trace has headers at 130 a second until 5.5 s,
at a third of that until 8 s, and then 1.5 s between resuming and the first vote. I guessed that the three copies of the last headers were the cause, and left them
out on a thin link. It resumed after 10.16 s, so that was not kept. The slow stretch may be the snapshot and its bodies, and the last 1.5 s were not traced.

**What mended that test:** a node that will pass over blocks drops fifteen of their sixteen finalize certificates, but they were sent all the same. It now asks without them, and counts on
the smaller answers in its pace. That took the two cases to 8.6 and 9.0 s. Without the change to the pace it gained next to nothing.
