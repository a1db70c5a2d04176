# B23. The watcher ended on a freeze that a reorganization then took back

**How it showed.** Colluders froze the bridge in an EVM block that was then replaced. Every watcher had ended, and their branch was paid.

**Cause.** `frozen` was read in the latest block. The relayer ended in the same way.

**Fix.** Both end only once `frozen` holds in the `finalized` block. Until then they keep their proof, and send it again if the freeze goes. The watcher reads the events of every block that is not final again,
and not only those of the last 64. `bridge freeze` no longer says that its freeze is final.

**Tests.** Those named B23 in `bridge/test/watch.test.ts` and `relay.test.ts`. None covers a reorganization deeper than 64 blocks, which anvil calls final.

**Cost.** Both run on until the EVM chain finalizes, and for ever on one that names no final block.
