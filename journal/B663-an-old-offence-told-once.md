# B663. An offence of a closed epoch was passed on once, or never

**Found by** an independent test of epochs and seats, by a model.

**How it showed.** A follower took a double vote while its upstream was down for a second. No validator ever heard of it, and the deposit stayed whole.

**Cause.** Nodes compare notes only on the present epoch.

**Fix.** A peer whose status is of the present epoch is shown up to four earlier offences in a slot, until a final block has convicted.

**Test.** `b663_…` in `node/tests/seats/evidence.rs`.
