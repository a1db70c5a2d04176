# B10. An archive passed over bodies that its upstream still served

**Seen.** An archive came back a little too late. It lost 1,589 bodies, of which its upstream still served 773, and said nothing.

**Cause.** One denied body made it take the newest snapshot, and nothing ever went back.

**Fix.** `sync/passed.rs` fetches the bodies before `history_start`, newest first, eight at a time. A worker checks each against its header, counts its nonces back from the
present state, and checks the transfers' root. The store then indexes it and lowers `history_start` in the same write, so a restart needs no other note. A body that nobody gives is
asked for again for ever. Since `history_start` can now fall, the API reads it on both sides of a search before it trusts an absence.

At first a follower said `running` while it was still going back, and the black box caught it lacking 943 bodies that were on offer. It now says `catching_up` until then.

**Tests.** `crates/replica/tests/sync/passed.rs` has followers, with false bodies and a power cut at each write. `an_archive_among_peers_that_prune_ends_with_every_body_that_any_of_them_has`, in
`storm.rs`, has validators too, and passed 1,000 seeds. `blackbox/disk/archive_skips.py` has real nodes.

**Cost.** Such a follower serves later, by the time that the bodies take. 8 bytes of memory for each account while a gap is open. When a first body arrives after a start, all later bodies are read once, to count the nonces. What peers pruned while the
archive was still on its way down was lost, until [B137](B137-an-archive-that-passed-over-and-voted.md).

**Behind a gap.** That first fix stopped at the first body that nobody gave, and missed older ones that another archive, with a gap of its own, still had. Nonces cannot be counted across a gap, and
no message said what a peer holds. There are now two more: `Held` asks for the last body that a peer has up to a round, and `Nonces` for a body's nonces, which the transfers' root checks.
Each time that the next body is not given, `sync/sweep.rs` goes down all the store's gaps, asks every peer about each, fetches what any has, and logs each range that none has.
A peer that names a body and does not give it within 30 slots is left out of that sweep, and counted as unheard.

`it_fetches_the_bodies_before_one_that_nobody_has` was the expected failure. Four more tests beside it have several gaps, power cuts, six lies and nonces of 18 pages. `so_it_does_if_they_have_gaps_of_their_own`,
in `storm.rs`, has validators too, and passed 1,000 seeds. `blackbox/disk/archive_behind_a_gap.py` has real nodes.

It costs one small request to each peer for each gap, and two more to each that is silent, at most every 150 slots once it has settled. Behind a gap, bodies come one at a time, and a follower says `catching_up`
until its first sweep has ended. After each start, the first sweep reads the list of its own bodies once. Each colluder can hold up each sweep for 30 slots by giving nothing, which is 13 hours for 399 of them, and for 60 more by giving slowly.

**Attacked.** An independent attack turned a pruned store on a real disk into an archive, under load, with kills on its way down and a second snapshot in the middle. Five runs ended with every body that was sampled, and found each of about 2,900 sampled transfers by its id. Two others stalled, which led to [B67](B67-an-archive-that-asks-for-too-much.md).
It did find a race. The index's floor fell only after the write that went below it, so a compaction in between could drop that write's entries, and the archive would never find those transfers by their ids.
The floor now falls first: `a_compaction_keeps_the_entries_of_a_write_that_lowers_the_floor_and_has_yet_to_return` failed without that. `a_second_snapshot_on_its_way_back_costs_it_no_body` is new, and found nothing.
An upstream that drips bodies can keep a follower in `catching_up` for 150 slots with each. That was only read, and left: by silence it could already keep the follower from its snapshot.

**The sweep, attacked.** A second attack found two faults, and both are mended.

- A peer that had the bodies could give one every 29 slots, and stayed the only one asked, however many others had them. Now a turn lasts 30 slots. Of the peers that name the same body, the next
  goes to one whose turn has never run out, or else to the one that gave most in it. That costs a survey in each turn. `a_peer_that_drips_bodies_has_one_turn_and_then_another_is_asked` failed without it.
- To answer `Held`, a node that prunes stepped over every removed entry that had not been compacted away. With 21,000 blocks pruned on a real disk, one request of 16 rounds took 300 ms on a busy machine, and any peer may
  send dozens a second. The search now starts after the pruned blocks, and takes 0.2 ms. `the_last_body_is_not_sought_among_those_that_were_pruned` failed without that.

**Read a third time.** The sweep, its turns and the index's floor were read again, and nothing was reproduced. A node that is no archive can pass by a snapshot over bodies that it has stored, and those are not indexed.
If it becomes an archive and a gap lies above them, the sweep takes them for done, so their transfers would be served by height and not found by id. That became [B106](B106-passed-bodies-that-were-not-indexed.md).

**Found by** the audit of the disk, at 1f00fe2.
