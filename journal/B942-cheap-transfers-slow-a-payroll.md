# B942. In full blocks, stuck cheap transfers slow a payroll that offers far more

**Fixed.** A payroll of 6,000 at a fee of 100 was spread over two nodes, beside a crowd at 5. It took 14 s, and 29 s if each node also held 600 transfers at a fee of 1. That is one run of each.

**Cause,** by reading. A spread payroll has gaps at each node, so its fees count as only claimed ([B679](B679-a-starved-lane.md)). Transfers that can run get half of the lane, even far below the price.

**Fix.** A transfer has no such turn while nine tenths of each crowded slot pay more than it offers. It goes by its rank, as a claim does.

**Test.** `b942_…` in `crates/ledger/tests/ledger/forwarding.rs`.

**Found by** an independent test of the pool, by a model.
