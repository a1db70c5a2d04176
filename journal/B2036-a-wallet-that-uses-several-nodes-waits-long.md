# B2036. A wallet that uses several nodes waits long after each gap

**Found by** a review of the design, by a model.

**How it showed.** One wallet sent 2,000 transfers a second to eight nodes in turn, of which three censored. In the simulator its median wait was 11 s, and its longest 21 s, while blocks had room. With honest nodes and one nonce 4 s late, the longest was 8.4 s. It is the kind of [B191](B191-wallets-that-wander.md), whose own test passes.

**Cause.** A pool that holds every eighth nonce never finds one that can run. It then releases only twice what the wallet lately paid, which after a gap is four nonces. Late transfers go to more nodes, and new gaps open.

**Open.** [The outbox](750-an-outbox-for-each-wallet.md#figures) brought the median only to 9.8 s. One lane for each wallet, whose packer holds what cannot run, is not built.

**Test.** `known_b2036_…`, in the lab's `slowness`.
