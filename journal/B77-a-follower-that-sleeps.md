# B77. A follower whose clock is set back stands still for as long

**How it showed.** Under libfaketime, a follower's clock was set back by an hour. At aa2c5ed it stayed at height 9 while its upstream went on to 33.

**Cause.** The core thread woke the replica only for a message, or once the clock reached its deadline, which was now an hour away. A follower gets no message unasked. The simulator hid this, since it ticks a node whose clock it sets.

**Fix.** The thread sees within 250 ms that the clock has been set, and tells the replica ([B40](B40-clocks-a-day-ahead.md)). It costs nothing.

**Test.** `a_follower_goes_on_when_its_clock_is_set_back`, in `node/tests/cluster.rs`.

**Attacked.** By reading only. The clock is read before each step and after each sleep, and a follower has no note to start from. Nothing was found.

**Found by:** not recorded.
