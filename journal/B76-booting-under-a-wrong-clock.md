# B76. A quorum that boots under clocks that are a day ahead stops the chain for a day

**How it showed.** Three of four machines lose power, and come back with clocks a day ahead. They finalize a block of that day, which expires every transfer. Once the clocks were put right, nothing was final for a day.
It is enough that over a third boot so or lie, if the others' clocks are as wrong at that moment, since those take their word. An empty `data` is as good as a boot.

**Cause.** Each block needs a later beat than its parent, and a voter waited for its clock to reach that beat. [B40](B40-clocks-a-day-ahead.md)'s fix keeps most wrong clocks from being believed, but no timer outlasts a boot.
All that a quorum then sees is what it would see after a real outage of a day.

**Fix.** Believing a wrong clock no longer stops the chain. The beat after the head's also opens by the timer, a beat and a half after the head's certificate (L4, `opening` in `consensus/src/voting.rs`). Leaders already proposed by then.
Every certificate has an honest voter who has waited so long, or whose clock has reached the beat. So colluders cannot gain on the clocks, and a lead shrinks by half a beat or more with each block.
Safety reads no clock, as before, and leaders are drawn by round.

`tessel send` and `tessel transfer build` counted a transfer's life from their clock, so all of theirs would have expired at once. They now take the slot of the payer's account proof if that is later. A liar cannot raise it. The withdrawal queue always did so.

**Tests.** `l04_chain_ahead.txt`, the two tests of a chain that is ahead in `lab/tests/clocks.rs`, and `both_ways_to_pay_work_on_a_chain_that_is_a_day_ahead` in the CLI's, which has a real node.
The first 600 scenarios of `explore` were also run once with the chain a day ahead of every clock, and with no clients. None broke a promise.

**Cost.** The chain's time cannot go back, since a proof that a transfer has expired is for good. So it stays ahead, for up to three times the error, with at most two thirds of its blocks and room. With one block in a slot it is nine times, and eight ninths.
A wallet of someone else's that goes by its clock alone is told `expired` meanwhile. Catching up cannot tell a stall from a block's age then, so nodes poll less eagerly. `tessel send --nonce` asks for a proof that it did not need before.
Beats are numbered in 32 bits, so clocks that are 136 years ahead would still end a chain.

**Not chosen.**

- To believe every jump, now that this stops nothing, and so be rid of `reckoning.rs`. Five seconds of wrong clocks would then expire every transfer and slow the chain for days, where they now cost nothing.
- To doubt the clock at a boot, like a jump from the last final block. After every real outage the chain would be in the past for a while.
- To give the whole replica the chain's time. A validator that restarts in a stall would be behind the others by the stall's length, and refuse their blocks.

**Attacked,** by its author only. 1,500 random stories of 4 to 40 validators set any clocks by 5 s to a day, both ways, with and without boots. Finality always resumed in time once they were right. One of them showed that
the rules take a jump ahead, once it is believed, for time that has passed. So the timer can run out early, and a block was final 11 ms sooner than a quorum's clocks allowed. That became [B104](B104-clocks-that-flap.md).
Reading found [B88](B88-a-jump-on-a-chain-that-is-ahead.md). Four real validators and a follower went on after boots in 1970, an hour behind and a day ahead. In the last case they made 24 blocks in 40 beats, were ready, and a follower that restarted served again within a second.

**Attacked again,** by someone else. Clocks that flap took the chain ahead ([B104](B104-clocks-that-flap.md)), and no operator was told of a lead ([B107](B107-nobody-is-told-of-a-chain-ahead.md)).
On four real validators that were a day ahead, the SDK's `send`, its queue and its feed worked, and so did `tessel send`. A transfer that was dated by the clock, an overdraft and one behind a missing nonce were each proved expired.
By reading, `tessel send` fell back on its clock if no node proved the account within 4 s. It now asks once more, for three eighths of its time.
Four simulated returns of a needed validator, on two seeds each, were run with the chain a day ahead. The longest wait for a final block was at most 5 s longer than without, and the tests of whole replicas in `cluster` passed too.
By reading, colluders gain nothing by the timer: it starts anew with each higher certificate, and opens one beat.

**Found by:** not recorded.
