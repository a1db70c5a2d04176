# B931. A validator that had gone back could need a second restart

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** After losing its newest pack, a needed validator caught up and said that it lacked certificates. A lone one stayed a block short, as did one after an import. A restart cured each.

**Cause.** What the store kept beyond the point that it went back to was taken up only at a start. On entering an epoch, the node also loaded that epoch's certificates without showing them to the rules, and then took a peer's copies for known.

**Fix.** A new epoch's stored certificates come in as any others do. While the node is short of what it once reported, it also takes headers and bodies from its own store, with the checks that a peer's get.

**Tests.** The `b931_` tests in `crates/replica/tests/cluster/gone_back.rs`.
