# B1302. `never_restored` did not vouch just after a handover

**Fixed.** Found by an independent test of the promises, by a model, in four runs of four.

**How it showed.** With one of four dead, a power cut between a handover and the next vote left the chain waiting, though all had that setting.

**Cause.** [B1055](B1055-a-standing-word-after-a-handover.md) made the setting pass over blank marks, since a home that was copied away has those. But so has every record as an epoch begins.

**Fix.** The record notes whether it has ever had marks, and the setting goes by that. It is one byte in each cell's padding, so the version stays and earlier releases read the record. One that they wrote gets the byte when it is next opened with marks, or at its next vote.

**Rejected.** Not to carry an unused record through a handover would need no byte, but a founder that was down for the whole first epoch would then have no record. To begin an epoch with marks at its origin would change the spec.

**Test.** `b1302_` in the signer's `epochs`, beside `b1055_`.
