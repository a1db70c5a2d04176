# 125. Twenty beats and 8 MB for new chains

2027-01-08. All figures are simulated, or worked out where that is said.

With four beats a transfer waits up to a second for the next block, and blocks are full at 6,800 transfers a second. New chains therefore get 20 blocks and
8,000,000 bytes in a slot. This entry is about everything that had assumed a block a second.

## The default for other slots

| Option | For slots of 400 ms | Verdict |
|---|---|---|
| 20 blocks and 8 MB whatever the slot | 50 blocks and 20 MB a second. The 32-bit beat ends after 2.7 years | No: whoever shortens a slot for a quick test network does not ask for that |
| **A block for each 200 ms and 400 kB for each block, from 4 and 2 MB to 20 and 8 MB** | As before | Chosen, as `Parameters::paced`. `--blocks-per-slot 4` alone gives exactly the old chain |

## What counts blocks

Nodes must agree on the heights of snapshots, so those cannot go by a clock. Each such window is multiplied by `block_scale`, 5 on a new chain, and each
ration by `byte_scale`, 4. `Limits` in a node's settings is now only a ceiling, and a replica derives its own again at each handover.

| Grows with | What |
|---|---|
| Blocks | Snapshots' interval and gap; near blocks; the window and the reach of headers; the lag at which a node stops answering; stamps kept for challenges, and how far ahead their leaders may be; rounds for which a collector remembers votes |
| Bytes | What a peer is sent and what is read for it, in the long run; the requests for old blocks that are under way |
| Neither, and is now a part of a slot | Backfill's step; the wait after a clock is set ahead; the Rust client's pause when it is rate limited |
| Raised for every chain | The API's cache, to 200 blocks and 8 MB; the certificates searched for culprits, to 20,480 |
| Left, as a bound on memory | Bodies fetched ahead and waiting; 8 blocks ahead of the disk; 64 blocks queued for the API; 131,072 descendants in a client, now seven hours |
| Left, as they mean rounds | Patience for a proposal; the page's 48 rounds; attendance's 64 certificates; one proof in 16 blocks |
| Left, as it is stored | An era of 4,096 blocks; packs |

`keep_hours`, the alerts and a transfer's validity already went by time.

A block's record was fetched 21 kB at a time, and 4 MB of blocks at once. For blocks of 400 kB that works out at 0.84 MB a second on round trips of 250 ms,
against a chain of 2. A job may now have four requests under way, so such a block takes 5 round trips for 19, which is 3.2 MB a second.

## What the tests found

| Failure with twenty beats | Cause | Now |
|---|---|---|
| Twenty quiet minutes behind, on links of 1.9 s | My wrong guess that the reach of 2,048 headers was only a bound on traffic. It is also how long an absence one round trip covers, and how far a validator goes by bodies | It is scaled. Height 1,100 after 7.8 s |
| A needed archive on 1 Mbit/s resumed after 10.4 s, with 10 allowed | The pace charged 1,400 bytes for each header, which is right among 1,200 and half too much among four | It charges by the chain's size, and the test passed unchanged. Some commits later it failed again, at 10.2 s: see [B275](B275-thousands-of-blocks-behind.md) |
| Seed 113 of the unscripted adversary left a store unreadable | An older bug: a fold could swap the bodies of two rivals | Mended, as [B276](B276-two-bodies-at-one-offset.md) |
| Five minutes behind on a crowded host: 22.9 s. `far-behind`, which was not traced: 21.2 s | Five times the certificates | Open, as [B275](B275-thousands-of-blocks-behind.md) |

[The changed tests](changed-tests/twenty-beats.md) has the others, and the derivation of the lab's bounds.

## What it costs

- A chain with a few transfers a second stores 73 GB of headers and certificates a year among 1,200, for 15.
- A start executes up to 1,280 blocks again. That is the same 256 s of a busy chain. An idle one saves its state every 21 minutes.
- `keep_hours` is turned into the blocks of a busy chain, so an idle one keeps five times as long. A node does that when it starts.
- Rot is looked for at a block a slot, which is now a twentieth of what a busy chain makes.
- After a handover that changes the pace, the newest height at which a state is due may have none, for one interval. A node that is far behind goes by bodies meanwhile.
