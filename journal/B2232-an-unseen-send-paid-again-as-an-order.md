# B2232. A `send` whose end nobody saw was paid again as an order

**Found by** an independent test of the clients, by a model.

**How it showed.** A plain `send` timed out in a stall, and was paid later. Repeated with `--order 17`, it was paid again.

**Cause.** Orders were compared only with the journal's ids.

**Fix.** An unused order that equals an open try with no id is refused, by the code that does so for files of ids. `tessel receipt` settles that try, and `--reconciled`, which `--order` now takes, passes it over.

**Cost.** After a plain `send` that a node refused, an equal order waits until that command is finished or its transfer has expired.

**Test.** `b2232_…`, in the command line's `crossings`. It fails without the fix.
