# B94. One node whose name servers were silent kept the SDK from reaching any node by name

**How it showed.** A client had four real nodes by name, behind one whose look-ups failed after 10 s, by a preloaded `getaddrinfo`. Of 20 calls at once, none was answered in 45 s.
The feed, the queue and the bridge's watcher ask in the same way.

**Cause.** [B39](B39-a-silent-name.md)'s, in Node.js. It runs two look-ups at a time, in order, and each connection queued one that no deadline could take back.

**Fix.** [names.ts](../sdk/src/platform/names.ts) has one look-up at a time for each name. Two silent names can still take both places, so a look-up that lasts 250 ms is answered with the name's last address. The 20 calls then took 0.9 s.

**Test.** `sdk/test/names.test.ts`.

**Cost.** A node that has moved is tried at its old address until a look-up ends. With two silent names or more, a name's first look-up still waits for theirs, and so does each of the rest of the process, such as that of `EVM_RPC`.

**Not taken.** `dns.Resolver` can be cancelled, but reads neither `/etc/hosts` nor `nsswitch.conf`.

**Attacked.** By reading. A failed look-up keeps the last address, a caller is told once, and those who wait are bounded by one look-up's length. Nothing was found.

**Found by** a fresh audit of the clients.
