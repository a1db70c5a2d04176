# B705. Without an id, an equal order is taken for a repeat

**How it showed.** A `send` ends undecided, and its user learns by HTTP that it was paid. An equal order within the hour printed that receipt, marked `earlier`, and was not paid.

**Cause.** A repeat and a new order have the same arguments, journal and chain.

**Why no answer suits both.** Take a `send` that ends undecided and is then paid, and two users. One never learns the end, and runs it again as its error says. The other learns the end in a browser, and has a second, equal order.
Both start the same command, with the same files, chain and time, so it does the same for both.

| If it | Then |
|---|---|
| Pays | The first has paid twice |
| Prints the old receipt | The second is told of a payment that is not that order's |
| Refuses | The first is denied the promise that a repeat settles its payment, and `until tessel send` never ends |

It did the second. An `--id` makes the two commands differ.

**Fix.** It does the third, and says how to choose. A refusal is the only one of the three that is never wrong: see [entry 415](415-a-send-that-does-not-guess.md).

**Test.** `b705_…`, in the command line's `journals`. Seen to fail without the fix.

**Found by** a model that read the project's journal for faults that were left.
