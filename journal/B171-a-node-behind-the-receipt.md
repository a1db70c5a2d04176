# B171. `bridge register` called a tag that it had just registered somebody else's

**How it showed.** Through a balancer, one of whose EVM nodes was a block behind, in three runs of three. The tag was the user's.

**Cause.** After the receipt it read the tag's owner at the latest block, and took nobody for somebody else.
The same fault was in a transaction's trial, where it builds on the one before: `redeem` and the relayer ended with `NotInAnAcceptedBlock` for a block that they had just had accepted. Pages of keys and the stages of a long proof build on each other too.

**Fix.** For `register` the receipt is the proof, and only another address is somebody else. A refusal that follows a command's own transaction is checked in a block, named by its number, that is not before that one.
If the call passes there, the trial is repeated, for about half a minute.

**Test.** Those named B171, in `bridge/test/lag.test.ts`. All three failed before. The tester's case now prints the tag, three times of three.

**Cost.** Two more requests for such a refusal. If no node shows that block for about 3 s, the first refusal stands, since a reorganization may have taken the block away.
By reading the code, a node that is behind can still cut `deploy` short just after the contract is created, and `enroll` then finishes it. It can also make the watcher say that a freeze was taken back, which it cannot tell from a reorganization.

**Found by** an independent tester of the clients and the bridge.
