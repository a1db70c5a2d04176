# A key that runs twice, and a thin link

*First written on 2027-01-05.*

## Telling another machine from an earlier life

**The problem.** A node that saw a vote of its own that its record lacked took it for an earlier life's, waited nine rounds, and signed again. If the vote came from
a second machine, the two then went on until they conflicted. But stopping at any such vote would stop every node that was restored from a backup, at a time that a liar chooses.

| A vote is another machine's if | Why not, or why |
|---|---|
| Its block's time is after this start | A clock that is behind lets a replay stop the node |
| It is above the record | So are an earlier life's, if the disk is an old copy |
| **It is above the record, and the node has rejoined since it started** | Rejoining (L12) puts the marks above all earlier lives, which the lab checks in every run. It takes one flag |

The proof needs the validator's own signature, so nobody can forge it. A replay can stop a node only if its rejoining was wrong, which takes a third of liars and old disks, its own
included. It may then have contradicted itself, and should stop. A node that went on from its record in a stall has no such bound. It gives the record up and rejoins, as before, and stops at the next such vote.

The replica only says so, and the node stops. So simulations are as they were, and a drill's twins ignore the word, as an attacker would.

**A file, and not a flag in the record,** keeps the node from starting again, and `tessel signer export` writes the same one. The record's format stays, an operator can see it,
and removing it is a deliberate act. Removing the whole data folder removes it too.

**It is no guard against conviction.** Two copies can conflict before either sees a certificate, and one that hears nobody sees none.
What mostly keeps a second copy from signing is that [peers stay with the first](69-versions-and-moves.md#addresses).

**`tessel signer init` does not insist that the node has caught up,** and should not. The command cannot tell offline, and a founder who comes late has rightly an empty store.
Nor does safety rest on it: the node resumes only at a head as high as a quorum's, and gives the new record up if it meets a later vote of its own. Run too early, it only has to be run again.

## A thin link

[Entry 53](53-pulling-pieces.md) left fetching at 200 Mbit/s, whatever the link. The simulator can now put a validator behind a downlink: here 20 Mbit/s with a queue of 64 kB,
as one of 16 on `world`, away for 60 s. Each row is one seed. The uplink is not thin, so its votes are not lost, but the blocks and certificates that it votes on are.

| It fetches | Pace, Mbit/s | First vote, s after its start | Datagrams dropped in the run |
|---|---|---|---|
| Bodies, at 3,000 transfers a second, on a link of 1,000 Mbit/s | 200 | 8.1 | 0% |
| The same on the thin link | 200 | 13.1 | 57% |
| The same, and the chain waits for it | 200 | 13.4 | 44% |
| A snapshot of 100,000 accounts, at 300 a second | 200 | 8.9 | 74% |
| The same | 10 | 8.9 | 0.6% |
| The same, and the chain waits for it | 200 | 6.3 | 69% |
| The same | 10 | 8.0 | 0% |

So it overflows its link, and gets there all the same: whatever piece comes through is of use. It has no votes to drown until it has caught up. Those who share the link do suffer.

**The pace is now a setting,** `fetch_mbit_s`, and nothing adapts it. Loss and delay are what a controller would go by, and colluders can make both by answering in part or late.
A lower pace spares the link and is no faster, so the default stays.

**One run got nowhere in 90 s:** 400,000 accounts at the peak load, with limits shrunk so that a snapshot was wanted after 16 blocks but saved only every 256. By the code, it then begins
the download of the newest state again and again. The defaults rule that out, since a saved snapshot is always within the gap. That reading was not tested.
