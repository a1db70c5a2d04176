# B42. A made-up header made a node allocate 15 GB

**How it showed.** A quorum's stray header claimed 4 billion accounts. A node that was shown it made room for every page of that state, and aborted.

**Cause.** A snapshot is fetched before its header is linked, to save a round trip, and the table of its pages was made at once.

**Fix.** The table reaches at most 131,072 pages beyond those that have come and been checked. So memory follows what was sent, and not what was claimed.

**Test.** `a_stray_header_takes_no_memory_for_the_accounts_that_it_claims`, in `cluster`.

**Cost.** None below 2 million accounts. Above that, no more than 2 million are asked for at once.

**Attacked.** An independent attack read the fix, and found no way to take memory by a claim alone. It did not try culprits who also serve the pages of a huge state, which a node keeps as they come.

**Found by** the audit of halts, at 1f00fe2.
