# B931. A validator that has gone back can need a second restart

**Open.** Found by an independent test of the store, by a model.

**Seen.** After losing its newest pack, a needed validator caught up and said that it lacked certificates. A lone one stayed a block short, as did one after an import. A restart cured each.

**Cause,** by reading. What the store kept beyond the point that it went back to is taken up only at a start. No fix was tried.

**Test.** None.
