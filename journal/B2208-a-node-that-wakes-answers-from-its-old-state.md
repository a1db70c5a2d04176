# B2208. A node that wakes from a pause answers from its old state

**Found by** an independent test of the fix of B2008, by a model. **Open.**

**How it shows.** A node is frozen for 10 to 25 s, as by a paused virtual machine. The requests that have queued meanwhile are answered from the state before the pause: an old balance, or `insufficient_funds` to a funded wallet.
In 2 of 5 runs it accepted an untagged transfer to an account that had just come to require tags, and that was paid within the three slots that the rules allow. Requests that come a second later are answered rightly.

**Cause.** A node takes itself to be behind only once it has heard of later rounds, and the waiting requests are served before the waiting datagrams. So it acts like a node that is cut off.

**A lead.** A gap in the node's own steps should count as a start does. Reads do not pass through the core, so what the core publishes for them needs a time, by a clock that runs through a pause.
