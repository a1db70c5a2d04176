# B1301. The runbook advised unseating a dead validator, which four cannot do

**Fixed.** Found by an independent test of the promises, by a model, in three runs of three.

**How it showed.** `validator leave` said that it takes effect at a handover. Nine handovers later the dead validator still had its seat, and a power cut stopped the chain.

**Cause.** E12 keeps at least four seats. Neither the runbook, the command nor the status said so.

**Fix.** All three do, and the first two advise rotating the key to a new node. The rule stays, since three validators tolerate no fault. The order is not refused either: it is carried out once another has joined.

**Test.** `b1301_` in the command line's `validator/queue.rs`.
