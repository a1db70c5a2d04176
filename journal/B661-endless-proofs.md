# B661. A node that joined late gave receipts of 12 MB

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** At an archive that started after a handover, an old receipt had 7,733 descendants, where a validator's had 14.

**Cause.** An old pack keeps the last finalize certificate of each 16 rounds. A node that catches up took only those at heights that are multiples of 16. The search for gaps left closed epochs out.

**Fix.** Both now go by rounds. A peer leaves a certificate out only if it has a later one of the same 16 rounds, and the asker takes all that come in such an answer. That alone left gaps of 79 blocks, since an answer is often taken for that of a poll. Gaps in closed epochs are filled too. The note of what was searched has a new form, so each store is searched once more.

**Left.** That search reads 128 blocks in a slot, so a harmed store mends about six busy hours of history in an hour.

**Tests.** `b661_a_latecomer_takes_the_certificates_that_its_upstream_has_kept` and `b661_a_gap_in_a_closed_epoch_is_filled`, both seen to fail without the fix.
