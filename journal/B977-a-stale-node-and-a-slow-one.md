# B977. Beside a stale node, the SDK's feed never got a page from a slow one

**Found by** an independent test of the clients, by a model.

**How it showed.** One node had lost its upstream, and the other answered in 2.2 s. No deposit was credited in 120 s, and the slow node was never named.

**Cause.** A request for blocks is given up if its node is silent for half a slot while another answers. The stale node always answered at once, and that grace never grew.

**Fix.** A node has twice the time of its last answer, if that is longer. One that hangs has given none, so it is left as soon as before. Each request that is given up is told to `onTrouble`.

**Test.** B977 in `sdk/test/lookout.test.ts`. Seen to fail without the fix.
