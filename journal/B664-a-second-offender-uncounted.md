# B664. A second offender set off no alert

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With offenders in two epochs, `tessel_culprits` stayed at 1, and the status dropped the first.

**Cause.** It counted only the evidence that was written last.

**Fix.** It counts every epoch's, by key. `GET /v1/evidence?epoch=` shows the proof against any of them.

**Test.** `b664_…` in `node/tests/seats/evidence.rs`.
