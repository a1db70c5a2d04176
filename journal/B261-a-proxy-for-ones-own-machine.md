# B261. With a company's `http_proxy`, no client could reach a node on its own machine

**Cause.** Requests for `127.0.0.1` went to the proxy, as curl's do. That broke the README's `send`, and any follower or exchange whose node is beside it.

**Fix.** A proxy on another machine is not asked for a loopback address, in Rust or in the SDK.

**Test.** The table of proxies in the client's `location`, and B261 in `sdk/test/urls.test.ts`. Both failed without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
