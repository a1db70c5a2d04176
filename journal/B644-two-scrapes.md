# B644. Two scrapes stopped the API while the disk of eras hung

**Fixed.** Found by an independent test of the operator's tools, by a model.

No route answered, and a follower stopped following.

**Cause.** `/metrics` asked for that disk's room on one of the API's two threads.

**Fix.** Each disk is asked on a thread of its own, one at a time. After 1.5 s the scrape goes on without that disk's series, and keeps the other's.

**Test.** `b644_scrapes_do_not_wait_for_the_disk_of_eras_and_still_show_the_other`.
