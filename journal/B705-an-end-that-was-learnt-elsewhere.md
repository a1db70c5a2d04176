# B705. Without an id, an equal order is taken for a repeat

**How it showed.** A `send` ends undecided, and its user learns by HTTP that it was paid. An equal order within the hour prints that receipt, marked `earlier`, and is not paid. A kill just after the receipt is printed has the opposite effect.

**Cause.** A repeat and a new order have the same arguments, journal and chain.

**Open, since no fix exists.** Take a `send` that ends undecided and is then paid, and two users. One never learns the end, and runs it again as its error says. The other learns the end in a browser, and has a second, equal order.
Both start the same command, with the same files, chain and time, so it does the same for both.

| If it | Then |
|---|---|
| Pays | The first has paid twice |
| Prints the old receipt | The second is told of a payment that is not that order's |
| Refuses | The first is denied the promise that a repeat settles its payment, and `until tessel send` never ends |

It does the second, which loses no money and is marked `earlier`. An `--id` makes the two commands differ.
The same goes for a journal that goes back by a disk's snapshot within that hour, since [only a copy can be told](B1091-a-copied-try.md) from the original.
The kill is the same case: printing and noting that are two steps, and a command that is killed between them leaves the same files as one that is killed before both.

**Test.** `known_b705_…`, in the command line's `journals`.

**Found by** a model that read the project's journal for faults that were left.
