# B171. `bridge register` called a tag that it had just registered somebody else's

**How it showed.** Through a balancer, one of whose EVM nodes was a block behind, in three runs of three. The tag was the user's.

**Cause.** After the receipt it read the tag's owner at the latest block, and took nobody for somebody else.
The same fault was in a transaction's trial, where it builds on the one before: `redeem` and the relayer ended with `NotInAnAcceptedBlock` for a block that they had just had accepted. Pages of keys and the stages of a long proof build on each other too.

**Fix.** For `register` the receipt is the proof, and only another address is somebody else. A refusal that follows a command's own transaction is checked in a block, named by its number, that is not before that one.
If the call passes there, the trial is repeated, for about half a minute.

**Test.** Those named B171, in `bridge/test/lag.test.ts`. All three failed before. The tester's case now prints the tag, three times of three.

**Cost.** Two more requests for such a refusal. If no node shows that block for about 3 s, the first refusal stands, since a reorganization may have taken the block away.

**The watcher** said that a freeze was taken back whenever such a node answered. Now it keeps the number of a block in which it saw the freeze, and asks no earlier one. The test named B171 in `bridge/test/watch.test.ts` failed before.
If no node shows that block for about 3 s, it goes by the latest, and may raise the alarm: that cannot be told from a reorganization to a shorter chain. So a true alarm, and the next freeze, can come 3 s later.

**`deploy`** was mended later. A node that lacked the new contract cut it short, and to repeat the read would not have been enough: such a node also estimates too little gas for the first page of keys, since it sees no code there.
Now both name the block of the command's last transaction, and are repeated for half a minute while a node lacks it.

**Attacked.** An independent tester's relayer, 250 ms from its EVM node, fell ever further behind while a deposit waited, since each `TooEarly` was tried again. That refusal shows that the node has the accepted block, so it is now believed.

**Found by** an independent tester of the clients and the bridge.
