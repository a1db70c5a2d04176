# B2239. A client whose clock was fast got no true refusal

**Found by** its author, a model, as a cost of the fix of B2102. No release has it.

**How it showed.** With a clock over 30 s fast, an order ended as undecided in place of `no_orders`, and an account that takes orders could pay no new id that is a number.

**Cause.** The fix of B2102 judged a proof's age by the client's clock alone.

**Fix.** A proof that looks old still counts if the node's own timers show that it is keeping up, and its last block is about as old. See [702](702-whose-word-counts-about-the-present.md).

**Cost.** One more request, only when the proof looks old.

**Test.** `b2239_…`, in the command line's `clocks`. It fails without the fix.
