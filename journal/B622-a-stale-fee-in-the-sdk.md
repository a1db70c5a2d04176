# B622. The SDK took its fees from a first node that was behind

**Found by** a model, while it mended the same fault in the command line.

**How it showed.** By reading: after a rise in fees, a new client signed with the old ones.

**Cause.** It knew only the epochs that one node had shown.

**Fix.** Unless the payee's proof is recent, the client asks every node for later handovers, at most once in three slots. A node that hangs then costs 0.6 s.

**Test.** B622 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
