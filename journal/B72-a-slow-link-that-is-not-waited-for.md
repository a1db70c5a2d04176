# B72. On an overloaded link, votes were delayed and dropped with the shards

**Seen.** [B38](B38-dead-neighbours.md)'s fix took the longest wait for a final block from 5.0 to 10.4 s, on links of 10 Mbit/s with more load than they carry.

**Cause.** The sending thread never waited. So a backlog left the outbox, where votes go first, for the interface's queue, where nothing does.

**Fix.** When its socket is full, `UdpWire` waits up to 200 ms for half the buffer to be free. A slow link frees it, and dead neighbours do not. After a wait in vain it does not wait for a minute, and goes on as B38 says.

`blackbox/edges/switched_off.py --validators 4 --dead 0 --link-mbit 10 --per-second 5000 --seconds 30` was run twice with each build, on a busy machine. The longest waits were 7.1 and 4.1 s before, and 3.8 s both times after.
That is too few runs to say how much is gained.

**Test.** `a_slow_link_is_waited_for`, in `network/tests/udp.rs`. It needs `tc` and user namespaces, and prints `NOT RUN` without them.

**Cost.** A node with dead neighbours sends nothing for 200 ms in each minute. A link under about 5 Mbit/s, or a slow one with dead neighbours too, is still not waited for.
Nor is any link whose queue is smaller than the socket's buffer, since that then never fills. For those `pace_mbit_s` must be lowered.

**Attacked.** By reading only. A wait that succeeds has freed half the buffer, and one that fails or is interrupted is the last for a minute. No way was found to hold the sending thread for longer.

**Attacked** again, by running that script on links of 10 Mbit/s, once each for 30 s. With the load above, the longest wait for a block was 2.9 s. With two of 7 and three of 10 machines off as well, at 1,000 transfers a second,
all were paid, the slowest in 5.5 and 3.7 s.

**Found by** a measurement of B38's fix.
