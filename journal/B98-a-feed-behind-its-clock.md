# B98. With a clock that was behind the chain, a feed stayed with a node that doled out blocks

**How it showed.** In both clients, with made-up blocks from the clock's future. The first node gave them slowly, and the second, which had them all, was never asked.
So a liar could delay deposits by as much as the clock was behind. The chain itself can be days ahead of every clock ([B76](B76-booting-under-a-wrong-clock.md)).

**Cause.** Any block that was not old by the clock counted as having caught up, and then a node's pace was not judged.

**Fix.** Only a block within three slots of the clock does, on either side.

**Tests.** Those named B98, in `crates/client/tests/pace.rs` and `sdk/test/forks.test.ts`.

**Cost.** A feed with such a clock keeps trying its other nodes, as one whose clock is ahead did already.

**Attacked.** By reading. A liar can still hold a feed back by up to three slots around its clock, as it can with a true clock. Nothing else was found.

**Found by** a fresh audit of the clients.
