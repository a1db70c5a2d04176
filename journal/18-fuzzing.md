# Fuzzing

*First written on 2027-01-04, in ee0f4c1.*

**The problem.** Every decoder must survive ten million hostile inputs, on the stable compiler. Random bytes get past none of them.

**How.** libFuzzer's coverage flags work on stable Rust without a sanitizer, which is little loss in safe code. Only Tessel's own
crates are instrumented, with overflow checks on. The seeds come from four real replicas run in memory, so they cannot go stale, and every
signature is believed, so a mutation reaches the code behind the check. A target that holds more than 64 MB aborts.

**Results** of `cargo xtask fuzz`, on one core for each target, of a busy machine:

| Target | Reads | Inputs | Seconds |
|---|---|---|---|
| datagram | Seals, frames and fragments | 10 million, twice | 1,270 and 742 |
| message | Any message between validators, shards included | 10 million, twice | 382 and 252 |
| body | A block's compact transfers, executed | 10 million | 793 |
| request | The API's bodies and path segments | 10 million, twice | 516 and 249 |
| answer | The API's answers, receipts and proofs | 10 million | 412 |
| evidence | An evidence file | 10 million | 430 |
| record | A damaged signing record, or a history to import | 10 million | 676 |
| store | A store with one value replaced or missing | 10 million, twice | 694 and 601 |
| files | A config, a genesis, peers and accounts | 10 million | 156 |
| replica | A whole conversation with one validator | 2.9 million, and then 1.6 million | |

The first runs were on the code of 5a3eb5a, and the second on b8a6c10, after the voting rules and the frames had changed. `replica` is not a decoder and manages
under a thousand inputs a second, so it was stopped short.

On fd8a64d, after requests for bodies and shards were added, `message` and `files` ran 10 million more each, and `replica` 0.77 million. The other decoders had not changed.

None crashed. The one failure was a wrong assertion in the `message` target itself: a state is rebuilt from chunks without looking at their paths.

**Not covered.** The libraries' own parsers (HTTP in hyper, curve points in blst and ed25519-zebra, fjall's files), and the splitting
of a streamed request into lines. The API as a whole is exercised by schemathesis.
