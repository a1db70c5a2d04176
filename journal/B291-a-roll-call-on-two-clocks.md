# B291. After a clock was set back, a leader ignored its roll call

**Cause.** The time in a leader's ping is that of the rules' timers, which never go back. It was compared with the clock. So round trips read as nothing, and after a step of 16 s the answers never counted, and all shards went to all validators until a restart.

**Fix.** The ping's time is only a token, and the call is timed by the clock.

**Test.** `a_call_counts_though_the_clock_has_been_set_back` in the replica, which fails without the fix.

**Found** by an independent reading.
