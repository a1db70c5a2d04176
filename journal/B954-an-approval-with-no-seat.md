# B954. A key with no seat was told that it approves a change

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** On a candidate's node, `upgrade approve` said "This validator now approves", and nothing counted. So it would in the old home of a key that had been replaced.

**Cause.** The command looked only at whether the config has a key.

**Fix.** It refuses unless the running node has a seat.

**Test.** `b954_` in `crates/cli/tests/user/operator.rs`.
