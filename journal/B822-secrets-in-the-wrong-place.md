# B822. A secret that is typed in the wrong place can be printed or sent

**Open.** Found by the trial in [entry 117](117-the-defaults-tried-by-a-stranger.md), by a model.

**How it shows.** A password in the place of an ordinary file is quoted in the error. A key that is given to `tessel receipt` goes to the node if its wallet was never paid, or if the node is behind or lies.

**Cause.** A password looks like a file's name, and a key like a transfer's id.

**Rejected.** Naming no missing file, which would spoil the commonest error of all.

**Test.** `known_b822` in `crates/cli/tests/user/secrets.rs`, for the password.
