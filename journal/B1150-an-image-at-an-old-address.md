# B1150. An image at a validator's old address forked the chain

**Found by** a fifth independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model, for a founder that had left. A model that read the directory saw that it holds for a member too.

**How it showed.** A lone founder was imaged, and four joined it. It then moved by the runbook. When the image booted on the old machine, it went on alone, and gave a receipt for a nonce that the chain had paid to another. That happened in four boots of four, whether the founder still had its seat or not.

**Cause.** An image waits only if a successor calls it, and each key was called at one address. [B1063](B1063-two-ways-to-miss-a-successor.md) had tried the first and the last, and either misses some images.

**Fix.** Each validator keeps the last eight addresses of every number, in `data/addresses.last`. About six members call each former address in each half of a slot. A call is a datagram's clear header and the sender's epoch, and counts only where that epoch is later. Earlier builds take it for a datagram that they cannot open, which is enough. An address that is now a member's needs none.

**What failed.** At first a key's addresses were dropped when its number went to another. A second independent test, by a model, then forked the chain with the image of such a founder, six times of six.
The call was also at first an empty sealed note. That tester showed that a stale leaver then called newcomers on reused hosts, who took it for a successor, so a power cut of all never ended.

**Cost.** A former address gets up to about 12 datagrams of 22 bytes in a slot, until eight later ones have taken its place. It may by then be a bystander's ([B667](B667-an-order-that-named-a-bystander.md)). The calls leave from the spare socket, like all that go to an address which has not answered, so a firewall that admits only the peers' own ports stops them.

**Left, under [B1](B01-a-third-of-old-disks.md).** Nobody knows the address of an image that boots on a new machine. Validators that sat down later know only a key's first address and its present one.

**Tests.** `b1150_` and `b1063_` in the network's `directory`, and `b1150_` in its `udp`. On real nodes the three cases that forked gave 503 in every boot.
