# 115. Testing handovers

2027-01-08.

Do the promises hold across the handovers of [113](113-handing-over.md)? They did wherever it was tried, but for [B241](B241-evidence-without-its-handovers.md), [B242](B242-a-record-with-no-witness.md) and
[B243](B243-two-starts-across-a-handover.md). A tester who had not written the code found all three, and the first two on real nodes. The author's own runs had found none.

| What | Result |
|---|---|
| `explore --epochs`, seeds 0 to 339 | All hold, with 10 forks. Of 186 with Byzantine validators, 2 were held up for over five slots |
| The same with `--blackouts`, and with `--images`, 60 seeds each | All hold |
| The tester's own: 1,381 stories and 480 seeds | All hold |
| `lab/tests/epochs.rs`: a power cut, a partition, a wiped disk and an old image, each at 16 moments around a closing block, and 12 partitions with twins | All hold |
| One drill of 7 real nodes at 300 transfers a second, with a kill, a wiped disk and a restart of all, over 11 handovers | It holds |
| Chains with no epochs, against the build before | The tester found 100 of 100 simulations the same byte for byte. Old stores and records open, and old and new nodes mix |
| Planted bugs | A message that is taken for the present epoch's, and an epoch that closes late, are caught by the checker. Not crossing at once is caught by `compare` |

## The wait

In the simulator, on the world's links, with 20 transfers a second for 120 s and seed 1. Epochs have 3 slots, so there are ten handovers. Both sides draw challenges.

| Validators | Blocks in a slot | Links | Longest wait with no epochs | With them |
|---:|---:|---|---:|---:|
| 4 | 4 | | 1,608 ms | 1,571 ms |
| 16 | 4 | | 1,618 ms | 1,671 ms |
| 64 | 4 | | 1,642 ms | 1,636 ms |
| 16 | 20 | | 1,253 ms | 1,127 ms |
| 16 | 4 | 1.9 s | 17,828 ms | 21,635 ms |

So a handover fits in a beat. On the slowest links it costs two hops, since the next block waits for the closing one's finality. Starting from a block that is only justified would save that, and `Handover.tla` shows the fork that would convict nobody.

## Not tried

More than 64 validators, full blocks, and the black box. No simulated story is known in which signing at once without a challenge leads to a conflict, so only `Crossing.tla` shows that E5 and E6 are needed.

`--epochs` is off by default, so that older seeds run as they did. The lab's tests run 40 seeds with it.
