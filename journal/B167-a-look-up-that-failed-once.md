# B167. One failed look-up at a start kept a needed validator out for 30 s

**How it showed.** Validators were listed by names, and one of four was down. Another restarted a second before its resolver worked, and finality resumed 30.3 s later. 3 runs of 3.

**Cause.** A name that had never had an address waited for its turn in the cycle of 30 s, like any other.

**Fix.** It is tried again after 1, 2 and 4 s, and then every 8 s, until it has one.

**Test.** `b167_a_name_that_fails_at_the_start_...`, in the node.

**Cost.** A name that never resolves keeps a thread, and is looked up and logged every 8 s.

**Attacked.** An independent tester's rerun held. After a resolver was out for 16 s, finality resumed in 8.3 s.

**Found by** an independent tester of the operator's tools.
