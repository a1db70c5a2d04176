# Results on one machine

From d44d2b1 to 22cb5d5, on [the benchmark](#the-benchmark), p99 finality fell from 1,138 to 336 ms and the p99 wait from 5,060 to
4,321 ms. Every run that was made for this page is on it. In each, every transfer was finalized, no slot was missed, and no
promise was broken. [README.md](README.md) has the runs on many hosts.

**The machine** is a virtual one with 32 AMD EPYC cores (Zen 3, so no AVX-512), 125 GB, ext4 and Linux 6.18. It ran nothing else,
but its host had other tenants. Validators and clients share its cores and its one disk, and the lab adds the delays of `world`.

**The figures** are those of [`report.json`](../../docs/develop/testing.md#what-a-run-writes). Times are p50 / p99 in ms: from the slot's start for
the four stages, and from when a transfer was due for the wait. *Busiest* is the busiest wallet's p99 wait. Cores and Mbit/s are a
validator's mean, MB is the most that any held, and deliveries are of consensus messages, in a slot. A run of 40 s has only ten
slots, and where their proposers are moves its medians by tens of milliseconds.

## The benchmark

16 validators, 3,000 transfers a second among 400,000 wallets, for five minutes: 900,000 transfers.

```sh
git checkout d44d2b1    # or another commit
cargo build --release -p tessel-lab
target/release/tessel-lab drill scenarios/peak --seed 1 --out OUT    # in later commits, scenarios/load/peak
```

Once each, side by side, on 16 cores each (`taskset -c 0-15` and `16-31`):

| Commit | Seed | Seen | Valid | Justified | Final | Wait | Busiest | Cores | MB | Mbit/s | Deliveries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| d44d2b1 | 1 | 187 / 316 | 751 / 1031 | 867 / 1043 | 964 / 1138 | 3073 / 5060 | 5101 | 0.259 | 266 | 5.76 | 1235 |
| 22cb5d5 | 1 | 61 / 200 | 99 / 217 | 172 / 264 | 249 / 336 | 2347 / 4321 | 4356 | 0.238 | 191 | 5.39 | 1071 |

For 40 s, alternately, with the whole machine:

| Commit | Seed | Seen | Valid | Justified | Final | Wait | Busiest | Cores | MB | Mbit/s | Deliveries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| d44d2b1 | 1 | 194 / 316 | 660 / 759 | 739 / 820 | 822 / 903 | 2916 / 4878 | 4916 | 0.246 | 185 | 5.60 | 1258 |
| d44d2b1 | 2 | 194 / 294 | 704 / 902 | 802 / 891 | 882 / 1013 | 2972 / 4954 | 4991 | 0.282 | 180 | 5.58 | 1250 |
| d44d2b1 | 3 | 184 / 308 | 654 / 778 | 739 / 834 | 814 / 911 | 2919 / 4885 | 4921 | 0.252 | 190 | 5.61 | 1256 |
| 22cb5d5 | 1 | 76 / 199 | 99 / 228 | 171 / 277 | 247 / 341 | 2352 / 4328 | 4355 | 0.206 | 149 | 5.25 | 1103 |
| 22cb5d5 | 2 | 55 / 156 | 89 / 181 | 162 / 254 | 240 / 327 | 2340 / 4310 | 4347 | 0.237 | 149 | 5.25 | 1102 |
| 22cb5d5 | 3 | 52 / 157 | 71 / 182 | 161 / 279 | 231 / 341 | 2337 / 4316 | 4343 | 0.227 | 150 | 5.23 | 1101 |

That and all the runs below use this scenario, with the numbers that each section gives:

```sh
mkdir short && echo '{"name": "short", "validators": 16, "duration_s": 40, "network": "world",
  "load": {"per_second": 3000, "wallets": 400000}}' > short/scenario.json
target/release/tessel-lab drill short --seed 1 --out OUT
```

## Change by change

64 validators, so that there are two to a core. The commits took turns, in three rounds.

| Commit | Is | Final, p50 | Final, p99 | Wait, p99 |
|---|---|---|---|---|
| d44d2b1 | [The baseline](../24-baseline.md) | 1232 | 1312 | 5277 |
| 48f43b5 | The parent of the next | 1224 | 1308 | 5276 |
| 64d2919 | [Spreading ahead](../25-spreading-ahead.md) | 373 | 493 | 4439 |
| 0d3582a | The parent of the next four, with all that had landed in between | 354 | 444 | 4409 |
| 2e25a7f | The last of [four changes to the last part](../26-the-last-part.md) | 304 | 414 | 4361 |

Those are the medians of these runs:

| Commit | Seed | Seen | Valid | Justified | Final | Wait | Busiest | Cores | MB | Mbit/s | Deliveries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| d44d2b1 | 1 | 159 / 248 | 985 / 1200 | 1120 / 1216 | 1219 / 1312 | 3304 / 5268 | 5289 | 0.146 | 180 | 5.23 | 4849 |
| d44d2b1 | 2 | 151 / 253 | 996 / 1187 | 1133 / 1217 | 1232 / 1307 | 3302 / 5277 | 5304 | 0.145 | 178 | 5.24 | 4937 |
| d44d2b1 | 3 | 158 / 262 | 1012 / 1228 | 1136 / 1211 | 1240 / 1312 | 3323 / 5283 | 5322 | 0.146 | 173 | 5.24 | 4882 |
| 48f43b5 | 1 | 165 / 270 | 968 / 1182 | 1098 / 1192 | 1200 / 1292 | 3289 / 5248 | 5267 | 0.140 | 181 | 5.23 | 4842 |
| 48f43b5 | 2 | 166 / 259 | 987 / 1216 | 1121 / 1251 | 1224 / 1341 | 3314 / 5276 | 5296 | 0.144 | 180 | 5.23 | 4896 |
| 48f43b5 | 3 | 165 / 259 | 997 / 1205 | 1133 / 1210 | 1232 / 1308 | 3322 / 5288 | 5321 | 0.145 | 173 | 5.24 | 4871 |
| 64d2919 | 1 | 96 / 220 | 182 / 289 | 283 / 342 | 373 / 493 | 2476 / 4438 | 4451 | 0.163 | 162 | 5.09 | 5212 |
| 64d2919 | 2 | 102 / 190 | 204 / 323 | 287 / 387 | 385 / 504 | 2486 / 4459 | 4477 | 0.161 | 165 | 5.10 | 5212 |
| 64d2919 | 3 | 91 / 190 | 184 / 315 | 280 / 367 | 370 / 478 | 2470 / 4439 | 4479 | 0.162 | 162 | 5.10 | 5206 |
| 0d3582a | 1 | 86 / 170 | 170 / 283 | 263 / 351 | 354 / 467 | 2438 / 4424 | 4448 | 0.148 | 149 | 5.01 | 4622 |
| 0d3582a | 2 | 84 / 174 | 165 / 289 | 256 / 344 | 354 / 444 | 2444 / 4409 | 4438 | 0.151 | 148 | 5.02 | 4622 |
| 0d3582a | 3 | 71 / 166 | 152 / 287 | 243 / 326 | 337 / 437 | 2421 / 4399 | 4436 | 0.149 | 145 | 4.97 | 4651 |
| 2e25a7f | 1 | 73 / 169 | 127 / 227 | 218 / 318 | 324 / 414 | 2412 / 4394 | 4420 | 0.158 | 147 | 5.07 | 4624 |
| 2e25a7f | 2 | 71 / 152 | 112 / 201 | 197 / 286 | 304 / 414 | 2376 / 4354 | 4386 | 0.151 | 150 | 5.06 | 4620 |
| 2e25a7f | 3 | 68 / 166 | 105 / 222 | 187 / 321 | 280 / 451 | 2379 / 4361 | 4396 | 0.149 | 148 | 5.06 | 4622 |

### The fixes for faults

The same 64 validators, on fb2a366 and on c64b6e9, which has paced relays, the new catching up and the changes to the rules. They took turns, with seed 1.

| Commit | Final, p50 | Final, p99 | Wait, p99 | Cores |
|---|---|---|---|---|
| fb2a366 | 390, 297, 309 | 598, 442, 433 | 4505, 4374, 4383 | 0.185, 0.161, 0.155 |
| c64b6e9 | 365, 264, 375 | 470, 415, 468 | 4437, 4352, 4457 | 0.187, 0.172, 0.206 |

The times overlap, and the newer code may take a tenth more processor time. The machine's host was short of processors in the first run of each, and the last.

## Twice the peak

64 validators at 6,000 a second. e171f5f spares the proposer renewed and ungathered transfers, and f020b51 is its parent.

| Commit | Seed | Seen | Valid | Justified | Final | Wait | Busiest | Cores | MB | Mbit/s | Deliveries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| f020b51 | 1 | 155 / 287 | 359 / 539 | 472 / 573 | 606 / 706 | 2736 / 4702 | 4733 | 0.294 | 199 | 10.12 | 5172 |
| f020b51 | 2 | 121 / 263 | 298 / 479 | 410 / 514 | 510 / 633 | 2631 / 4617 | 4661 | 0.281 | 204 | 10.10 | 5182 |
| f020b51 | 3 | 87 / 204 | 278 / 456 | 382 / 484 | 490 / 633 | 2604 / 4582 | 4639 | 0.279 | 207 | 10.10 | 5189 |
| e171f5f | 1 | 160 / 298 | 324 / 496 | 440 / 518 | 550 / 641 | 2670 / 4651 | 4687 | 0.269 | 200 | 9.90 | 5204 |
| e171f5f | 2 | 142 / 249 | 301 / 460 | 395 / 493 | 503 / 615 | 2627 / 4602 | 4634 | 0.262 | 199 | 9.92 | 5205 |
| e171f5f | 3 | 157 / 265 | 308 / 462 | 421 / 503 | 528 / 626 | 2634 / 4616 | 4657 | 0.260 | 206 | 9.91 | 5211 |

It saves 7% of the processor time and 2% of the traffic, and makes no difference to the times that these runs can show. It was
written for a proposer whose intake collapsed among 1,200 validators. Among 64 the parent does not collapse, so this is no test of that.

## From 16 to 1,200 validators

22cb5d5, once each. The last row is 1,200 processes at 50 transfers a second among 10,000 wallets, for 60 s.

| Validators | Seed | Seen | Valid | Justified | Final | Wait | Busiest | Cores | MB | Mbit/s | Deliveries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 1 | 76 / 199 | 99 / 228 | 171 / 277 | 247 / 341 | 2352 / 4328 | 4355 | 0.206 | 149 | 5.25 | 1103 |
| 64 | 1 | 72 / 155 | 119 / 210 | 208 / 284 | 316 / 434 | 2416 / 4391 | 4427 | 0.167 | 150 | 5.02 | 4642 |
| 128 | 1 | 131 / 313 | 298 / 543 | 416 / 549 | 598 / 792 | 2781 / 4816 | 4963 | 0.150 | 150 | 4.92 | 9423 |
| 200 | 1 | 212 / 394 | 710 / 1225 | 887 / 1148 | 1092 / 1381 | 3402 / 5495 | 5558 | 0.128 | 146 | 4.92 | 14379 |
| 1,200, light load | 1 | 247 / 893 | 430 / 985 | 700 / 928 | 1116 / 1410 | 3241 / 5284 | 5245 | 0.012 | 44 | 0.27 | 88826 |

- A validator's memory and traffic do not grow from 16 to 200. Its processor time falls, as the clients' requests are shared among more.
- Deliveries grow in step with the validators, at 69 to 74 for each. All-to-all would take 1.44 million at 1,200.
- From 128 on, the times miss the goals of 0.5 s and 4.5 s, on a machine that is short of processors. 200 validators need 26 of
  its 32 cores on average, and all want them at the same moments. The lab reported a strained host for the last three rows: its
  load reached 4.0, 6.8 and 27.5 for each core.
