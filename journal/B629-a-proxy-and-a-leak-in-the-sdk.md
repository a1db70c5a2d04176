# B629. The SDK obeyed `HTTP_PROXY`, and its feed leaked

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** A URL's key went through a proxy that the command line ignores. A feed left an entry on its caller's signal for many of its pages.

**Cause.** Every proxy variable was also read in capitals. Node.js 20 keeps what `AbortSignal.any` adds.

**Fix.** That spelling is ignored, and the feed adds and removes its own listeners.

**Test.** Two named B629 in `sdk/test/guards.test.ts`. Seen to fail without the fix.
