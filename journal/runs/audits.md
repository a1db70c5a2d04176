# The first audits' attacks, before and after the fixes

These are the audits' own scenarios, run once each. "Before" is 3d11e99 with the audits' adversaries. "After" is the mended code with
the lab's [behaviours](../../docs/develop/testing.md) of the same names, which attack in every slot that they can and are adapted to the fixes. It was
measured on 1d029e3 with those behaviours added, and `amplify` and `capture-120` on 1fbf2c1. The genesis has changed in between, so a
seed draws other leaders on each side. The network is `world`, but for the last two drills.

## In the simulator

| Finding | Scenario (seed 1 unless given) | Byzantine | Before | After |
|---|---|---|---|---|
| 1 | `ghost`, seed 2 | 1 of 16 | A final payment is undone; 1,726 of 2,400 paid | All paid, no violation. The attacker's own slot is missed |
| 1 | `ghost-halt`, seed 5 | 1 of 16 | The chain halts, and 10 validators cannot restart | As above |
| 1 | `ghost-restart`, seed 2 | 1 of 16 | 5 validators cannot restart; 10 of 30 slots missed | As above |
| 1 | `ghost-1200`, with an attacker that leads a slot | 1 of 1,200 | Not run again | As above |
| 2 | `starve` | 5 of 16 | Halts for good: 147 of 150 slots missed | 13 missed, all paid, no violation |
| 2 | `starve-120-tenth` | 12 of 120 | Halts for good: 154 of 375 missed | 1 missed, all paid, no violation |
| 2 | `starve-1200` | 399 of 1,200 | Not run again | 1 of 50 missed, no violation; 3,997 of 4,000 paid by the end |
| 3 | `capture-120` | 39 of 120 | None of 4,000 paid, and no slot missed | 766 paid, before [the mend](../40-forgetting-and-clocks.md). Not measured since |
| 3 | `capture-120-tenth` | 12 of 120 | p99 wait 63 s | 92 s, before the mend. Not measured since |
| 10 | `amplify` | 1 of 1,200 | 1,504,634 deliveries a slot | 96,814. About 84,500 is usual |
| 12 | `evict-120` | 12 of 120 | Median finality 3,095 ms | 273 ms |
| 12 | `evict-1200` | 120 of 1,200 | Not run again | 306 ms |
| 13 | `backlog-120` | 39 of 120 | p99 finality 10.5 s; 15 of 50 slots missed | 4.0 s; 15 missed, and **`recovery` is still reported** |

`backlog` stands and never proposes, so it spoils the slots that it leads as `stall` does, junk or no junk. Here that was 31 s in a row.

## On real processes

All shared four cores with simulations, so the times are those of a strained machine.

| Finding | Scenario | Byzantine | Before | After |
|---|---|---|---|---|
| 1 | `ghost-drill` | 1 of 10 | The attack lost its race in this run. The audits' run won it | All paid, no violation |
| 2 | `starve-drill` | 5 of 16 | Halts: 28 of 30 slots missed, 79 of 2,400 paid | None missed, all paid |
| 9 | `echo-drill` | 5 of 16 | 6 of the attack's 15 slots missed; p99 finality 10.5 s | None missed; 0.14 s |
| 11 | `hoard` | 5 of 16 | The largest honest node takes 76 MB | 40 MB |

## The tests

`crates/lab/tests/audits.rs` runs those in `scenarios/audits` on seeds 1 to 3. "Before" here is the lab's behaviours against the nodes of 3d11e99.

| Behaviour | What is asserted | Before | After |
|---|---|---|---|
| `ghost` | No honest node finds the forged block valid | Some do, in each seed | None |
| `starve` | No more slots are missed than when the same validators only stall | 24 or 25 of 25, against 9 to 11 | 3 to 10, against 7 to 13 |
| `echo` | Fewer than one request in a hundred is answered | 0.5 to 1.4 million answers | 120 to 200 |
| `amplify` | Deliveries grow by less than a quarter | By 156% | By 12% or 13% |
| `hoard` | No padded message outlives its delivery | Some do, in each seed | None |
| `evict` | Median finality is under 500 ms | 1,834 to 2,074 ms | 218 to 275 ms |
| `backlog` | An honest block is found valid within 600 ms | 1,128 to 1,606 ms | 196 to 224 ms |
| `capture` | On seeds 1 and 2, no promise is broken and no slot is missed | Nobody is paid | It passes |
| `late-capture`, from [the third audits](../47-old-news.md) | On seed 7, no promise is broken | 69 of 160 are paid under the first mend, which breaks `inclusion` | All are paid |
