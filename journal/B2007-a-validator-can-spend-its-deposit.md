# B2007. A validator can spend its deposit as a fee

**Found by** an independent test of the ledger, by a model.

**How it showed.** A validator can spend its deposit as the fee of a seat order, and go on voting. An offence then has nothing to burn, and part of the deposit comes back as wages, 31 epochs early. A validator with a deposit of 1,000,000 gave all of it as the fee of its `leave`. It still voted, and its owner's next wage was 100,000. A `join` with such a fee was seated too.

**Cause.** A seat order's fee comes from the escrow, and nothing keeps the deposit there. Wages then pay out a share of every fee.

**Open.** A mend changes which blocks are valid, so it needs a new version of the rules.

**Test.** `known_b2007_…`, in the protocol's `seats`.
