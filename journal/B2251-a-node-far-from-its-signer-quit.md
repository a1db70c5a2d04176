# B2251. A node that was far from its signer quit its session again and again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A standby with a round trip of 300 ms to its signer first voted 13 s after a takeover. At 500 ms it quit 38 sessions, and had not voted in 90 s.

**Cause.** The node waited 100 ms beyond twice an errand's usual time. That began at 0, and only errands fed it. An errand also queued behind a pulse. A session ends if its first errand is late.

**Fix.** Pulses measure the round trip, so a standby knows it. The wait allows for a pulse in front, and for an errand of at least a round trip. The time after which a node falls silent to its peers allows for it too. Errands that follow each other put off the pulse for up to four round trips.

That was not enough. In the test, with two peers that were starting, the node kept its session and the chain still stood for 180 s. The node read its peers' messages up to 24 s late.
The first guess was that each answer to a starter took a round trip of its own. It does, and two peers may ask for more than a slot can hold. So the node gathers such questions for 10 ms, and one round trip after them serves all. But the chain still stood.
Samples of the stack then showed the core having its skip vote signed anew for each repeat, at two round trips each. The node now keeps the votes that it was granted, until the record, the session or the epoch changes. Repeating one tells peers nothing new.

**What it costs.** With a remote signer, a starting peer is answered 10 ms later. If a distant signer hangs, the core waits once for three round trips and 100 ms. A first errand that is later than that still ends the session.

**Test.** `b2251_…`, in the command line's `failover`. It fails without the fix.
