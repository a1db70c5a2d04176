# B512: each read of an old body started a thread

**How it showed.** A statement of 1,000 entries in 1,000 blocks took 0.7 s, and several seconds once payrolls had moved those blocks from the log into eras.
A page then held about 20 blocks where it had held 400, and the node used 10 ms of processor time in each page's 100 ms.

**Cause.** So that a hung disk holds up nobody ([B253](B253-a-hung-disk-of-eras.md)), each read had a thread of its own, which is two for a block. On a busy host a new thread waits milliseconds for a core.

**Fix.** Each caller keeps its reading thread, and drops it only when a read is given up.

Four validators and the clients shared three cores of a machine with a load of about 100. The two builds resumed one chain in turn, three times each, and each client asked twice. The newer build also had that day's other changes.

| Seconds, least to most | Before | After |
|---|---|---|
| HTTP, with nothing verified | 0.64 to 2.66 | 0.22 to 0.41 |
| The Rust client | 0.72 to 3.13 | 0.52 to 0.81 |
| `tessel history` | 1.14 to 2.54 | 0.53 to 0.90 |
| The SDK | 2.97 to 6.67 | 1.28 to 1.68 |

**Cost.** One idle thread for each thread that has read an old body. We did not measure an idle host, where the gain should be much smaller.

**Test.** `b512_one_thread_makes_all_of_a_callers_reads_of_old_bodies`, seen to fail without the fix.
