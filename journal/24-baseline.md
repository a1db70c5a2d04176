# The baseline

*First written on 2027-01-04, in eb557a0.*

**d44d2b1** is the first commit that has both the whole path, from a client's request to its verified receipt, and the
benchmark. Speed is compared with it.

```sh
cargo build --release -p tessel-lab
target/release/tessel-lab drill scenarios/peak --out OUT    # in later commits, scenarios/load/peak
```

That is 16 validators on the `world` network, with 3,000 transfers a second among 400,000 wallets, for five minutes.

**Its figures**, from one run with `--seed 1` on 16 cores of [a 32-core machine](runs/one-machine.md), whose other 16 ran
a later commit:

| | p50 | p99 |
|---|---|---|
| Proposal seen, ms from the slot's start | 187 | 316 |
| Block valid | 751 | 1,031 |
| Justified | 867 | 1,043 |
| Final | 964 | 1,138 |
| Wait, ms | 3,073 | 5,060 |

All 900,000 transfers were finalized, the slowest in 5,333 ms, and none of the 75 slots was missed. A validator took 0.259 cores,
5.76 Mbit/s and up to 266 MB. So it missed the limits of 0.25 cores and 256 MB, and the goals of 0.5 s and 4.5 s.

Other runs of it, at the same load:

| Validators | Where | Final, p50 | Final, p99 | Wait, p99 |
|---|---|---|---|---|
| 16 | That whole machine, 40 s, three times | 822, 882, 814 | 903, 1,013, 911 | 4,878, 4,954, 4,885 |
| 64 | The same | 1,219, 1,232, 1,240 | 1,312, 1,307, 1,312 | 5,268, 5,277, 5,283 |
| 1,200 | 237 two-core hosts, 40 s, once | 1,540 | 2,133 | 8,134 |

**What limited it.** Most of the time to finality lay between seeing a proposal and finding its block valid: 564 of 964 ms here,
and 1,033 of 1,540 at 1,200. That is when the whole body travelled, and its 12,000 signatures were checked.
[25-spreading-ahead.md](25-spreading-ahead.md) takes it from there.
