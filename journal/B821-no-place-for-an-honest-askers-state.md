# B821. Colluders can take all the places for kept states

**Open.** Found by a model, in mending [B530](B530-no-place-for-a-ninth-state.md).

**How it shows.** While they keep asking for eight states, a peer drops a returning validator's after a second. That one must find another peer, or start again.

**Cause.** The places are not shared out among askers. No fix was tried.

**Test.** `known_b821` in `crates/replica/src/sync/tests.rs`.
