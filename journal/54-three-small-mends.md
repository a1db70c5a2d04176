# A junk vote, pooled credit, silent names, and a bystander

The attack of [entry 53](53-pulling-pieces.md), whose table has the figures, also found these. **The tests missed them** because each bound had been set for one hostile peer,
and because the simulator has no names and took no time over a signature.

**One forged vote was checked again for every certificate.** It surrounded every real vote and stayed in the watch, so 399 of them froze a node for 158 s. Now a
vote leaves the watch when it is tried, and a worker tries it. Forgetting it alone, which was tried first, left a step of 0.39 s. Skipping only distrusted voters would
have left the same work to colluders whose surround votes are genuine.

**Colluders spent their credit together.** Each peer had 30 ms of the core thread at its own priority, so 399 had 12 s. Now all peers share one second. A second rank
for the first millisecond came to the same thing, since peers in debt are already ordered by their debt. What is left is one message each: a forged certificate takes
1.7 ms to check, and no order of service can tell it from a true one beforehand.

**Names were looked up one after another,** and a silent server holds a call for 10 s. Now each call has a thread, and each name one call at a time. A pool of threads
would only divide the wait. Addresses are not kept on disk.

**A validator could aim answers at a bystander.** Now an address earns credit by sending back a sealed token. Asking for that before the first answer would cost a
round trip with each of hundreds of peers, just when a node is behind. Probing everyone at each start would cost 2.9 million datagrams among 1,200. So a peer's first address
starts with the credit for one answer, and a changed one with none. A bystander that is listed from the start gets 28 kB from each node, once in each run, and then only probes
and what nodes send of their own accord.
