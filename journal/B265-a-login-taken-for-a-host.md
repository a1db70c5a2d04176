# B265. A proxy's password was printed, and a login was taken for a host

**Cause.** With `http_proxy=http://me@corp:PASSWORD@proxy`, the library ended the login at the first `@`, and the error showed the rest as the proxy's name. `CORP\me` was refused. In a node's URL, a `/` or a `?` in a key ended the host early, so the key's start was looked up as a name.

**Fix.** A proxy's URL is read by the same parser as a node's, which ends a login at the last `@`. A backslash is part of the login. A URL with an `@` after its host, but for one in a query's value, is refused. The SDK does the same.

**Test.** `b265_…` in the client's `location`, and B265 in `sdk/test/urls.test.ts`. Both failed without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
