# B504. The lab called a collector's announcement out of turn

**Fixed,** and the lab's own. It was reported in seeds 9211172, 9214139, 9215633, 9217846 and 9501386 of `explore --seats`. No bound on traffic was passed in any of them.

**Cause.** In seed 9501386 a rightful collector completes a trailing block's certificate while its handover is being written. The chain drops that certificate, and the rules announce it as L6 says.
The meter gave credit only for certificates that the chain accepted.

**Fix.** When an epoch closes, the meter gives a validator credit for the last round and the next, if it counts their votes. What is unused lapses when it enters the next epoch. `Closed` is now an event of every node, and not only of a traced one.

**Not traced.** The other four seeds had stopped showing it before this fix. One of them, 9211172, had shown it in the first epoch, which this cause does not explain.

**Test.** `b504_a_certificate_that_is_completed_during_a_handover_may_be_announced`, and `b504_a_collector_may_announce_once_more_between_its_epochs_close_and_the_next` for how far the credit goes.
