# B64. With syncs of 0.5 s and a third down, finality stopped for over five slots

**Seen.** In `starved`, at c8dd121, nothing was final for 32.9 s, with the cores 62% idle. That story held at 1f00fe2. Leaders proposed one to two seconds
into their rounds, and round after round was skipped until the timers had grown.

**Cause.** [B7](B07-a-halt-is-forgotten.md)'s fix synced `data/confirmed` after each write to the store, so a write took 1 s on such a disk, for 0.5 s.
That part of the story was played alone, for 60 s at 50 transfers a second. These are the longest times with nothing final, in one run of each seed.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 1f00fe2 | 10.8 s | 6.2 s | 9.7 s |
| c8dd121 | 22.7 s | 23.2 s | 12.2 s |
| c8dd121, with that one file's syncs not slowed | 8.2 s | 10.7 s | 11.0 s |

**Fix.** The note is still written before anyone can read the write, but a thread syncs it while the next write goes on. That write then waits for it, and fails if it failed.
The same three seeds had 14.4, 15.0 and 13.3 s, on a machine that was busy with other work. At 8c157a5 the whole of `starved` held, with 11.4 s in that part.

**Test.** `a_write_waits_for_one_sync_and_its_note_is_synced_meanwhile`, in the store's `recovery`, counts the syncs. `blackbox/stress/run starved` first showed it.

**Cost.** A power cut can leave the note one write behind. If that very write then rots too, it is taken for a torn one, cut off and saved, and fetched again.
The node [does not answer from below it](B18-nodes-without-stores.md), and evidence has its own file.

**Attacked.** By reading only, an independent attack found that the first fix brought back part of [B12](B12-a-torn-write.md). The note of one write is synced during the next, so one power cut can
lose that note and tear that next write. `Tail::was_confirmed` took a note that was behind the journal for another store's. The torn write was then refused if a page of it
could not be read, or if its body imitated a batch. A note that is exactly one write behind now counts. `nor_does_one_whose_power_cut_also_took_the_note_of_the_write_before` fails without that.

Nothing else was found. A write is not seen until the note before its own is synced, so no more than one reported write can pass for torn. A sync that outlives its store writes nothing, and the next start
makes a new file. If it fails, nobody hears of it, and the note is one write behind.

**Found by** the check of the promises.
