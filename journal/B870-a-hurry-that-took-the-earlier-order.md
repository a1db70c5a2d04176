# B870. A hurry took the earlier of two equal orders, whose repeat then paid a third time

**How it showed.** A `send` with no id was stopped in a stall. An equal order with `--again` got the same nonce, and was hurried with a higher fee. Both of those commands exited 0. The first was then repeated, and the payee had three payments for two orders.

**Cause.** Of two payments with one nonce, the hurry took the one whose last valid slot was later, which is chosen by chance. It also took the earlier order if the `--again` had signed nothing yet. It settled that order, and the running command went on to pay its own.

**Fix.** The same command hurries either order, so no choice is always right. While an equal command runs, a hurry is refused if two payments share the latest nonce, or if all that run have `--again` and have signed nothing. Once none runs, each repeat finishes one payment, in either order.

**Cost.** In those cases the running command must be stopped before its payment is hurried.

**Test.** `b870_…`, in the command line's `journals`.

**Found by** a reading of the fix of [B862](B862-again-hid-another-commands-try.md), by a model.
