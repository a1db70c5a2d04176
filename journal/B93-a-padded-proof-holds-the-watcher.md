# B93. A padded proof kept the watcher from sending a short one, or evidence

**How it showed.** A liar gave the true rival of an accepted block, with a far certificate, while the honest archive was away. Once the watcher had begun to send that proof, it sent nothing else until the end.
At the SDK's limit that is 5,462 transactions, one after another, or 18 hours at 12 s each. The contract's delay ran meanwhile.

**Cause.** [B21](B21-hostile-nodes-crash-the-watcher.md)'s one loop that sends chose a proof once, after 30 s, and `Bridge.accept` could not be interrupted.

**Fix.** Between two transactions it gives way to evidence, or to a proof that is shorter than what is left.

**Test.** The one named B93, in `bridge/test/watch.test.ts`.

**Cost.** None. A liar still costs the watcher gas for as long as no honest node answers.

**Attacked.** By reading. A liar cannot start the sending over and over, since each proof that overtakes is shorter than what was left. Nothing was found.

**Found by** a fresh audit of the clients.
