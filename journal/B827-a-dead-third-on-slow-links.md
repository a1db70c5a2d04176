# B827. With a third dead on slow links, payers wait for over three slots

**Open.** Found by the simulations in [entry 161](161-recovery-with-twenty-beats.md).

**How it showed.** With 13 of 40 dead on links of nearly 2 s, the wait was 15.8 s at the median and 35.5 s at p99. Release bc055182 had 15.7 and 29.6 s. Each is from one seed.

**Cause.** On such links a block needs nearly three slots from its proposal, and a transfer must reach a live leader first. The rise of the p99 is not traced.

**Test.** `known_b827` in `crates/lab/tests/links.rs`.
