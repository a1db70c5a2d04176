# Replaying traces against the spec itself

*First written on 2027-01-04, in 6cd857f.*

**The problem.** A spec and a program drift apart unless something fails when they do.

**Options,** weighed on paper: merge all nodes' traces into one behaviour of a network, or replay each alone. Merging needs an
order across machines and a model of messages, and its state grows with the number of validators. All it adds is that
a certificate's signers really signed, which the signature already proves. So each trace is replayed alone, and a sample of
1,200 validators costs no more than a small chain.

**Named rules.** TLC says only that a step is impossible. Every condition is therefore `Rule(name, holds)`, and replay swaps in a
version that prints the name. The same names switch rules off for the broken variants, so no rule is written twice.

**The events had to say more.** The first ones included `kept`, the code's own conclusion that S7 held. Checking that against
itself proves nothing. Nodes now say which writes were synced, and the spec works out S6 and S7 from that.

**What went wrong.**

- Replay was quadratic. 1,000 steps took under 4 s, which hid it, and 14,000 took 498 s on a busy machine. We blamed the
  search for neighbours, and were wrong: TLC built the whole list of traces again at each step. With the list in a
  register the same run takes 5.5 s.
- A Byzantine vote for slot 2^32 − 1 is more than TLC's integers hold. Far slots are renumbered, in order.
- Two planted bugs went uncaught at first, because the short scenarios never made them act. A leader that has heard a quorum's
  reports seldom proposes below anyone's source mark: ten minutes at 85% loss did not bring it about once, and hidden
  certificates on slow links did ten times. Replay judges only what a run does, so those bugs have longer scenarios.
