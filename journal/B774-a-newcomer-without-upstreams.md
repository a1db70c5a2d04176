# B774. A newcomer that loses its store needs an upstream

**In part.** Found by a second independent test of the operator's tools, by a model.

A rotated key followed only the node that it had replaced, which was switched off. With a new store it stayed at height 0, though three founders were up, and nothing named the cause.

**Cause.** At the genesis its key has no number, so it has no peers until an upstream brings the handover that seats it.

**Fix.** A validator saves a checkpoint beside its store whenever the members have changed. One that is no founder starts from that if its store is empty.

**Left.** If all of `data` is lost too, the node is like one that never had a seat. It then needs an upstream or a checkpoint, and its status says so. So does one whose store has only gone back to before its seat. Its status and its log say so, and that moving the store aside lets it start from its checkpoint. It does not do that by itself, since the store may hold last copies. The two `known_b774` tests show these. Letting validators answer a key with no number would open their transport to anybody, and was not tried.

**Test.** `b774_a_newcomer_that_has_lost_its_store_comes_back_though_no_upstream_is_up`.
