# 518. A spec of lanes

2027-01-10. For [B841](B841-rules-with-no-spec.md).

## The problem

A voter now makes most bodies itself, from batches that it checked earlier, and skips those signatures even in a body that it fetches. So votes rest on lanes, and no module had them.

## The design

[Lanes.tla](../spec/Lanes.tla) has functions of what one validator holds, written from the code. Three models give them inputs.

| Model | Shows | Scope in CI | States | Broken variants |
|---|---|---|---|---|
| `Validating` | A block is valid only if its body and outcome are the header's, and this validator found each signature true, under the key that the ledger names | One validator to which all lie. Two batches of one entry, bodies of two | 7,191 | 7 |
| `Assembling` | A voter with only the cited batches makes the leader's body, and one with none accepts it | Every row of up to four entries, of four kinds, in two cuts and under three limits | 2,046 | 3 |
| `Spreading` | The node's transfer is paid, and each honest validator gets every final body up to that one | Endless rounds, one liar of four, two lanes | 1,288 | 8 |

Together they take 47 s of processor time, or 54 s on one core of a busy machine, much of it in starting Java. The large checks have batches of two entries, rows of five, and two liars of six, which is exactly a third.

| Option | Why not |
|---|---|
| One model, with every validator's batches in its state | It was tried for `Spreading`, and found 453 states in its first 3 s. No check of it ended within 150 s. Now what the rules make of each shelf is worked out once |
| `WF_vars(Next)` | TLC then evaluates the action again for every edge. "Steps go on", with the check for deadlock, says the same. This was changed together with the row above, and not timed alone |
| Replaying traces | Not tried. It needs each batch's entries in the trace |

## What it found

No fault in the rules. It did show what they depend on:

- Citing only the used batches is right because of three things: the outline gives the exact length, the length is judged last, and a rival that fails displaces no other. Without any one of them TLC makes two bodies of four entries or fewer.
- Pushing alone does not keep the chain paying. Among six, a packer starves one voter while two liars abstain, and one complaint is not over a sixth. The transfer is paid only if a round has time for that voter to fetch.
  [Entry 404](404-defending-the-lanes.md) lists that case. It is the large check "a sixth must have time to fetch". No model shows that the real timers give that time.
- My first scope had batches live for two blocks, and the transfer was never paid: one honest leader lacked the batch, the next lost its block, and a liar's empty block ended the batch's life. The code's least life is five blocks, and with that it is paid.

## What it does not show

`Spreading` is coarse, and its header lists what it assumes. Above all, the leaders come in a fixed order with two honest ones in a row, an honest batch is repaired within a round, and a node keeps avoiding a packer that failed it.
An honest leader's block that is lost need not reach anyone. Resending and repair are rules of that model only, and not of `Lanes.tla`.

Nothing but reading holds the code to any of this. B841 lists what is left.
