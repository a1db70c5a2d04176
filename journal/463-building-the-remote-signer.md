# 463. Building the remote signer, and where its design failed

**Problem.** [Entry 459](459-a-remote-signer-and-a-standby.md) designed a remote signer and a standby, and nothing had tested that design. This entry lists what broke when it was read against the code, what was built, and what that measures.

**Result.** The signer and the standby work, and no test has got a conflicting vote out of them. **A failover takes 7 to 11 s, where the aim was 2 s,** and a planned one is no quicker.
Entries 464, [465](465-a-signer-that-trusts-no-node.md) and [466](466-a-failover-in-under-a-second.md) have since replaced `--rejoin`, the contest and the nine rounds.

## Where the design failed

| Attack | What 459 would have done | What is built |
|---|---|---|
| One node is an epoch behind the other | Its requests named no epoch. Rounds go on after a closing block and are then counted again, so its vote would have been signed under the next origin | Each request names its epoch. A node in another one sees no record |
| The signer is put back, or wiped, under a running node | `cross` and `note_witness` rest on a challenge "of this run", which is the node's. An honest node would have made an old record sure | `Cross` succeeds only if the signer is sure already, and changes nothing. A witness is passed on only if the signer's run is older than the node's |
| The same, in the middle of an epoch | The node had finished L12, and would have signed on from the old record | A node leaves its seat when a session ends, and each session begins with L12 |
| A wiped signer is shown an old epoch in which its key had no seat | `stand_by` would have begun a record there, and carried it to the present with blank marks | No node's word begins a record, unless the operator gives `--rejoin` |
| A reply is lost, and the node sends its request again later | The request may belong to a view that the other node has overtaken | Nothing is sent again. Any failure closes the connection, and so ends the session |
| The signer freezes for a second | On waking it would have found the active node silent by its clock | It reads no clock. It counts the standby's pulses, each of which waits for its reply |
| The active node loses the signer and keeps its peers | It would have gone on answering greetings, and so kept the seat's address for ever | A node sends no datagram without a session, or once the signer has been silent for 0.8 s |
| A frozen node wakes, and sees the other's vote | It would have taken that for a second copy of the key, and retired | Giving a record up is a request, which a stale session cannot make |
| A hostile node has addresses or far skip votes signed | Both would have outlasted its removal | Its one address is signed when it is admitted. Skip votes and marks stay within nine rounds of a certificate |
| A node is shut out | "Each node has a link key of its own, so one can be shut out" | Only from the signer. It keeps the network key, with which it can hold the seat's address and read its datagrams. Only a new vote key ends that |

[Remote.tla](../spec/checks/Remote.tla) checks sessions, epochs, lost disks and answers to starters in 569,736 states. Each of its six broken variants fails. It leaves out old disks, `Cross` and `--rejoin`.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| Does the replica wait for a signature? | Yes, as it waits for the sync today. `Signatory` has the signer's method names, so the rules and their traces are unchanged | 459's requests and replies, with barriers and a view that runs ahead. They would take the sync off the voting thread, and are still open. Until then a hung signer holds that thread for 2 s, once |
| How does a lost record come back? | `--rejoin`, which trusts the nodes as a signer inside one does, and lapses once the record has a witness | A challenge drawn by the signer. It needs no trust, but the signer must then check a trail, a body's stamp and a finality proof |
| What is a standby? | A validator with no seat, which the replica already knew how to be (E12) | A new role |
| When is a certificate shown to the signer? | With the next request, so that catching up costs one pairing and not thousands | As it arrives, which would hide the pairing behind the block's sync |

## What it costs

Medians of 500 calls over loopback, in a test build with four validators, on a machine that others were using. `cargo bench -p tessel-cli --bench signer` repeats it.

| | Record on a tmpfs | On the shared disk |
|---|---|---|
| A round trip alone | 0.04 ms | 0.08 ms |
| A vote, in the node | 0.54 ms | 2.8 ms |
| A vote, remote | 0.59 ms | 3.6 ms |
| The same with a certificate to verify, once in a round | 2.06 ms | 4.6 ms |

The disk's figures are noisy: an earlier run gave 4.2, 6.6 and 6.8 ms. Among 1,200 the signer must also add up the certificate's keys, which was not measured.

A signer inside the node does what it did, and then copies a view of about 300 bytes. That was not timed by itself.

## Failovers

Four validators with slots of 4 s and epochs of 8 slots, as processes of a test build on five busy cores. One wallet pays without a pause, about four times a second, so this is no heavy load.
The time is from the fault to the seat's next vote, and for the signer from its restart. `TESSEL_FAILOVERS=48 cargo test -p tessel-cli --test user a_seat_goes_on -- --nocapture` repeats it.

| Fault, 24 times each | Least | Median | Most |
|---|---|---|---|
| The node is killed | 7.0 s | 9.1 s | 9.2 s |
| It is frozen | 7.3 s | 9.6 s | 9.8 s |
| Its calls to the signer are lost | 7.7 s | 9.7 s | 9.8 s |
| The signer's replies are lost | 8.1 s | 9.9 s | 10.4 s |
| It is stopped by SIGTERM | 6.7 s | 9.2 s | 10.5 s |
| The signer is killed | 0.9 s | 2.0 s | 2.6 s |

That is 144 faults, in three runs of 13 handovers each, and not the thousand that were wanted. None of the 1,372 votes conflict. No cut between a node and its peers was tried, so only unit tests cover a node that is behind or unheard.

Those votes are compared as the nodes traced them. The signatures themselves are judged in another test: two hostile callers take the session from each other 1,000 times over TLS, while the signer's process is killed some 40 times.
About 500 distinct votes are signed. Each signature is verified, and no two conflict. That test has no chain behind it.

**A wrong guess.** At first a node fell silent only when its call timed out, after 2 s. One such failover took 12.9 s, probably because the node answered the peers' contest, which then began again. With 0.8 s the slowest of 48 took 10.4 s.

**What stands between this and 2 s.** Noticing takes 0.4 to 1 s, the peers' contest for the address 6 s, and L12's nine rounds about 2 s. Among 1,200, greeting everyone adds up to 12 s, which was not measured.

- The nine rounds need 459's new rule in `Validator.tla` and `consensus`.
- 459 ends the contest by a note with a higher session. As designed that is unsafe for liveness: any holder of the network key could name the highest session, and keep the address. The signer must sign the session and the address together, which is a change of the wire.

## Still open

- An unsure peer must answer a starter twice "from the same run". That run is still the node's, though the signer may have rebooted between the two answers.
- An old image of the signer's disk, after a reboot and with a hostile node, can make a conflicting vote, as 459 says.
- A hostile node can approve changes for its seat.
- A restarted signer is shown every handover since the genesis, at a pairing each, while the node's voting thread waits.
- The simulator has no remote signer, and the traces of two nodes have not been replayed against the spec.
