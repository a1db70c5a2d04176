# B189. A log that nobody read froze a validator

**How it showed.** With its standard error on a full pipe, a validator stopped voting, answered `/health` with 200, and ignored SIGTERM.

**Fix.** Lines go through a queue of 4,096 to a thread of their own, and are dropped and counted when that is full. Three more outputs could block, and a queue alone would have left them:
the last line after a stop, the report of a panic, and a trace that is a pipe. The first two now wait a second at most, and the third ends the trace. Since those need the queue's own flush with a time limit, it is not `tracing-appender`'s.

**Tests.** `b189_a_validator_whose_output_nobody_reads_goes_on_and_stops_when_told`, which failed without the fix, and `b189_a_pipe_that_is_not_read_ends_the_trace`. The panic's path has no test.
