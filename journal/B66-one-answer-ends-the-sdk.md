# B66. One short answer from any node ended the process of the SDK, and so the bridge's watcher

**How it showed.** A node answered with `content-encoding: br,br,br,br,br,br`, and hung up before its body. On Node.js 20.20.2 the process ended with an uncaught error. So did the real `watch` command.

**Cause.** `fetch` refuses over five encodings, and leaves a stream that nobody listens to. When the connection fails, so does that stream, where no caller can catch it.

**Fix.** The SDK no longer uses `fetch`. Its transport asks by `node:http`, which undoes no compression and repeats no request, and it closes whatever is unfinished when a request ends.
That also mends the connections that [B33](B33-a-dripped-answer.md)'s fix left open.

**Tests.** Those that begin "a turn ends and leaves no connection open" in `sdk/test/drip.test.ts`, and the one named B66 in `bridge/test/watch.test.ts`.

**Cost.** Answers are not compressed, even by a proxy that could. A replacement of `fetch`, or of its dispatcher, no longer affects the SDK: set the `globalAgent` of `node:http` and `node:https`.

**What failed.** Aborting each `fetch` at its end closed most connections. But it caused the same uncaught error, and no abort reaches the second request after a 421.

**Attacked.** By reading only, an independent attack tried a 101, endless 1xx answers, a second answer, a hang-up in the body, and an abort at each step. Each error has a listener, and each wait ends with the turn's deadline.
No way to end the process was found. After a whole answer the connection is left to Node.js's pool, where a node that goes on sending may keep it open. That holds up no call.

A second attack ran it, on Node.js 20.20: 14,594 requests, with answers drawn at random from odd statuses, headers and bodies, up to three at once, and with resets and aborts. Then came six endless floods.
No error went uncaught, each call ended by its deadline, and no flood held the event loop for over 62 ms. Up to four connections stayed open.

**Found by:** not recorded.
