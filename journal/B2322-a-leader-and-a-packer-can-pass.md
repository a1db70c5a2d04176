# B2322. A leader and a packer can pass a lane's limits

**Found by** a model, in [entry 460](460-liars-against-lanes.md).

**How it showed.** By the code, a leader and a packer who collude can pass a lane's quota, height and turn. Nobody has tried that.

**Cause.** It is not traced.

**Open.** Try the attack.
