# B705. Without an id, an equal order is taken for a repeat

**How it showed.** A `send` ends undecided, and its user learns by HTTP that it was paid. An equal order within the hour prints that receipt, marked `earlier`, and is not paid. A kill just after the receipt is printed has the opposite effect.

**Cause.** A repeat and a new order have the same arguments, journal and chain.

**Fix.** None, and it is open. Nothing that the command can see differs. Refusing both would break the promise that a repeated command settles its payment: see [104](104-paying-once.md). An `--id` says which is meant.

**Test.** `known_b705_…`, in the command line's `journals`.

**Found by** a model that read the project's journal for faults that were left.
