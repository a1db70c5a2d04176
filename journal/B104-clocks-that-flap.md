# B104. Clocks that kept stepping back and returning took the chain ahead without end

**How it showed.** In the simulator all four clocks stepped back by 1.5 s and returned, five times a second. None was ever ahead, and yet the chain made five blocks a second, each a beat later than the last.
So transfers expired early. Only the first build of [B76](B76-booting-under-a-wrong-clock.md)'s fix had this, where it was first seen as a block that was final 11 ms too soon.

**Cause.** The rules' timers go on as the clock does, and never back. So each return was time that had passed, and opened the next beat by L4's timer.

**Fix.** The replica knows when the time that it goes by has been set ahead, however little. For two beats after that, it does not tell the rules that a block from its clock's future is valid.
By then the timer has really run out. A step back does not shorten that wait. The rules are unchanged, and `Replay.tla` allows the delay for such a block.

**Test.** `clocks_that_keep_stepping_back_and_returning_do_not_take_the_chain_ahead`, in `lab/tests/clocks.rs`. It failed without the fix.

**Cost.** For two beats after such a step, a validator may vote up to a second late for a block that comes early. On a chain that is ahead it does not vote while its clock keeps stepping ahead.
Other timers still run out early at a step, which costs a round at most. An input that sets the rules' clock and leaves their timers would mend that too, and was not tried.

**Found by** an independent attack on the fixes for wrong clocks.
