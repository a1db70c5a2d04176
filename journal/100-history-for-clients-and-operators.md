# History for clients and operators

Keepers make sure that every body is somewhere. This is about getting at one, and about the disk that they take.

## An old block, from any node

| Option | Why, or why not |
|---|---|
| Redirect the client to a keeper | Validators' APIs are best kept private, and their URLs are in no list |
| Fetch it, and store it | Clients could fill the disk |
| **Fetch it, check it, and keep only the last four** | Every route and client works as it did, and the node vouches for nothing new |

A fetch may take eight slots, which is longer than clients wait. So a request waits for 3 s and says `busy`, while the fetch goes on, and the next request joins it. Turns come from the same fair queue as reads of the disk,
and a client is charged until its fetch ends, so hanging up gains nothing. A search by id alone still needs an archive: an index of every transfer is a sixth of all history.

## Another disk

The store only needs `store/eras` to be a link. A setting that merely named the folder would lose the eras whenever a config was written anew, or a disk was not mounted. So the setting *moves* them, once, and the link is the truth.
Each store gets a folder with a random name there. Then a disk that is not mounted is a broken link, which stops the start, and a new store cannot touch an old one's eras.
The copy is made while the node is stopped. Copying in the background would spare a validator that wait, but the store would have to read from two places.

## Files

An era's file holds each block's body and nonces, and nothing else. Every node has the headers, so an import checks each block against its own, and needs no checksum or signature.
Copying the store's own files was simpler, but those are cut by one node's segments and mean nothing without its packs. A false block spoils no other in its file, since a damaged file may be the last copy.

## The last copies

Nothing prunes an era at its keeper but `tessel history forget`. It is a command and no setting, since configs are copied from node to node. It refuses a height above the node's own, which would give up future eras.
It does not ask peers whether they have copies: the node is stopped, and the answer could be stale by the next start.

## The forecast

Prometheus could extrapolate the free bytes by itself, but pruning by eras is a sawtooth of 1.1 GB, and an operator without Prometheus wants the figure too. So the node keeps a day of samples, and measures from the
one with the most room that is an hour old. A disk that was just enlarged is then judged by its growth since. The samples are not saved, so a node that restarts every hour never has a forecast.

`cargo xtask monitoring` sets off `TesselFewCopies` on a real chain. The other two new alerts would take an hour and a day, so they fire on a real node's metrics with one figure changed.
