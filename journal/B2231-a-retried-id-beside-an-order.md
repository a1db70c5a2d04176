# B2231. An id whose first try had failed was paid beside a final order

**Found by** an independent test of the clients, by a model.

**How it showed.** `send --id 17` was refused for want of funds. After a top-up, another worker paid the same as order 17, and the rerun sent its old try.

**Cause.** Only ids that were new to the journal were compared with the orders.

**Fix.** Any other id is compared just before something is sent for it, once it is known not to be paid. Comparing it sooner would hide the receipt of an id that is paid. If its old try is still valid, the refusal says so.

**Test.** `b2231_…`, in the command line's `crossings`. It fails without the fix.
