# B88. On a chain that is ahead, a validator that had restarted believed any jump

**How it showed.** In the simulator, with the chain a day ahead of its clocks, all four validators restarted. Five seconds of clocks a year ahead then took the chain a year ahead.
Only the first build of [B76](B76-booting-under-a-wrong-clock.md)'s fix had a running chain in that state.

**Cause.** A validator believed a jump of any size if a block that it held at its start was later than its time from before. That rule kept validators that booted under slow clocks from waiting for their own head's beat.

**Fix.** The rule is gone, since they no longer wait for that. A final block must always bear out half of a jump.

**Tests.** `a_chain_that_is_ahead_makes_nobody_believe_a_larger_jump`, in `lab/tests/clocks.rs`. `validators_that_boot_a_little_behind_their_chain_go_on_while_they_doubt_the_jump` has the case that the rule was for.

**Cost.** In that case the chain is in the past for as long as [B84](B84-slow-clocks-that-are-put-right.md) says. A chain that is ahead still bears out a jump of up to twice its lead.

**Attacked,** by reading only. Nothing but a final block, a third of the peers or time now ends a doubt, and the test's case fails the first two.

**Found by** a reader of B76's fix.
