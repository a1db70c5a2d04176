# 751. A block takes the dearest rival

2027-01-10. It replaces the dating back of [404](404-defending-the-lanes.md), for [B2033](B2033-cancelled-payments-were-paid.md).

## The difficulty

A leader tries all its batches, and a voter only the cited ones. Both must make the same body. That held because an entry that was left out changed nothing. To prefer a rival breaks just that: the loser decides where the winner runs.

| Option | Verdict |
|---|---|
| Seal replacements in batches of their own, and go on dating those back | It mends one case of three, and a forged rival still defeats it |
| Skip an entry if a dearer one comes later, and try it there if that fails | The cheap one then runs at the place of an entry whose batch is not cited, and voters make another body |
| Try the four dearest first | Four forgeries would hide the true cancellation. And which four depends on batches that are not cited |
| Try all dearer ones first, each time | 10,000 rivals that cannot run would cost 50 million tries |
| The leader pushes any body that voters would make otherwise | Any client could have every block pushed, for two fees |
| The outline lists the entries to skip | It needs a new message, with a bound that a client can reach |
| **Try each dearer one first, once, and cite both batches** | Built |

Citing a batch in which nothing ran gives a packer no new power, since one valid transfer gets its batch cited too.
The model `Assembling` checks that the cited batches make the same body, and that the cancellation wins. It fails if either clause is dropped.

## Room in a full lane

My first try let a packer favour a parcel only if it outbid a transfer that some lane had. Among seven real nodes, 23 of 60 cancelled payments were still made, for 43 to 53 before.
My reading is that their originals were in no batch yet. They lay in full queues and in the sockets of frozen packers, and got into the thawed, empty lanes first.

Only the node knows of such a rival. It now says so, by the lowest range of serial numbers, which needs no new field. A liar can say so too, so such parcels draw on the small allowance that each node has at a packer. With that, none of the 60 was made.
The packer's own check stays, for a cancellation that comes through another node.

## What it costs

- Each block takes one more pass over its entries, and a table of those that offer more than the least.
- While 0.4.0 shares a chain with this release, the two make different bodies if a dearer rival comes later in the cited batches. Voters of the other release then fetch that body, or complain and have the next pushed.
  Nothing that is signed or stored depends on the order, so this costs time only. Keeping the old order until a new version of the rules would have kept the bug, and two paths.

## What is left

A leader that lacks the cancellation still pays its rival. After a split each side lacks the other's batches, and does not even know of them, since only a later batch shows a gap.
A mend needs two things. A packer must name its unpaid batches to a validator that greets it after a silence. And leaders must leave transfers out until they have had time to fetch those.
The second adds at least a second to every stall, and with a backlog far more, since repair has a quarter of a lane's quota. Neither is built.
