# B866. With no lasting home, an order after `tessel receipt` was called paid and was not

**How it showed.** In containers that kept only the key's folder, a `send` timed out, and the `tessel receipt` that it advised showed it paid. The next equal order printed that receipt, and paid nothing.

**Cause.** `receipt` has no key file, and found the journal only through the home.

**Fix.** The advised command names the journal. Someone who leaves that out has learnt the end elsewhere, which is [B705](B705-an-end-that-was-learnt-elsewhere.md).

**Test.** `b866_…`, in the command line's `journals`.

**Found by** an independent test of the clients, by a model.
