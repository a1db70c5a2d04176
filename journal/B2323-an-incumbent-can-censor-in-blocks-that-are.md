# B2323. An incumbent can censor in blocks that are a fifth full

**Found by** a model, in [entry 565](565-terms-as-built.md) and [entry 570](570-attacks-on-terms-as-built.md).

**How it showed.** Under version 10, by the code, a leader can censor while its blocks are a fifth full, and leave out challenges and seat orders for its whole term. Colluders may erase voters' complaints by showing a skip. It was found by reading.

**Cause.** It is not traced.

**Open.** No mend is named.
