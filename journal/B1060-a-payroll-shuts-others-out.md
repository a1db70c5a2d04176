# B1060. On small blocks, one payroll shuts out other payers at its fee

**Open.** Found by an independent test of [early refusals](375-refusing-early.md), by a model.

**How it shows.** About six slots into one wallet's long payroll, its node answered `busy` to other payers at the same fee, for 22 s to over 50 s on end. At c6322c46 they were accepted, and waited 14 to 61 s. A higher fee gets in.

**Cause, by reading.** A payroll's later rows are put back by four slots at most, so its tail then outranks newcomers, and counts towards the node's ration.

**Test.** None in the repository. No fix was tried.
