# B321, B322: hubs that please a few

**Fixed as far as a third can do the same by abstaining.** Each validator doubts the hubs for itself, but drawn collectors need the votes of a quorum. Two colluding hubs that showed finality to one honest validator were
never replaced, and the rest learned of it by polls, two seconds later. Hubs could also keep each justify certificate from the next leader, which doubled the time between blocks and made no block slow.

One drawn collector now always gets the votes, and passes certificates on. Dawdling hubs still add about 0.4 s to the p99. [Entry 160](160-attacking-deputies-and-hubs.md) has the figures, and `lab/tests/usurpers.rs` mounts both attacks.
