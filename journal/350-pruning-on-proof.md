# 350. Pruning on proof

2027-01-09

**Problem.** A node pruned on the word of most of an era's keepers ([B810](B810-pruning-on-the-keepers-word.md)).

**Choice.** The pruner sends a challenge. Each prover reads every block from its disk, hashes them with the challenge, and sends a hash of that digest and its own number. The pruner does the same with its own copy.
The challenge is the hash of the last complete era's last block, so all who prune at about the same time share one reading.

| Option | Why not |
|---|---|
| The keeper reads the era back, and gives its word | A liar needs no data for that. The word would have to be cached, and is then stale |
| Fetch a few blocks at random | It misses one rotten block in 4,096 |
| Fetch one page of every block, which needs no new message | Among 1,200, each keeper would answer 4.8 million requests and read 260 GB for an era, by calculation |
| Wait for all 21 keepers | One that is down fills every other disk |

A liar can prove an era and then drop it, so the number of provers matters too. It is a third of the validators, rounded up, and at most 21.
Validators with the next lowest lots stand in for missing keepers. That needs no agreement: a node counts only provers whose lots are lower than its own, so the first 21 holders never find enough.

**Cost,** by calculation. Each validator reads and hashes an era once before it prunes it, and each keeper about twice. Nothing is pruned until most keepers run a release that answers audits.

**Followers** cannot reach the keepers, and a relayed audit would let any client make keepers read whole eras. So a follower only waits until an upstream offers the era. No promise counts its copy.
