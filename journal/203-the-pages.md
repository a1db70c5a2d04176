# 203. The pages, at five blocks a second

2027-01-08.

A user found eleven faults in the status page and the explorer. Our tests had only read each page once it was drawn, and most of the faults took a click, a search or the back button. `sdk/test/pages.drill.ts` now does those in Chromium.

| Question | Chosen | Rejected |
|---|---|---|
| What does a payer wait? The tile said 25 to 74 ms, and `send` took a second | The node times each transfer that it accepts, until it has the receipt. With no payments the tile says so | The time from a beat's start, which leaves out the wait for a block. An estimate from the rounds, which is wrong when an idle chain rests, and when blocks are full |
| A click on a round opened the next in 6 of 12 tries | Rows stand under the pointer or the focus, and with quick beats change only every 4 s. A button pauses them, for a finger | A row for each slot, which would hide who missed a turn |
| When is it a stall? The page was green for 22 s | After three slots, or after one if fewer than a quorum vote | The five slots of `/ready`, which are to keep a balancer from flapping |
| A search for a block's hash | The page reads the last 1,024 headers, and says so if it finds none | An index, which would take over 5 GB a year at every node |
| Who is validator 7? | The page follows the handovers, so a block's signers are those of its own epoch | Names in `/v1/validators`, which are only today's |

The page fetches every handover when it opens, which is up to 3 MB for each year of a chain of 1,200.

The README's picture is of a drill on `world` at 500 transfers a second, with epochs of 12 s, in a development build on a crowded machine. All ten browser tests fail against the pages of 1aeeb25c.
