# B823. Five validators of 1,200 fell behind for good

**Open.** Found by run 61, in [entry 283](283-three-hundred-on-crowded-hosts.md).

**How it showed.** They shared one host, and ended stuck at heights such as 134 and 192.

**Cause.** Not traced. It looks like [B540](B540-catching-up-on-a-full-core.md), which has been mended since, but the run has not been repeated.

**Test.** None. It needs many hosts.
