# Sealing datagrams with no handshake

*First written on 2027-01-04, in 3f0efce.*

**The problem.** Votes must flow the moment a partition heals or a node restarts, on links where one round trip is 3.8 s. So
there is no handshake, and keys come from the genesis: static X25519, then HKDF for each direction. That leaves two things
which a handshake would have given for free. The options were weighed on paper, and only the chosen ones were built.

**Nonces that never repeat,** under a key that never changes:

1. A counter on disk. Disks come back empty or old.
2. The clock. Clocks go back.
3. 24 random bytes in each datagram. Safe, but they give no order, so replays cannot be told apart.
4. **Chosen:** 8 random bytes for each run, and a counter that starts at the clock's microseconds. Both must repeat for a nonce to.
   XChaCha20-Poly1305 takes a nonce that long. With the sender's number and the tag, the seal is 34 bytes.

**Replays.** The protocol does not mind duplicates, but the budget does: whoever replays a validator's old datagrams could use
up its allowance at a victim, and so silence it there.

1. A timestamp, compared with the receiver's clock. Then a validator whose clock is wrong cannot even hear that it is wrong.
2. A window for each of the sender's runs. With enough recorded runs, an attacker evicts the live one.
3. **Chosen:** one window for each peer, over the counter. A later run starts higher, so every earlier run is behind the window. The
   sender's clock is compared only with its own past. If it did go back, the receiver answers with the highest number that it has
   seen, and the sender jumps past that: one round trip, in that case only.

**A wrong guess.** The first design dropped a datagram before opening it when its sender's budget was empty, to make floods
cheap. But a node that has just restarted has no windows, so old datagrams replayed in order look new, and keep the budget empty,
and the one live datagram that would expose them is then never opened. Now every datagram is opened and moves the window, and only
then pays. Nothing was lost, since a forger can force the opening anyway. `tests/intake.rs` has the case.

**What it costs** (`cargo bench -p tessel-network`, one run on a busy machine, medians of 31):

| | |
|---|---|
| Keys for 1,200 peers, at the start | 59 ms |
| Seal or open 300 bytes / 1,417 bytes | 2.1 µs / 3.4 µs |
| A certificate to 1,199 peers: shuffled, sealed and through `sendmmsg` on loopback | 4.8 ms |
| A shard to 1,199 peers, at the default pace of 200 Mbit/s | 72 ms |

AES-GCM would probably be faster on these processors, and was not tried: sealing is half of a 5 ms broadcast, and shards wait for the
pace, not for the cipher. What is given up is forward secrecy, which public data does not need.
