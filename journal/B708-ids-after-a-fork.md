# B708. On the chain that follows a fork, every id was paid again

**How it showed.** A successor was founded from a block after a payroll and a refund. The same files, with the same journal, paid them again.

**Cause.** The journal has a folder for each chain. The successor's nonces start at 0, so they show nothing either.

**Fix.** A new id is also looked up in the wallet's folders for other chains. If it is there, nothing is paid until `--apart-from` names that chain. A genesis does not say which block it came from, so the command cannot tell which payments were kept. That costs the option to anyone who tries a file on a devnet with the same wallet.

**Test.** `b708_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the clients and the bridge, by a model.
