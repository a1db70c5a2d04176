# B2017. A payer flooded a proxy that limits its rate

**Found by** an independent test of other systems' kinds of fault, by a model.

**How it showed.** A proxy allowed two requests a second. A file that needs about 50 had up to 4,022 refused.

**Cause.** Nothing read `Retry-After`. A 429 ended the whole pipeline, and each of its orders began again.

**Fix.** The Rust client repeats such a request after the rest that was asked for, and from then on spaces all its requests to that node. The gap doubles with each round of refusals, and shrinks while requests pass. Orders gather into larger batches meanwhile. A 503, which is nginx's default for a limit, counts if a request has just passed. A 413 makes batches smaller. That file now has 6 requests refused, and takes 26 s.

**Test.** `b2017_…` in the command line's `orders`. It fails without the fix.
