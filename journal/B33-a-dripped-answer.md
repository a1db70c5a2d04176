# B33. One node that never ended its answer stopped the SDK's feed, and hid `Forked`

**How it showed.** A node sent 24 MB of white space, and then a space each second. No deadline and no `signal` ended the call.

**Cause.** With `redirect: "error"`, the `fetch` of Node.js 20 and 22 loses its signal at the first full garbage collection after the answer has begun.

**Fix.** The SDK ends the reading itself when the signal aborts, and refuses redirects itself. Other ways to hold a feed up went with it:

- Evidence of a true fork could come with a thousand further charges, each checked without a pause, and be spoiled by the last. Only the charge that proves the fork is now checked, and kept.
- A page could hold any number of blocks, and a fork went unheeded while they were checked. Only the 20 that were asked for are read, and a fork ends the checking.
- A node's words went into logs whole. They are now cut to one short line.

The Rust client's deadlines do cover an answer's body, but its feed had two holes of the kind. The questions for evidence ended with each stream, so a node that kept hanging up hid a fork that a slow node could prove.
They now last as long as the feed. And the search for culprits gave one node 30 s for each of dozens of requests, with nobody asked for evidence meanwhile. A node's search now has one deadline, which grows with each circuit.

**Tests.** `sdk/test/drip.test.ts`, which collects garbage five times a second, and the last two of `crates/client/tests/pace.rs`. None covers the long page.

**Cost.** `Forked.evidence` holds one charge: ask a node for the others. The Rust feed also asks its serving node for evidence, once a slot.

**Attacked.** An independent attack tried 24 hostile answers while garbage was collected: dripped headers, trailers and 1xx, odd statuses, and nested compression. Every deadline held. But after a 204, 205, 304, 407 or 421
the connection stayed open for as long as the node dripped, one more for each request, and after the first three `fetch` went on reading. One answer ended the process, which is [B66](B66-one-answer-ends-the-sdk.md).
Its fix mends both. The Rust feed was only read.

**Found by** the audit of the clients, at 1f00fe2.
