# B924. The log said that no peer had bodies that were being fetched

**Fixed.** Found by a model's reading of the store.

**Cause.** A validator logged a gap at its first census that brought nothing, which is just when its host begins to ask upstreams. Any node also logged bodies that were on offer, if their fetches had only not begun.

**Fix.** It logs only what nobody offers. A validator also waits until its host has found nothing for 16 slots, and until then tells clients that it is busy.

**Tests.** `b924_a_validator_lets_its_host_seek_…` fails without the wait, and `b924_nor_while_that_peer_rests_…` if offers are not left out.
