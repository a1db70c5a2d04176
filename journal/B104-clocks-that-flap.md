# B104. Clocks that kept stepping back and returning took the chain ahead without end

**How it showed.** In the simulator all four clocks stepped back by 1.5 s and returned, five times a second. None was ever ahead, and yet the chain made five blocks a second, each a beat later than the last.
So transfers expired early. Only the first build of [B76](B76-booting-under-a-wrong-clock.md)'s fix had this, where it was first seen as a block that was final 11 ms too soon.

**Cause.** The rules' timers go on as the clock does, and never back. So each return was time that had passed, and opened the next beat by L4's timer.

**Fix.** The replica knows when the time that it goes by has been set ahead, however little. For two beats after that, it does not tell the rules that a block from its clock's future is valid.
By then the timer has really run out. A step back does not shorten that wait. The rules are unchanged, and `Replay.tla` allows the delay for such a block.

**Test.** `clocks_that_keep_stepping_back_and_returning_do_not_take_the_chain_ahead`, in `lab/tests/clocks.rs`. It failed without the fix.

**Cost.** For two beats after such a step, a validator may vote up to a second late for a block that comes early. On a chain that is ahead it does not vote while its clock keeps stepping ahead.
Other timers still run out early at a step, which costs a round at most. An input that sets the rules' clock and leaves their timers would mend that too, and was not tried.

**Attacked.** An independent tester made the clocks of four real validators flap in 12 ways, by 8 ms to a minute, for 28 s each. No final block was seen ahead of the true time. With steps of up to 5 s, no gap in finality was over 3.8 s.
While all four stepped back a minute and returned in each second, one was 19 s. By reading only: `Replay.tla` now lets a node hold back any block from its clock's future, whether or not the clock was set.

**Found by** an independent attack on the fixes for wrong clocks.
