# B619. A reorganization or an outage ended the relayer

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** It offered a nonce behind a gap for ten minutes, and exited. It also exited after 45 s of 502.

**Cause.** An offer only watched for the nonce to rise, and any error ended the relayer.

**Fix.** An offer that is stranded behind a gap starts again from the key's nonce. The relayer logs other errors and starts again from its file. It ends only for a bad file, a contract on another branch, or blocks that no node has.

**What is left.** A stranded offer may be mined later too. It then costs gas and changes nothing, except that a stranded `deploy` can create a second, unused contract. A relayer that starts during an outage still exits, since its URL may be wrong.

**Test.** B619 in `evm.test.ts` and `setbacks.test.ts` of `bridge/test`. Seen to fail without the fix.
