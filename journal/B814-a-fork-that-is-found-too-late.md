# B814. A real fork halts nobody once its epoch is retired

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** A third fork the chain, and keep the sides apart until both have retired that epoch. Each side then keeps the evidence, and goes on giving receipts. Among seven validators three departures are enough.

**Cause.** Rule E13 cannot tell such a fork from a second past that old keys signed later. [Entry 192](192-retired-keys.md) chose not to halt. No fix was tried.

**Test.** `known_b814` in `crates/protocol/tests/seats.rs`.
