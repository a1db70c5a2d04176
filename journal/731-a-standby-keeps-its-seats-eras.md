# 731. A standby keeps its seat's eras

2027-01-10. Written by a model.

## The problem

A standby was a follower with a key. It fetched none of its seat's eras and said that it lacked none ([B2041](B2041-a-standby-lacked-nothing.md)), and it pruned nothing ([B2050](B2050-a-standby-never-pruned.md)).

What to keep is plain: the lots go by the key's seat. What to prune is not. A standby cannot reach the keepers to audit them, and while it was active others may have pruned on its proof, as a stand-in or as a keeper of an earlier set.

## Options for pruning

| Option | Why or why not |
|---|---|
| Prune all but its own, once an upstream offers them | A stand-in's copy would go on one unproved word, though it was counted among the provers |
| Keep the eras for which it could be a stand-in | Any rank can be asked, so that is all of them |
| Keep all that it held when it last was active | Each brief turn as the active node would pin another day: 23 GB at 3,000 transfers a second |
| Keep all that it held at its start | The same for each restart |
| **Note the eras that it has proved, and keep those** | Chosen. Nearly all are its own anyway. The rest go by the usual proofs when it is next active |

The note is `data/store/proved`. With none, as after an upgrade, all that the store holds counts as proved.

## Limits

- The note is written up to 4 s after a proof. A crash in that time, followed by a spell as standby, can cost a stand-in's copy. Most keepers had then proved theirs.
- A standby holds no copy of what only the other node has proved as a stand-in. That node keeps it, and hands it back to an upstream that lacks it.
- A first try wrote the first note 4 s after the start too. A standby that was killed before then kept its first era for no reason, so an empty store now gets the note at once.
