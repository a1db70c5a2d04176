# 487. Fewer wake-ups

2027-01-10.

## The problem

[Among 1,200](402-lanes-among-1200.md), a validator spent 48 ms a second on receiving 689 datagrams, and 69 on 1,608. Opening one takes 1.5 µs.
On a virtual machine, each thread's time followed its wake-ups instead, at 40 to 90 µs for each. The kernel's switch is about a third of that. The rest is spread thinly over all the code, probably as cold caches.

The figures below are from drills on `world`, on four cores of a busy virtual machine with AVX-512. Each is one validator's ms a second, and after a slash how often its thread slept in a second. None is from 1,200.

## What each change gains

These are single runs in turn, among 12 at 2,400 transfers a second. All twelve pack, so a node gets about as many batches as among 1,200.

| | Receiving | Sending, with the lab's delays |
|---|---|---|
| Before | 62 / 426 | 31 / 531 |
| The sending thread releases the lab's delayed datagrams | 66 / 407 | 31 / 421 |
| And shards wait in sockets of their own | 49 / 174 | 29 / 441 |
| And packers' signatures are checked together | 37 / 181 | 30 / 441 |

**Shards wait.** [Entry 448](448-wake-ups-and-page-faults.md) found nothing in the clear that tells a vote from a shard. The sender can put it there: an odd sequence number says that a datagram can wait.
A filter in the kernel sorts those into other sockets, which are read with the next prompt datagram, or after 16 ms. A vote then no longer sits out a pause that was meant for shards.
A coming leader reads them every 2 ms, so its block is as fresh as before. Deals and repairs do not wait.
Half of what release 0.3.0 sends is odd by chance, so in a mixed chain its votes may wait for up to 16 ms. The simulator does not model this wait.

**Signatures together.** Each batch cost one whole check, of about 75 µs. A read now brings several batches. If the joint check fails, each is checked alone as before, so a liar can take this gain away and no more.
To put the check off until the batch's transfers are checked would be cheaper still. But a forged first shard would then hold its batch's place, so that was not built.

**The lab's thread for delays** saved wake-ups and no time that could be measured. Its time is now counted under `udp-send`.

**Streams are gathered for 12 ms,** and not 4. Each batch of clients' transfers wakes the API, the core, the lanes and the sender. Requests keep 4 ms, since their senders wait before they send more. These are single runs among 5 at 10,000 a second, with the pause set for all clients, who all use streams:

| | API | Core | Lanes | All threads | The wait, p50 / p99 ms |
|---|---|---|---|---|---|
| 4 ms | 150 / 1,780 | 101 / 422 | 34 / 450 | 451 / 3,585 | 739 / 1,030 |
| 12 ms | 105 / 1,300 | 81 / 309 | 23 / 229 | 362 / 2,754 | 750 / 1,027 |
| 12 ms, and one thread for HTTP | 96 / 624 | 87 / 309 | 26 / 227 | 378 / 2,083 | 751 / 1,016 |

The second thread for HTTP stays, since one slow request would otherwise hold up all.

**The lab and the greeter.** Reading every thread's times only every two seconds took the lab's gauges from 2.5 ms to 0.6. A drill with no faults copies final blocks on a thread of its own: among 1,200 that held the core thread for 8 to 22 ms a second.
The greeter compares its 1,200 entries with their copy twice a second, and not ten times. That cannot be seen among 12, and was not measured.

## All together

Among 12 at 2,400 a second, three times each in turn. The later build also has some quicker hashing of blocks. The skeleton ran once, with 12 packers and the same tick.

| | Before | After | The skeleton |
|---|---|---|---|
| All threads | 286, 255, 280 | 245, 246, 217 | 124 |
| Receiving | 61, 57, 61 | 38, 37, 33 | |
| Sending, with the lab's delays | 30, 31, 35 | 31, 32, 28 | |
| Core | 70, 62, 68 | 66, 67, 59 | |
| API | 58, 43, 50 | 48, 48, 42 | None |
| Sleeps a second | 2,459, 1,875, 2,003 | 1,740, 1,749, 1,729 | 1,292 |
| System calls a second | 6,300, 5,200, 5,500 | 4,700, 4,600, 4,500 | 6,200 |
| Datagrams received a second | About 990 | About 990 | About 800 |
| The wait's p50, ms | 685, 731, 698 | 711, 662, 693 | 537 |

Among 25 with relays, at 1,000 a second and one block a second, receiving fell from 48 / 441 to 33 / 190, in one run each.

## What gained nothing

Linux lets a thread ask for a shorter slice, which gets it a core sooner. These are single runs among 10 at 5,000 a second.

| | `udp-receive` waits, ms a second | `udp-send` | `core` | Half have reported a block, ms |
|---|---|---|---|---|
| As built | 37 | 56 | 71 | 378 |
| Slices of 0.1 ms for the sockets' threads, and 0.5 for the core | 25 | 18 | 68 | 379 |
| `SCHED_BATCH` for checkers and the API | 40 | 61 | 79 | 392 |
| That with long slices, and 0.5 ms for the sockets' threads | 26 | 28 | 95 | 397 |

The wrong guess was that system calls are dear. The skeleton makes more of them than the node does.

## What stands in the way

- **The core thread was not made cheaper.** A round has four pairings and three signatures, and [their hashes are already shared](447-one-hash-for-a-vote-and-its-certificate.md). Each is followed at once by a step that needs its result, so another thread would only add two wake-ups.
- **A lone client's transfer wakes about ten threads:** the API's three, the core twice, the lanes, the sender and the receiver. The pool is still on the core thread, and takes about 14 µs for each transfer that its node admits.
- **A name's look-up still starts a thread,** which among 1,200 names is 40 in a second.

So 110 ms at 3,000 a second is probably still missed among 1,200. From 180, these changes should take about 25.
