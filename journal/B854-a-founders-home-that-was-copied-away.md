# B854. A founder's home stayed sure after a copy of it had run elsewhere

**How it showed.** Two founders of four prepared their homes on one machine, and copied them to servers. When the servers were lost they started the originals, which were sure at once and forked the chain.

**Cause.** `tessel init` made a founder sure until the next reboot, and a copy cannot retire its original.

**Fix.** That lapses if the node starts over a minute after the genesis without having signed. The clock can only take it away. Within that minute such a home cannot be told from a founder that starts a little late.

**Test.** `b854_` in the signer's `old_disks`.

**Found by** an independent attack on the rule, by a model.
