# B714. An id that a lost journal paid is paid again with other terms

**How it showed.** An id was paid, and its journal lost. With another payee, amount or tag, the id is then paid, where the journal would have refused it.

**Cause.** A transfer does not name its id, so [the comparison with the chain](300-the-journal-against-the-chain.md) goes by the terms.

**Fix.** None, and it is open. Refusing after any payment from outside would catch it, but would stop every payroll of a wallet that also pays in other ways. An id in the signed transfer would mend it.

**Test.** `known_b714_…`, in the command line's `journals`.

**Found by** the model that wrote that comparison.
