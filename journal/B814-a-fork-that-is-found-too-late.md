# B814. A real fork halts nobody once it is spent

**Fixed in part.** Found by a model that read the journal for faults that were left.

**How it shows.** A third fork the chain, and keep the sides apart until both take it for the work of old keys. Each side then keeps the evidence, and goes on giving receipts. Among seven validators three departures are enough.

**Cause.** Rule E13 counted any departures, so a fork halted nobody even while all its culprits sat.

**Fix.** A fork now halts for as long as its culprits are a third of the set. Among 100 or more, it does so for 31 epochs after that too.

**Left.** A fork that is hidden for longer halts nobody, and [entry 345](345-spent-forks.md) proves that some such limit is the price of P110. For smaller sets we chose an earlier limit, so that founders who have left cannot halt their heirs. The cost is that three culprits of seven escape by changing all three keys, where the longer limit would halt for 29 more handovers.

**Tests.** `b814_…` and `known_b814_…` in `crates/protocol/tests/seats.rs`, and `cargo xtask spec B814`.
