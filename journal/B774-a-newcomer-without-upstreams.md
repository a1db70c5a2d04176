# B774. A newcomer that loses its store needs an upstream

**Open.** Found by a second independent test of the operator's tools, by a model.

A rotated key followed only the node that it had replaced, which was switched off. With a new store it stayed at height 0, though three founders were up, and nothing named the cause.

**Cause.** At the genesis its key has no number, so it has no peers until an upstream brings the handover that seats it.

**Done.** The status and the runbook now say what to change. Keeping the handovers beside the store would end it, and was not tried.

**Test.** `known_b774_a_newcomer_with_an_empty_store_needs_an_upstream_and_says_so`.
