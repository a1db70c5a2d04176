# Clients at the edges

Five things that a client met, and that no test had.

**nginx does not carry a stream of transfers.** The API's page said that the Rust client had been run through it. The first check that sent a second transfer after a
receipt, on one stream, hung for a minute and broke. nginx forwards no more of a request once its answer has begun, whatever the buffering.

| Option | |
|---|---|
| End TLS in nginx's `stream` module | No `X-Forwarded-For`, so all clients would share one quota |
| Upgrade the connection, as WebSockets do | A second kind of connection in the node, with its own limits |
| Batches for an `https://` node | Chosen. A node speaks no TLS, so there is a proxy. It costs a certificate in each receipt, and up to a 32nd of a slot |

The configuration now refuses that route, so that other clients fail at once. `cargo xtask proxy` takes it from the page. It does not notice if `proxy_buffering off` is
left out, and a `Pipeline` behind a proxy with no TLS still asks for the stream.

**A proof's kind was guessed from its fields.** It is now stated, in the JSON only, so no signed byte changed. Vectors for repeated keys have to be raw text, and those for keys that cancel
out need a genesis of their own. Making them showed that the node took a start of 2^53 ms, which the SDK refused, and that the black box took repeated keys. We had
expected one of the three BLS libraries to accept the identity. None did.

**The SDK's start.** Checking 1,200 proofs of possession took 41 s, and a start without that 0.45 to 0.5 s. The id of a genesis that has passed is noted in the user's cache. A note beside the
genesis was rejected, since whoever sends the file could send the note. The first check is no faster.

**Long false answers.** The SDK parsed a whole proof before it checked any of it. Short fields now have bounds, and long lists are parsed only as far as a certificate vouches for them.

| 30 MB of | Blocked the process, before | After |
|---|---|---|
| Signers | 1.7 s | 0.16 s |
| A path | 0.7 s | 0.3 s |
| Descendants | 1.1 s | 0.6 s |
| A block's transfers | 3.1 s | 0.6 s |

Each was run once. What is left is reading the JSON. A proof that is padded with true headers still costs its full length.

**A node that hangs** held a feed's first block for 10 s, or 22 s if it was first in the list, since every node is asked for evidence before that block. Now it has half a slot, and the question
stays open in the background. The price is that evidence from a slower node comes after some blocks have been yielded, as it can at any later time. The Rust feed also got the SDK's pacer:
without it, a node that doled out old blocks served all 60 of a test's.
