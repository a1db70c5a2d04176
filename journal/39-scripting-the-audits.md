# Scripting the audits' attacks

*First written on 2027-01-04, in 649cf8e.*

The audits' reproducers each struck once, with one seed, chosen wallets and knobs. As behaviours they must strike in any scenario, in
separate processes too. The results are in [docs/results/audits.md](runs/audits.md).

**Money.** Funding more wallets would have changed every genesis, and so every seed's leaders. An adversary instead takes the last four
funded wallets that the workload does not name. Colluders that start from the same state sign the same bytes, so `capture` needs no
channel: each makes the leader's 2 MB body for itself.

**Memory.** Every simulated node kept its own index entry for each transfer, and `capture` adds up to 27,000 a block. The audits dropped
those entries. The memory engine now shares equal runs of them, which loses nothing: `backlog-120` went from 3,114 MB to 772 MB, with
the same report.

**A test must see the attack.** The record holds no messages, so a test may listen to every output of a simulation. Each asserts that
the attack's messages were sent.

**Getting round the fixes.**

| Fix | What was tried | Outcome |
|---|---|---|
| Whole parts are taken only from the proposer | `capture` hands out shards instead | It keeps the lead again. The fix had broken the script, and not the attack |
| Stand-ins are heard only just before they stand, and junk on the genesis is ignored | `starve` and `backlog` send junk on the last final block, and again at that moment | No worse than `stall` |
| Answers are rationed for each peer | `echo` has all colluders ask the next leader for a whole body | No slot missed with 39 of 120 at 3,000 transfers a second |
| Only collectors count a finalize vote | `amplify` sends a justify vote too, which witnesses count | 12% more deliveries |

Reading the fixes for `ghost`, `hoard` and `evict` suggested no way round, and they are as the audits had them.

**Wrong guesses.**

- `starve` first built its junk on its own replica's last final block, and the halt ended after eight slots. That replica counts its own
  withheld votes, so it was a block ahead of the victims. It now takes the honest validators' word.
- `capture` kept losing colluders. The simulator was stopping them for a broken invariant, which a replica is bound to break once its key
  has signed behind its back. Nothing reports a Byzantine validator's end, so the attack only grew weaker. Adversaries are no longer checked.
- The test of `starve` first allowed a third of the slots to be missed. The stronger attack missed 10 of 25 on one seed, where `stall`
  misses 13. It now compares with `stall` on the same seed.
