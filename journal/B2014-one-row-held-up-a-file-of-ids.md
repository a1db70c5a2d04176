# B2014. One payee that requires tags held up a file of ids

**Found by** an independent test of the clients and of the bridge, by a model.

**How it showed.** A row had no tag, and its payee required one. No later row was paid, no line was named, `--check` passed, and the row could not be mended under its id.

**Cause.** The row got a nonce, which every later one waited for. The plan knew nothing of settings.

**Fix.** The plan reads each payee's settings from the proof that it fetches anyway. It sets such a row aside before anything is signed, so the row is named and can be mended. So it does a row whose fee would be over `--max-fee`. If a payee begins to require tags later, a node's refusal makes the plan fetch its proof again, and another row takes that nonce. A node's word alone sets no row aside. The other lasting refusal, a spending key's reserve, is now part of the check of funds.

**Left.** If the later rows were signed before the payee's change, they wait for a minute, until those transfers expire. The refused row then needs a new id, since the journal has tied its own to the old terms.

**Test.** Two named `b2014_…`, in the command line's `payroll`. They fail without the fix.
