# 448. Wake-ups, page faults and new threads

## The problem

Among 1,200 on shared virtual hosts, nearly half of a host's busy time was in the kernel. The receiving thread alone took 28 ms a second at 3,000 transfers a second, and 38 at the peak.

## Reading less often

[Entry 138](138-the-cost-of-a-datagram.md) reads every 0.75 ms while datagrams come densely. Shards mostly come less densely than that, so each woke two threads.
The pause is now 2 ms, unless the last read brought something urgent. There is none after a read of over 64 kB, or on a quiet socket.
By `cargo bench -p tessel-network`, twice each in turn:

| One datagram every | µs to receive it, before | After | Wake-ups for 4,000, before | After |
|---|---|---|---|---|
| 150 µs | 27, 25 | 11, 13 | 1,181, 1,183 | 486, 500 |
| 300 µs | 34, 39 | 17, 21 | 1,901, 1,994 | 780, 790 |
| 1 ms | 57, 71 | 57, 51 | 4,000, 3,996 | 2,351, 2,137 |

**It costs latency.** A vote or a certificate that comes amid shards waits 1 ms on average, and a transfer's path has about seven such hops. Drills of four could not tell that from their noise.
The kernel could steer urgent datagrams to a socket that wakes at once. But their lengths overlap those of small shards, and nothing else in the clear tells them apart.

Sealing or opening a full datagram takes 1.5 µs and sending it over 10, so the cipher and the copies were left alone.

## Two faults of the sockets

- One failed train ended trains to all peers for a minute. It now ends them to that address.
- Under Linux's default cap on buffers, one sender had only one of the sixteen sockets. A filter now deals datagrams of 1,000 bytes or more among them all, which may reorder those.
  If the kernel refuses the filter, the warning of a small buffer counts one socket.

Each has a test that fails without its change.

## The allocator

These are single drills of four validators at 8,000 transfers a second. Their processor times, 0.49 to 0.55 cores, were all within the noise.

| Freed pages are kept for | Page faults in a validator's second | The most memory |
|---|---|---|
| 1 s, as since [entry 81](81-fees-that-are-never-paid.md) | 1,450 | 127 MB |
| **10 s** | Not counted in that run, and 305 with all other changes | 127 MB |
| 10 s, with a thread that purges | 164 | 133 MB |
| 10 s, with huge pages | 33 | 135 MB |
| 10 s, with that thread and sixteen arenas | 744 | 168 MB |

Huge pages also took about a tenth off executing a block. They were left off, since a fault may then compact memory on the thread that votes.
The purging thread would start in every command of the program. Waits for the one arena's locks were not measured.

## Threads that were started again and again

- **For each block,** to check and hash it. Each thread that spreads work now keeps a pool, and works alone if none will start.
  The first form hung a drill: a caller that belonged to another pool ran that pool's jobs while it waited, and one wanted its lock. Such a caller now works alone.
- **For each write to the store,** to sync the note of confirmed writes. That thread is now kept.

The greeter also copied its 1,200 entries ten times a second, which was about half of its profile. It now copies them when they differ. None of these three was timed by itself.
