# Getting back under load

2027-01-10.

## The problem

Among 1,200, validators that fell behind fetched whole bodies and checked every signature again, and the others spent 152 ms a second serving them ([entry 402](402-lanes-among-1200.md)).
The simulator shows the same among 40 at 30,000 a second. Four validators were eight times slower for 10 s, and then three times, at which they had kept up before. They never got back: to the end of the run, 8% or more of each second's transfers waited over 1.5 s.

The cause is a loop. A batch that waited for the node's own checkers counted as missing. After 0.8 s the node fetched the body and checked it whole, and then checked the batch too.

## What changed

| Change | What it gains |
|---|---|
| A fetched body skips the signatures that a held batch has, if key, message and signature are all equal | A validator that lost 35% of its datagrams checked 0.4% of the bytes that it fetched, for all of them |
| Batches that are whole and unchecked are awaited, as long as the checks go on | Not measured by itself. With the row above, a validator that was 20 times slower checked 0.25 MB of bodies, for 4.6 |
| A batch whose transfers are all spent is not checked | Not measured. It spares up to 15 blocks' signatures after bodies or a snapshot |
| A validator that is 64 rounds behind takes no outlines, and fetches no new proposals | Not measured. An outline had every cited batch repaired and checked, however far ahead it was |
| Among over 64, all who lack a body ask the same 32 of its signers, for three tries | Among 130 with 25 returning, 31 to 34 peers coded each body. That does not grow with the chain |

With the first four, the run among 40 had the slow validators back 4 s after their speed improved, and the median wait fell from 0.9 s to 0.7.
Its p99 did not improve while they were eight times slower (7.1 s, and 6.3 s after). Each round that one of them led was lost, at 2.4 s each, and the later run happened to have more of those. That needs a leader to give up its round when it knows that it is behind.

## Options not taken

- **Keeping the shards that naming a body makes anyway.** Nobody would code again, but every validator would hold 40 MB more, and pay in cache misses for the few that are behind.
- **Plain ranges of a body.** They need no coding, but cannot be checked one by one, so one liar spoils a whole fetch.
- **Asking peers for a lost outline.** It would save the body's bytes, now that it saves no signatures. It would also delay the body that a vote may wait for. It is not built.
- **Checking only what the next blocks cite.** A batch may claim any height, so that needs another timeout against liars.

## What went wrong on the way

The first test of the slow validator found it fetching 3 to 4 MB of bodies, with or without the waiting. We guessed at pauses longer than the patience, and then at lost outlines. Pauses explained three bodies.
The other nine were **B1450:** the run has a handover, which dropped every outline, though the old epoch's last final blocks were yet to be made. They are now kept. `a_validator_that_cannot_keep_up_makes_most_blocks_from_its_batches` fails without that.

A pause of over 0.8 s still makes a validator fetch the next body.

## Not measured

Nothing here has run among 1,200, so [B190](B190-slow-returns-among-1200.md) and [B823](B823-five-that-stayed-behind.md) stay open. Among 40 simulated at the peak, ten that had been down for 17 s all voted after 3.3 s even before these changes, since they took a state of only 400,000 accounts.
With the changes, two of seven real validators that had been down for 24 s at 12,000 a second voted after 4.3 and 4.6 s.
