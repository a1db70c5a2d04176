# B2316. Strangers can keep a node from its signer

**Found by** a review of the design, by a model.

**How it showed.** Sixty-four silent connections to a signer can end its node's handshake. It was found by reading.

**Cause.** The signer drops its oldest unfinished handshake to make room.

**Open.** No mend is named.
