# B821. Colluders can take all the places for kept states

**Fixed.** Found by a model, in mending [B530](B530-no-place-for-a-ninth-state.md).

**How it shows.** While they keep asking for eight states, a peer drops a returning validator's after a second. That one must find another peer, or start again.

**Cause.** The places are not shared out among askers.

**Fix.** The state at every sixteenth height is a *landmark,* and each has a place of its own. A peer keeps the latest even if nobody has asked for it. After two failed tries, a returning validator asks for that one.

**Rejected.** Sharing the places out among askers, since 399 colluders outnumber them. Keeping every state for 16 s, which is 80 states.

**Cost.** A node holds one more recent state, and up to eleven more while peers ask for them. Colluders can still cost a returning validator its first two tries, which take a slot and a half.

**Tests.** `b821_…` in `crates/replica/src/sync/tests.rs`, and the test marked B821 there for the asker.
