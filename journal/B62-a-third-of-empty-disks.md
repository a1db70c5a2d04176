# B62. A third of empty disks stall the chain until an operator acts

**How it shows.** Three of seven validators come back with empty disks. All are honest and connected, and nothing is final.

**Cause.** A validator with no record can only rejoin a chain that moves, and this chain needs it.

**Why it stays.** Those three and two others may have finalized a block that the rest have not seen, while the two are cut off. Going on would be [B1](B01-a-third-of-old-disks.md), and a stall is the lesser harm.
With no reboot the mirror could stand in for the record. It does not, since to delete the record is how an operator says that the key has been used elsewhere, which no mirror here knows.
It does bound the new record from below, so `tessel signer init` then forgets nothing that this machine signed.

Each node says what to run, in its log and its status. `known_b62_a_third_of_empty_disks_stall_the_chain_until_an_operator_acts` shows the stall, and that the command ends it.

**Found by** the check of the promises, at 1f00fe2.
