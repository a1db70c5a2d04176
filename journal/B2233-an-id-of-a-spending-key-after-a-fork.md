# B2233. After a fork, an id that a spending key had paid was paid again

**Found by** an independent test of the clients, by a model.

**How it showed.** A container with no lasting home paid an id with a spending key. The successor has no spending keys, so it paid with the account's own, and paid the id again.

**Cause.** The old journal was beside the other key's file, and a new chain's nonces show nothing.

**Fix.** `tessel state --balances` marks each account that has made a plain payment and has, or may have had, a spending key. A journal's first new id looks for that mark. If it is there, nothing is paid until the user has brought the old journal or left its ids out, and given `--apart-from earlier` once.

Marking every account that has paid would cover any lost journal, but could double the genesis, and would stop everyone whose journal is whole. Looking beside other key files fails where each key has its own mount.

**Cost.** One look-up in a journal's life, and an empty account for each mark.

**Left.** A genesis from the balances of 0.4.0 has no such marks. A journal that is lost at a fork is not noticed.

**Test.** `b2233_…`, in the command line's `crossings`. It fails without the fix.
