# B62. A third of empty disks stall the chain until an operator acts

**How it shows.** Three of seven validators come back with empty disks. All are honest and connected, and nothing is final.

**Cause.** A validator with no record can only rejoin a chain that moves, and this chain needs it.

**Why no safe rule ends it.** If the chain needs a wiped validator, the wiped and the absent are over n − q together. With the liars whom the promises allow, they then make a quorum, or lack one validator of it.
Of seven, the three wiped and two liars may have finalized a block that the other two never saw. The liars now deny it. Everything that an honest validator has and hears is as if there had been no such block, even with everyone connected.
To go on would make the three contradict their votes, with under a third lying. So a rule keeps promise 5 here, or promise 4, and not both. [Two ways to go on](330-waiting-for-witnesses.md) were weighed, and each gives up some of promise 4.

Where they lack one validator of a quorum, as one wiped and one dead among five do, the proof takes a second loss of a disk.

With no reboot the mirror could stand in for the record. It does not, since to delete the record is how an operator says that the key has been used elsewhere, which no mirror here knows.
It does bound the new record from below, so `tessel signer init` then forgets nothing that this machine signed.

Each node says what to run, in its log and its status. `known_b62_a_third_of_empty_disks_stall_the_chain_until_an_operator_acts` shows the stall, and that the command ends it.

**Found by** the check of the promises, at 1f00fe2.
