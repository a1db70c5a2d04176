# B1322. Commands failed behind a load balancer

**Found by** a model that put two followers behind one URL, one of them a second or two behind.

**Cause.** The Rust client took each URL for one node, whose height never falls.

| How it showed | Fix |
|---|---|
| `send` signed a nonce that its own journal showed as paid, and exited 1 | It takes the higher of the nodes' nonce and the journal's |
| It then said that the transfer might still be paid, since the request for the failure proof reached the slower node | `undecided` there means "not yet", and the client asks again |
| `history` failed with `not_found`, at a height that the same URL had just proved | Such a question is asked again, for as long as a feed waits before it calls a node stalled |
| `pay` never paid, since this balancer answers only once a request has ended | If a stream has no answer 1.5 s after a later request has had one, the transfers go in batches |

A plain timeout on the stream was rejected. It would also turn to batches at a node that is paused or overloaded, which gains nothing.

**Left.** `receipt` and `balance` give the word of whichever node they reach, so a transfer can be "pending" just after its receipt came. `watch` needs a balancer that passes streams on. The SDK already asked again.

**Tests.** `b1322_…` in the command line's `journals`, in `crates/client/tests/liars.rs`, and in the API's `statements` and `failover`. Seen to fail without the fix.
