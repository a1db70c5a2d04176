# B924. The log said that no peer had bodies that one was offering

**Fixed.** Found by a model's reading of the store.

**Seen.** The line came while fetching went on and succeeded.

**Cause.** A census that had brought no body logged all that the node lacked, even if its fetches had only not begun.

**Fix.** It logs only what nobody offers.

**Test.** `b924_it_does_not_log_that_nobody_has_what_a_peer_offers`.
