# B142. An old `outbid` ended a waiting look-up at once

**How it showed.** In a test. A node gave a transfer back as `outbid`, and another node took it. A look-up with `wait_ms` at the first said `outbid` at once, and not the receipt. P52 says that it waits.

**Cause.** Any remembered refusal was taken for the transfer's end.

**Fix.** After a refusal that a later block may overtake, the look-up waits, and gives the refusal only when its time is up. A look-up that is waiting when the pool gives the transfer back still hears that at once.

**Test.** The one marked B142, in `crates/node/tests/api/outcomes.rs`, which failed before.

**Cost.** A client that looks up with a wait, and was not waiting at that moment, hears of such a refusal a wait later.

**Attacked.** An independent tester's 60 look-ups all waited past an old `outbid`, and got the receipt.

**Found by** an independent tester of the API, who read it in the code.
