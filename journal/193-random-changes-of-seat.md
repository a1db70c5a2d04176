# 193. A thousand random changes of seat

2027-01-08. `explore --seats`, seeds 16 to 999, in the simulator: 984 scenarios, 245,474 transfers and 15 forks. They ran in four batches as the code changed, so not all on the last build.
Seven broke a promise. None lost a final block's place, changed a balance wrongly or convicted an honest validator.

| Seeds | What the checker said | Cause | Outcome |
|---|---|---|---|
| 163, 190 | No store holds some final bodies | A leaver pruned as followers do ([191](191-taking-and-leaving-a-seat.md)) | Fixed |
| 30, 191 | An honest block was not valid within a second | A leader's declining outlived a handover, at which its marks became blank. It led, and so did its deputy | Fixed |
| 920 | A validator announced a certificate that it had not counted | The meter went by the collectors of the epoch in which the step began | The meter is mended. The run is the same |
| 810 | Finality did not resume | A needed newcomer got a disk from before its seat | Open: [B392](B392-a-disk-from-before-the-seat.md) |
| 532 | An exchange is at height 527, below 542 | The lab's feed asks for one block in 151 ms, and had 80 s | Open: [B446](B446-a-slow-simulated-feed.md) |

Two more were held up for over five slots beside a Byzantine validator, while the members did not change. In seed 314 a needed validator returned after the closing block, and had to start twice: 27 s.
In seed 669, with a twin and links of 1.7 s, epochs of three slots stood for up to 35 s. That one is not traced.
