# B673. A founder that was down while the others changed keys never came back

**Found by** an independent test of epochs and seats, by a model.

**How it showed.** It kept its seat and stayed in `starting`, though the old nodes ran. With one newcomer down, the chain stood.

**Cause.** It can hear only keys that it knows, and a node whose key had left dropped every datagram.

**Fix.** A thread of the leaver, the porter, answers from the store: how each epoch closed, and its blocks. It gives no status, which would count as a member's. The first version sent all pieces in one message, and passed the first case only because its blocks were small. One who has joined now also announces its address, since handovers give none.

**Left.** If all the old nodes are switched off, the founder needs an upstream, and its status and its log say so. The new members know where it is, and could send it the handovers, but that needs a message from a stranger, and so a new version of the wire. That was not tried.

**Test.** `b673_…` and `known_b673_…` in `node/tests/seats/main.rs`.
