# 415. What does a `send` with no id do about an equal, earlier payment?

## The problem

A `send` ends undecided. The same command is run again. That may be a repeat, or a second order by someone who has learnt the first one's end in a browser.
Both have the same arguments, journal and chain, so the command guessed: within an hour it took itself for a repeat, and exited 0 with the old receipt ([B705](B705-an-end-that-was-learnt-elsewhere.md)).
Eight later bugs each added to that guess. It came to rest on files' dates, on inodes that told a copied journal from its original, on a link from each try to the first, and on which running command had taken up whose tries.

## Options

| Option | Why not |
|---|---|
| Require `--id` or `--again` | The README's first payment, and every script without ids, would fail |
| Refuse whenever an equal try is open | The commonest open try is one that was refused for want of funds. Its user tops up, runs the command again, and would be refused again |
| Add `--resume TRANSFER` | It is exact, but a third way to name a payment, beside `--id` and `--nonce` |
| Let `--nonce N` take up the tries with that nonce | A script that reads a stale nonce would get the earlier order's receipt, which is B705 again |
| **Never show a transfer that this command did not sign** | Chosen |

## The rule

| The earlier payment | `send` |
|---|---|
| Has failed for good | Pays |
| Is paid, or is paid while this command watches | Pays nothing, exits 1, and names both ways on: `tessel receipt ID`, or `--again` |
| Is unpaid, and the node lacks it or this `--fee` is higher | Signs a new transfer with its nonce |

The third row needs no guess. The chain pays one of the two. If it pays the new one, the earlier has failed for good, and the first row holds. If it pays the earlier one, the second row holds.

## What went

The hour, the marks in `original/`, the links between tries, adopting a try that turned up during a wait, and hurrying without the turn. Old journals open as before, and what is left of those marks is not read.

Two guards stay, since each only refuses:

- A higher `--fee` is refused while an equal command runs. Otherwise it would wait its turn, and pay again once the first was paid.
- The open tries are read at the command's very start. Otherwise a look-up in another terminal, while it waits for a password, would turn a repeat into a new payment.

## What it costs

`until tessel send …` with no id no longer ends by itself if a try was paid unseen. A payment with no id is hurried only once its command is stopped. An `--id` gives both back.

## Wrong guesses

- The first version asked the node about every earlier try with that nonce. Each costs a second, so the fifth repeat with `--timeout 0` ran out of time. Only the latest is asked about now.
- It also passed the earlier nonce as if `--nonce` had given it. That path does not wait for a proof when no time is left, and so dated transfers by a wrong clock. The test of B172 caught both.
- The refusal first named `tessel receipt` twice, once without `--journal`. Following that one left the try open beside the key.
