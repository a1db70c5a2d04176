# B20. A stray later block hid a fork from two connected honest validators

**How it showed.** A quorum gave two validators conflicting final blocks, and then showed both a much later header with its certificates. They talked for 30 minutes, and had no evidence.

**Cause.** Statuses carry only the highest certificates, which were now the stray block's. Polls went from the highest justified block, or not at all if the last final block was dated ahead. Every way of comparing branches
depended on something that the culprits could set.

**Fix.** A node that holds a finalize certificate above its last final block asks a random peer, once in a slot, for what follows that block (`compare_branches`). The node whose block is the earlier
has such a certificate from the other's status, stray or not, and the answer has the link that ends in its round or jumps over it. If both are of one round, it has the other's finalize certificate.

**What was not enough.** Sending some polls from the last final block: a node polls only while a block is overdue, and the culprits date the blocks. Asking in every slot works, and broke the bound of 80 deliveries on a healthy chain.

**Tests.** The two `a_fork_is_proved_although` in `cluster`.

**Cost.** One request in a slot for a node that is behind. No message changed.

**Attacked.** An independent attack found three things.

- A follower that was further than its upstream never found the fork. The upstream does not ask its followers. It was `catching_up` with the stray block, so it gave no status, and its answers to polls had
  the stray's justify certificate. Its finalize certificate alone conflicts with nothing, if the follower's block of that round is final only through a descendant.
- One random peer in a slot is slow while the culprits are silent. In 2 of 60 seeds of the new `explore --strays` the proof took over five slots, once eight.
- The two tests passed with `compare_branches` taken out, since B32's polls from the head found their fork. They now also run with a head that is above the last final block.

A node that is polled from beyond its last final block now adds that block's two certificates, which is one more piece. So either node can find the fork, and the tests in `cluster` fail only with both ways taken out.
`a_follower_finds_the_fork_of_an_upstream_that_was_shown_a_stray_block` and `forks_behind_stray_blocks_are_proved_in_five_slots` need the new one.
From seed 1,000,000, `--strays` fails in 18 of 400 seeds with both out, and in none of 2,000 with both in. It draws 6 to 12 validators, so the time among 1,200 is not measured.

**Found by** the audit of halts, at 1f00fe2.
