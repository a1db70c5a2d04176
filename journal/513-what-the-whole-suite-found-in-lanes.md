# 513. What the whole suite found once lanes were the only path

## B1486: a needed newcomer could not vote for 3.8 s

**How it showed.** In `b502_…` one of four validators is down and another changes its key. With 2 seeds of 24 the newcomer voted for its epoch's first block after 3.8 s, where the bound is 0.3.

**Cause.** The block cited a batch from before the newcomer sat. A lane's key comes only from its packer, so a batch of the validator that has just left can never be checked. The round was skipped after 0.7 s, before the body is fetched at 0.8 s, and the next leader cited the same batch.
A validator that has just sat does not complain for a slot, so nobody pushed a body until then. That the batch was the leaver's is inferred from the timing: traces do not name batches.

**A wrong guess** was a lost greeting, since an earlier build waited 2,010 ms, which is one period of greetings.

| Option | Verdict |
|---|---|
| Push bodies in the epoch's first rounds | Skipped rounds would use those up, and pay no batch |
| Push while any older batch can be cited | 15 blocks, for the rare batch that four blocks with room leave out |
| **Push the first four blocks after a validator has joined** | All 24 seeds keep the bound |

Not measured: what four pushed bodies cost among 1,200 at the peak.

## B1487: greetings were answered without limit

A packer answered every greeting. In seed 66 of `a_clock_that_jumps_back…`, a liar that answers each answer drew over 278 kB of replies from each honest validator before the load began.
A packer now answers a peer 16 times in a slot, and 8 at once. An honest one greets at most 12 times. In that run a validator's uplink fell from 1.99 to 0.08 Mbit/s.

## B1488: one payroll stopped itself on small blocks

**How it showed.** In `b1060_on_small_blocks…`, a wallet sends 40,000 at once to a chain that pays 570 a second. Blocks were full for three seconds and then mostly held five transfers. After 84 s, 9,112 of all 42,000 were paid.

**Cause.** A node limited what it had *on its way* to the lanes, and nothing limited what it had *in* them. So the wallet's later nonces could take the room of the one that they waited for, as in [B1401](B1401-lanes-full-of-later-nonces.md).
That was reasoned from the code and the blocks, and not traced.

**Fix.** A nonce goes only if the chain could reach it within a second and a beat, which is also the window of all lanes together. With slots of 32 MB that is over 100,000 nonces, so it binds only on smaller chains.

| Reach, besides the beat | Paid | The payroll's last, where 70 s is the least | Others' longest wait |
|---|---|---|---|
| No limit | 9,112 | Never | |
| 0.6 s | 42,000 | 72.9 s | 1.5 s |
| 0.8 s | 42,000 | 72.8 s | 1.7 s |
| **1.0 s** | 42,000 | 73.0 s | 1.9 s |
| 1.4 s | 42,000 | 72.7 s | 2.5 s |

Each is one simulated run. `a_slot_holds_as_many_bytes…`, whose p99 had been 13.8 s, also keeps its bound of 10 now.

## B1489: slow leaders lost twelve rounds in a row after a partition

**How it showed.** `very_slow_leaders…` has seven validators 40 times slower, and a partition of 10 s at 1,000 a second. Nothing was final for 20 s after it healed.

**Two causes.** The simulator charged a leader for coding every batch that it held, though it codes only its body. So most leaders seemed to need over a second, and proposed nothing.
And a leader sizes its block by how fast it made others from checked batches. Voters from the other side lacked those batches, so they had every signature to check, which takes six times as long.

| Change | Paid of 30,000 | Most rounds lost in a row |
|---|---|---|
| Neither | 5,549 | 8 |
| The simulator charges for coding the body | 18,119 | 4 |
| And after three lost rounds a block takes a 64th of a slot to execute, and not an eighth | 29,970 | 3 |

The twelve rounds were at an earlier commit, where 23,246 were paid. The second change was not run by itself.

## B1490, open: lanes cannot do without repair

Of 31 validators, ten relay nothing, and all requests for shards and bodies are dropped. Bodies that leaders spread had enough shards to spare for that. Batches do not, and nothing was final from 8 s to the end at 20 s.
Why complaints did not keep the chain going was not traced. With requests for shards allowed, no honest block is lost. Under rules 7 and with no requests, one honest block of 30 lost to another of its round.
Byzantine validators cannot drop the requests that honest ones send each other.

## What the suite costs

On a crowded machine, where processor time is also inflated, the dearest steps took these seconds of processor: `spec` 6,250, `build` 2,470, `traces` 1,410, `install` 1,290, `lab/audits` 1,160, `lab/witnesses` 1,020, `lab/epochs` 870 and `lab/links` 790.
That run was stopped before `lab/sim` and `lab/catching_up` had ended. Nothing was done to make the simulator cheaper, and no whole run has been timed on idle cores.
