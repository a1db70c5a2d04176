# B23. The watcher ended on a freeze that a reorganization then took back

**How it showed.** Colluders froze the bridge in an EVM block that was then replaced. Every watcher had ended, and their branch was paid.

**Cause.** `frozen` was read in the latest block. The relayer ended in the same way.

**Fix.** Both end only once `frozen` holds in the `finalized` block. Until then they keep their proof, and send it again if the freeze goes. The watcher reads the events of every block that is not final again,
and not only those of the last 64. `bridge freeze` no longer says that its freeze is final.

**Tests.** Those named B23 in `bridge/test/watch.test.ts` and `relay.test.ts`.

**Cost.** Both run on until the EVM chain finalizes, and for ever on one that names no final block.

**Attacked.** An independent attack had the provider fail to name its final block, once. The watcher then took all but 64 blocks for final, for good, and missed a block that a deeper reorganization put there.
It now goes by the last final block that was named. "B23: a deep reorganization is read again" shows that, 100 blocks deep. By reading, a relayer learns of another's freeze only at its next deposit, and runs on until then.

**Found by** the audit of the clients, at 1f00fe2.
