# B2069. One payee's settings stop a payer of 0.3.0

**Found by** an independent test of upgrades, by a model.

**How it showed.** Under version 9 of the rules, one customer chose settings. A payer of 0.3.0 then paid nobody in that file or queue.

**Cause.** 0.3.0 cannot read the proof of an account that has settings.

**Open.** No node can mend it, since the proof covers the settings. The changelog has payers upgrade before the rules change.
