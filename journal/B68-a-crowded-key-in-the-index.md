# B68. Senders could crowd one key of the index of nonces, so that one request read many blocks

**How it showed.** By a reading of [B8](B08-paid-is-denied.md)'s fix, and in the store. Nobody ground keys against real nodes.

**Cause.** The key was 48 bits of the address plus a multiple of the nonce. So one subtraction said which nonce takes an address to a given key, and a sender who will pay for
2^16 transfers needs 2^32 addresses for each hit, where an id needs 2^48 hashes. A look-up reads every block under its key.

**Fix.** The key is a hash of the sender and the nonce, so it is as dear to hit as an id's.

**Test.** `no_arithmetic_on_a_sender_and_a_nonce_leads_to_the_blocks_of_another`, in the store's `store`.

**Cost.** One SHA-256 for each transfer that is applied. It was not measured.

**Attacked.** By reading only, an independent attack found nothing. Two senders can share a key after about 2^24 hashes, as two ids can, and each further one costs more, up to 2^48. A nonce's key may equal an id's.
Either costs only the reading of a block, since a look-up compares the transfers themselves.

**Found by** a reader of B8's fix.
