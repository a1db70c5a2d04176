# B853. A validator that had lost its disk counted towards everyone

**How it showed.** Two images of four rightly waited for the one validator that knew better. It came back with its store moved aside, and they forked the chain within a second. One nonce had two receipts.

**Cause.** The first form of [the wait for witnesses](330-waiting-for-witnesses.md) took "no record" for an unsure answer with no head. Its model assumed that no quorum loses disks at once, in any way. But a starter can tell this case from a power cut.

**Fix.** Only an answer from a record counts, with a store that has the record's lock. A late founder's does while nothing has been signed, which makes the founders' own clause needless.

**What failed.** At first a store had to be whole. Then B122's wait outlasted the return of the fourth validator, since nobody had the last certificate of the one that had lost its store. Such a validator now answers `Behind`, with its lock. Older builds drop that answer.

**Cost.** After a wide reboot, one wiped validator now keeps the chain waiting as an absent one does ([B850](B850-a-wait-for-witnesses.md)).

**Test.** `b853_` in the lab's `witnesses`, and `l12_witnesses.txt`.

**Found by** an independent attack on the rule, by a model.
