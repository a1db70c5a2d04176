# 556. Small receipts for a wallet that keeps a checkpoint

2027-01-10.

## The problem

A saved proof carried every handover since the genesis. After a year each receipt was 1 MB, of which all but 3 kB was the same in every one.

## Options

| Option | Why or why not |
|---|---|
| Skip links between epochs | They would serve strangers too, but change what is signed, and a skip over a change of validators needs another argument for safety |
| The command line keeps a checkpoint by itself | A script that hands its receipt to a shop would then hand over one that the shop cannot verify |
| A new field that names the checkpoint | The first handover's terms, or the header, already say where the proof begins. And receipts would be tied to one file |
| A new, smaller file with only the present validators | It could not check an older receipt, and nothing in it could be verified |
| **The nodes' own checkpoint file, and proofs that leave out what it has** | Chosen |

A proof's format is unchanged, but its list of handovers may begin late. Any later checkpoint serves, so a wallet keeps one file and renews it when it likes. Whole proofs verify as before.
With a checkpoint they are also compared with it, so keys that have left can no longer pass off other handovers. Evidence stays whole, since it goes to strangers.

The wallet reads only the file's handovers. The command line checks their signatures once, and notes the last origin as it notes a genesis. That origin's hash covers every closing block and all terms, so later runs only hash.
The two libraries check them at each start, as they did those that they fetched.

In the SDK a `Chain` of a later epoch could have meant the same. But programs may pass one already, and their receipts would have shrunk unasked. So `withCheckpoint` makes a chain of its own.

## Measured

One validator made 387 handovers. Times are the processor's, of three runs of `tessel verify` in turn, on three shared cores.

| | Bytes | Seconds |
|---|---|---|
| A whole receipt, with 5990b580 | 1,101,684 | 0.70 to 0.78 |
| The same, with a checkpoint | | 0.12 |
| One saved with a checkpoint that was seven handovers old | 22,408 | 0.05 to 0.08 |

The checkpoint has 1.1 MB, once.

## What is left

The Python client has no such option. Saved pages of the feed stay whole.
