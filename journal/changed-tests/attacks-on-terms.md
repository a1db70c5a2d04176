# Checks that changed with the attacks on terms

[Entry 426](../426-attacks-on-terms.md) has the rules. All three changes are in `Takeover.tla` and its list of checks.

| Change | Why |
|---|---|
| The opening may close before the skip votes have come, and they are then still owed | The model assumed that they come within two hops, which was the hole. It now assumes less. Colluders may also plead in an opened round at any time |
| One that has voted in a round does not count as barred | The model forgets the justify vote, so such a validator cast a skip vote that the real rules do not. With late skip votes heeded, that hid the variant "a spent vote is not told of" |
| "The opening must outlast a round trip" has three rounds for two, and is now a large check | With two rounds the mended rule needs no assumption, so TLC found nothing. With three it finds a counterexample in about a minute |
