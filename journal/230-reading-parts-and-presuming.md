# 230. A second reading of parts and presumed blocks

2027-01-09. Can [parts](170-a-body-in-parts.md) or [presuming](181-presuming.md) make an honest validator vote for an invalid or unavailable block, or cost it more than its bounds? These answers are by reading.

| Attack | Result |
|---|---|
| Parts that are not the body's beginning, or of another parent or slot | Earlier work is used only if the bytes, the parent, its state and the slot all match |
| A part that ends within a transfer, or holds an escrow's unsigned payment | The part fails, and the whole body is executed |
| Parts begun under one epoch's fees, and used in the next | The work and its late outcome are dropped at the handover |
| A vote with only some parts | The joined body is encoded, and must have the header's root |
| A miscoded part, or a peer's outline that omits one | **It barred fetching the body:** [B455](B455-a-body-that-was-never-fetched.md) |
| A false last part | It is executed before the join shows it false. So a leader can waste **a whole body's execution** besides the 600 kB that entry 170 gives. That is bounded, and was neither measured nor mended |
| A presumed block that is invalid, or a false state for it | It takes two quorums' certificates, and the state is checked against the header. No closing block is presumed. No adversary of the lab was aimed at this |

The rules of seats, E9 to E12, were not read.

## The checks

- `Timed: broken, no L9` has its control: with L9 the same four orders are in time, in 74,371 states.
- **E3 has no planted bug.** One that moves the anchor to the finalized trailing block changed no output of `spec/replay/trailing.json`, with seeds 1 to 3.
  So it seems that no closing block there becomes final by one that trails it, though that is the scenario's purpose.
- With E7 switched off, `spec/replay/epochs.json` violates nothing. It takes a validator that is down across handovers to show that bug.
