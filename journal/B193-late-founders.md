# B193. A chain whose founders ran `init` late never started

**How it showed.** Two of four founders ran `tessel init` after the genesis's start. They got no signing record, so no quorum could resume, and all four advised the risky `signer init`.

**Cause.** After the start, `init` cannot tell a founder from a validator that has lost its disk.

**Options.** Letting `init` ask the network would need the node's transport in the command, and all founders at their keyboards at once. Going on whenever a quorum has no certificate would restart a chain that had lost
a quorum's disks. A note beside the key that it has been used does not survive a restore of the key alone.

**Fix.** Within a week of the start, `init` writes a record that counts as none, and says why. Its validator begins a real one only when *every* other has answered, from its store or as a founder, and none has any certificate, and then sits out as after a reboot.
A disk that was merely wiped has no such record, and a key with a mirror on the machine gets none. What is given up: if every validator loses its disk in the first week and all run `init` again after a reboot, the chain begins anew.
And a founder who never comes keeps the late ones waiting, who then say to make a new genesis.

**Attacked.** At first any answer counted. A tester had three of four run `init` on new disks, while the fourth kept its record and lost its store. It answered "no record" with no certificate, the three began anew, and all halted on a fork.
A late founder now has a standing of its own, and "no record" does not count.

**Tests.** `founders_who_come_late_start_a_chain_and_a_follower_serves_it`, which failed without the fix; `l12_late_founders.txt`; and in `Restarts.tla` a wiped disk that passes for a late founder's, with a broken variant that does not hear everyone.
