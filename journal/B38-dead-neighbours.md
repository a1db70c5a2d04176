# B38: Machines that were switched off on the subnet blocked the sending thread, and stopped finality

**How it showed.** Ten validators shared a subnet, and three machines were switched off. At 3,000 transfers a second, the other seven finalized almost nothing.

**Cause.** Linux holds up to 212,992 bytes for each neighbour that does not answer ARP, against the sending socket's buffer. With the default `wmem_max` three of them filled it, and `sendmmsg` waited.

**Fix.** `UdpWire` does not wait for the dead. What finds no room leaves by a spare socket. When that is full too, it is closed and opened anew on the same port, which gives it an empty buffer.
So no number of dead takes the room of the living, and no setting is needed. Greetings to unproved addresses use the same spare, so silent ones no longer crowd out the others.

| `blackbox/edges/switched_off.py`, 60 s, default `wmem_max` | Blocks | Longest wait | Sending threads blocked |
|---|---|---|---|
| Before | 2 | 37.3 s | 44% |
| After | 59 | 1.4 s | 0 |

**Test.** `dead_neighbours_neither_hold_up_nor_crowd_out_the_living`, in `network/tests/udp.rs`, has 200 dead neighbours in a network namespace. It needs no root, and prints `NOT RUN` where user namespaces are forbidden.

**Cost.** The kernel may hold 213 kB for each dead neighbour, which by calculation is 85 MB for 400. Any datagram may now leave from the second port. On a link that is slower than the
node's pace, the interface's queue dropped what the sending thread used to wait with. That is measured below.

**What failed,** on paper. A larger buffer only takes more dead. One socket that never waits loses the votes for the living instead. A second socket for silent peers puts the living
with the dead after a power cut, when all are silent. One for each peer takes 1,200 files, and a system call for each datagram.

**Attacked.** An independent attack held each of four validators to 10 Mbit/s by `tbf`, with the pace left at 200, and ran one build with and without `MSG_DONTWAIT`. Each is one run of 20 s, on a busy machine.

| Transfers a second, and the interface's queue | Waiting, as before | Never waiting |
|---|---|---|
| 1,500, and 1.5 MB | 19 blocks, p99 1.7 s | The same. Another run had 9.5 s, with nothing to compare it with |
| 1,500, and 400 kB | 19 blocks, p99 1.8 s | The same, with 174 datagrams dropped |
| 5,000, which the link cannot carry, and 1.5 MB | 17 blocks, the longest wait 5.0 s | 13 blocks, 10.4 s, with 11,000 dropped |

So it cost finality on a link that is overloaded, which is [B72](B72-a-slow-link-that-is-not-waited-for.md). Since that was mended, a slow link is waited for again. By reading, the second port does no harm: no node or relay of ours looks at a datagram's source, and a token is tied to
the address that it was sent to. No firewall or NAT was tried.

**Found by** the audit of earlier suspicions, at 1f00fe2.
