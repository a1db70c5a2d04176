# 96. How is history fetched, when peers may lie about what they have?

2027-01-08

**Problem.** Nothing shows that a peer has a body but its giving it. A third of the peers may offer everything, and then be silent, drip or send garbage. Some eras are lost for good, so
"try until it comes" never ends. None of that may cost much, or keep a node from an era that somebody has.

| Question | Chosen | Instead of |
|---|---|---|
| How does a body travel? | In plain pages, all from one peer, checked at the end. A false one names its sender, who wasted one body | Shards, which can be checked one by one. But each supplier must code the whole body first, and the nonces need one peer anyway |
| Who paces it? | Its own window of 2 to 16 requests | The requests of catching up. Those repeat without waiting, which suits a vote, and history would have competed with it for the same turns |
| Who has what? | One request for an era, answered with runs of heights. It serves pruning, fetching and the count of copies | Asking for each body and counting denials: 4,096 round trips to learn that an era is lost |
| Who is asked? | The keepers and the last eight strangers that gave, and then 32 more in each of two slots | Everybody, which is 1,200 messages for each try at each lost era |
| And a lost era? | It rests for up to 150 slots, and two rested eras are tried in a slot | |

## Peers that have failed: three tries

1. **They shared a quarter of the jobs.** On reading it again, those jobs went to the newest era. So liars who offered lost eras would hold them for ever, and the only archive, having once been silent, would never be asked again.
2. **The peer with the fewest failures went first.** The test that was written for that still failed. The honest peer's census closed in the one slot in which no job was free. With more jobs for such peers it failed again, probably
   since its eight jobs had failed together and so counted as more than any liar's.
3. **Each has a pause of its own,** which doubles up to as many slots as there are peers, and then one job. There is no shared allowance to take. Silent liars, a third of n, each waste three slots of a job in n, which is one job in all. It is also the shortest of the three.

`liars_that_fail_all_the_time_do_not_keep_out_an_honest_peer_that_has_failed` fails with the second, and passes with the third.

Two of the first tests of this showed nothing: the era that they asked for came just after the node's last block, so it had those bodies before it took its snapshot.

## The window

A test on a link of 1 Mbit/s stalled for 27 s, and 16 requests at once were the obvious cause, since they are twice that link's queue. That guess was mostly wrong: it stalled with no fetching at all ([95](95-keepers.md#still-open)).
The window stayed for a smaller gain. While a needed archive fetched 2 MB over that link, in the simulator:

| | Longest wait for a final block, three seeds | Blocks in 15 s |
|---|---|---|
| Always 16 requests | 1.5, 1.6 and 1.7 s | 16, 17 and 15 |
| The window | 1.4, 1.2 and 1.4 s | 16, 17 and 16 |

No test fails without it.

**Limit.** Sixteen requests of 22 kB make 2.4 MB a second on round trips of 150 ms. That is nine times the chain's pace at 3,000 transfers a second, so an archive that missed a week at that load needs 19 hours (calculated).
At ten times the load it would not keep up with its own absence, and needs longer requests.
