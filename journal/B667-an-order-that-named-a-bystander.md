# B667. One order aimed every validator at a bystander

**Found by** an independent review of the code, by a model.

**How it showed.** A rotation named somebody else's address, which got 574 kB in 15 s from an idle chain of four, until the seat was ejected.

**Cause.** The registry's address was trusted like the operator's own list.

**Fix.** It is used for 5 s, and then gets only probes until one comes back. Proving it before any use was rejected: after a restart, greeting 1,200 peers takes 12 s, and the first votes would be lost.

**Left.** The bystander gets those 5 s from each start of a validator, and then up to four probes a second, of under 50 bytes.
A silent bystander cannot be told from a validator behind a partition, which must be found again within five slots. So some probes must go on. The first 5 s could go only at the cost of a round trip at each start, which was not tried.

**Tests.** `b667_…` and `known_b667_…` in `network/tests/udp.rs`.
