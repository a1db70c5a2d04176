# B1200. `cargo xtask operate` hid from a story which release it was leaving

**Fixed,** in the tests. Found by a second reading of [a changed test](changed-tests/witnesses.md#an-upgrade-in-a-stall-from-a-release-with-no-mirror), by a model.

**How it showed.** By reading. `upgrade_stalled` expects a wait for witnesses only after 1f00fe2, and looked for that commit in the program's path.

**Cause.** `operate` built every earlier release under one name, so the story would never have expected the wait.

**Fix.** Each program is named by its commit. The story also checks that the name fits the mirrors that the release has left.

**Test.** `the_stories_know_the_release_with_no_mirror_by_its_name`, in `xtask`.
