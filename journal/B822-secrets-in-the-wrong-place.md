# B822. A secret that is typed in the wrong place can be printed or sent

Found by the trial in [entry 117](117-the-defaults-tried-by-a-stranger.md), by a model.

**How it showed.** A password in the place of an ordinary file was quoted in the error. A key that was given to `tessel receipt` went to the node if its wallet was never paid, or if the node was behind or lied.

**Cause.** A password looks like a file's name, and a key like a transfer's id.

**Fix.** A failure names a missing file by its place, as `<--genesis>`, unless its name is plain words in small letters, has a usual ending such as `.json`, or is in a folder that exists.
`receipt` sends only the first 12 bytes of an id, until a node has completed it. Nodes now complete pending and refused transfers too.

**Left, with no fix.** `--home open-sesame` is either a password or a mistyped folder, and the command gets the same bytes for both. Hiding both was tried. It left every mistyped plain name out of its error, and a name such as `receipt` would also be cut out of the error's advice.

A node of bf61214a finds a transfer only by its whole id, and any 32 bytes may be either an id or the key of a wallet that was never paid. Refusing both would leave `tessel receipt` with no answer at such nodes, which go on serving while a network is upgraded.
It sends them only if every node that answers is that old, or says so, and none shows that they are the key of a wallet that was paid.

**Cost.** One more request for each receipt. A look-up by the start of an id goes through the pool's ids once.

**Test.** Two named `b822_…` in `crates/cli/tests/user/secrets.rs`, whose `b181_…` now gives a password to every option. `known_b822` shows the rest.
