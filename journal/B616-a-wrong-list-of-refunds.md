# B616. `bridge refunds` exited 0 with a wrong list

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** It left deposits out if `FILE.left` was not copied, if a reorganization had dropped a mint, or if the request for the finalized block failed. On a full disk it wrote part of the list.

**Cause.** Each took something missing for something empty, or hid an error.

**Fix.** The relayer's file counts the lines of `FILE.left`, and keeps each mint until it is final (B722). The command fails if the bridge is frozen and that is not shown to be final. Results are written by calls that report errors and short writes. The relayer now also syncs its folder.

**What is left.** An earlier release's file has no count, so only the presence of `FILE.left` is checked. Mints that it lost are found only by a run with a new `--file` and an archive.

**Test.** Four named B616 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
