# B245. A needed validator on a thin link, after a stall under load

**How it showed.** A test of archives broke promise 5, and [its load was ended early](changed-tests/archives.md). Four validators carry 100 transfers a second. One has a link of 1 Mbit/s with a queue of 64 kB.
It and another are killed, and it alone returns 15 s later. Finality resumes, and then stops again: in the first run seen, nothing was final for 23 s, and transfers waited over 15 slots.

**It is not the archive's doing, and not new.** These are the runs that broke a promise, of five seeds each in the simulator, with the kill at a fixed time:

| | As an archive | As a plain validator |
|---|---|---|
| bc055182 | 4 | 1 |
| With keepers | 2 | 1 |

**Cause.** A block of the whole backlog is twice what that link's queue holds. Its shards were dropped, and asked for and dropped again, at up to six times the link's rate. The next leader then proposed the same backlog.
Forwarded transfers add to the overflow, but are not needed for it.

**Tried, and not kept.** Once two large blocks in a row were lost, and nothing had been final for a slot, leaders on quick links proposed 16 kB. Each final block doubled that.

These are of a shorter scenario with a stall of 20 s, on 40 to 100 seeds each:

| | Runs that ended with transfers unpaid | The longest time with nothing final |
|---|---|---|
| Before | 7 of 40 | 20.9 s |
| Forwarding begins small after two slots with nothing final, on quick links | 5 of 40 | 18.0 s |
| Blocks begin small after any such pause | 0 of 140 | 10.9 s |
| Only if two large ones were lost in it | 3 of 100 | 15.2 s |
| **The same after one slot** | 0 of 60 | 8.6 s |

With the last, none of the 30 seeds of the first scenario broke a promise. Small blocks after every pause would have a healthy chain leave its backlog out of five blocks. Limiting forwarding as well gained nothing.

**Open.** Two colluders who lead in a row could use that rule to hold honest blocks to 16 kB, and it has not been attacked or run under `sabotage`. No body or payment is lost. `known_b245` requires that, and expects the delay on one of up to 30 seeds.
