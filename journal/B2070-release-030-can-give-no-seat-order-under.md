# B2070. Release 0.3.0 can give no seat order under version 9

**Found by** an independent test of upgrades, by a model.

**How it showed.** After the change to version 9 of the rules, `tessel validator` of 0.3.0 failed, even to replace a stolen key.

**Cause.** 0.3.0 refuses the registry's field `pay`.

**Open.** 0.4.0 reads the present share from that field, and neither names its release in a request, so no answer suits both. The changelog has owners upgrade before the rules change.
