# Getting unstuck

*First written on 2027-01-04, in 120a00a.*

**The aim.** From any state that honest nodes can reach, they all catch up once an honest quorum is connected. Findings 6, 7, 8,
14 and 15 of the first audits were five states from which they did not.

**Why the tests missed them.** Findings 6 and 7 need 513 and 1,024 blocks with no finalize certificate, and the longest random
scenario had 175 slots. Finding 8 needs a power cut within milliseconds of every 64th block, because the simulator saved a snapshot
in the same instant as its batch, where a real store takes a thread and some time. Followers (14, 15) are not in the simulator, and
their one test expected an archive to give up on a silent upstream.

## What changed

| Problem | Now | Not chosen |
|---|---|---|
| 6. The window over final blocks dropped executed ones, and brought back only their headers | It drops a block only if it holds nothing but the header | Reading bodies back: a second path for the same thing |
| 7. A poll named only the last final header, so a run without a finalize certificate was sent for ever | It also lists justified headers, and a long answer goes on from the last of them that is on its way | Naming only the highest, or only the leaves. Two branches can be justified by turns, and the asker may hold the dead one. So half of a long list is drawn at random |
| 8. A lost snapshot was never saved again, and the asker never tried bodies | The batch that applies the block records that a snapshot is due, and the replay at the next start saves it. After two slots without a chunk, half of the requests are for bodies | Always racing both: executing blocks that a snapshot will cover is what [made a slow node late](30-catching-up.md) |
| 14. Four denials from one peer made a node skip | Denials are a set of peers, for the next body only, and only once it is final. A follower needs all its upstreams' | The same for validators. With four, one may be hostile and silent and another just as far behind, so one denial is all there will ever be. A validator goes on after two slots, or 150 if it is an archive |
| 15. A follower was told only of its upstream's finalize certificate | It gets the same block's justify certificate too | The highest justify certificate, which need not conflict with anything |
| A block over 4,096 short of its certificate was never reported, and N blocks cost N² reads | No limit, and blocks that are final by one certificate share one proof in memory | |

One peer could also hold a node back:

- An answer to a poll was dropped while another was being checked, so a peer with costly, useless answers kept all others out.
  Answers now wait their turn. Such a peer still costs one check, up to a second, for each poll that it is sent.
- A denial paused every request. Now only the denier is left alone.
- Two or three askers could fill the four places for answers. There is now a queue, in which whoever was served longest ago goes first.
- A poll always named the parent of the newest proposal, which a hostile steward chooses. Targets now take turns. A certified block
  no longer waits for repairs that a rival proposal may be getting. Neither of these two has a test of its own.

## What would catch the next one

`explore` shrinks the `Limits` of three seeds in four, mostly to within 3 of their least. It adds `bare`, or a power cut after which
the chain needs validators that were away all along. The simulator saves a snapshot up to a second after its batch. Shrunk limits take
more round trips, so a run that is late passes if it does recover, and keeps every promise when run again with the real limits.
`crates/replica/tests/sync` does the like for followers and archives, with lying and absent upstreams and power cuts between any two writes.

| Run | Result |
|---|---|
| The 12 tests of `tests/sync`, and the scenarios `bare` and `no-snapshot`, before the changes | All fail |
| `explore`, seeds 0 to 999, with shrunk limits but before the changes | 6 broke a promise, the first at seed 155. None does now |
| `explore`, seeds 200,000 to 219,999 | None was stuck at its end. 207061 and 215655 break `inclusion`, with the real limits too, while three clocks of seven are off for minutes. Not mended |
| The audits' `bare`, `bare-restart`, `bare-barrier` and `no-snapshot`, at full length with the real limits | Every promise held, and the slowest recovery took 13.5 s |

## Left as it is

- While nothing is finalized, every justified block stays in memory with its state, and answering a poll reads all their headers.
- A receipt holds every header up to its certificate, so after a long run without one it is large.
- The size of a snapshot's chunk is part of the state tree's shape, and the witness's four recent slots are crossed in every run. Neither is in `Limits`.
- Real nodes always have the default limits, so a drill refuses a scenario that sets them.
