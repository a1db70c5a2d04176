# B760. Eras that a disk was mounted over were called lost

**In part.** Found by an independent test of the operator's tools, by a model.

A first start made its folder on a mount point that was not mounted. Once it was, the node advised mounting the disk, or giving the blocks up.

**Cause.** The message knew of only two causes.

**Fix.** It names the third and its remedy. Every start warns if `eras` is on the store's own disk, and the guide has the unit wait for the mount. Refusing such a folder would have stopped homes that work.

A start now also refuses a folder at or below a mount point that `/etc/fstab` or a mount unit in `/etc/systemd/system` names, while nothing is mounted there.

**Left.** A disk that is only ever mounted by hand. Its bare mount point is an empty folder, and nothing on the machine tells that from one which is meant to stay so. No block is lost, and the next start names the remedy. `known_b760` shows it.

**Tests.** The two `b760_` tests.
