# B1063. Two more ways for an image to miss its successors

**Found by** a fourth independent test of [B1050](B1050-images-of-a-smaller-set.md)'s fix, by a model. Each forked the chain, with two receipts for one nonce.

| How it showed | Cause | Fix |
|---|---|---|
| An image of a lone founder was paused for two slots, just after its start | The slot of listening went by the clock, and the core woke before the socket had been read | It must be a slot with no pause. A gap of over half a slot between polls, or a step back, begins it again |
| An image of a leaver that was no founder booted after the members had been restarted | Only the registry had its address, and that forgets leavers. So nobody called it | Each validator keeps every number's last address in `data/addresses.last`, and takes them from there, but for founders' |

The forgotten address did two more harms, which the same test showed. Two honest validators that had unseated each other on two branches never met after a restart, so the fork went unproved. And members could not fetch last copies from such a leaver.

**What failed.** With the address kept, the image still forked at its third start. An address that has not answered gets only probes, so each call brought one datagram where a stranger needed two, and calls came once in a slot. Now one that names this chain is enough, and leavers are called in each half of a slot.

A founder that had moved and then left was at first called at its last address. Its early images boot at the one in `peers.txt`, and a fifth test forked the chain that way, four times of four. So founders are called there again.

**Left, under [B1](B01-a-third-of-old-disks.md).** A validator that sat down after a leaver had gone, or has lost its disk since, does not know where that leaver is. Nor does anyone know an image's new address. [B1150](B1150-an-image-at-an-old-address.md) calls all the old ones. A shorter pause can still hide the calls that a leaver gets.

**Cost.** Validators that are paused for over half a slot in every slot never finish listening, so a power cut of all does not end meanwhile.

**Tests.** `b1063_` in the network's `intake` and `directory`, the replica's `cluster` and the node's `seats`.

**Not changed.** A validator that was unseated while cut off is now told so after a restart too. It is then a follower, and if no upstream is up it answers as any follower that is cut off does: with the height of its last block, and not ready.
