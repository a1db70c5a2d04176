# B992. Once keys had changed, a journal could never learn of older payments

**Found by** an independent test of the clients, by a model.

**How it showed.** A wallet had paid once by `transfer submit`, and two of four validators then changed their keys. Every `send --id` and `pay` from it exited 1, and called an honest node's proof false. Only `--reconciled` got past that, in every later command.

**Cause.** The journal finds a payment by asking why a made-up transfer with its nonce has failed. That transfer never expires, so the client took it for one of today, about which retired keys may not speak.

**Fix.** The client now takes such a proof if its block is of the past that the handovers vouch for: see [B974](B974-true-proofs-of-retired-epochs.md).

**Test.** `b992_…`, in the command line's `seats`. It fails without that fix.
