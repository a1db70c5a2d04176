# A second reading of the changes from 3d151faf to bb79dd1a

Three models that had written none of the changes read every hunk that removed or replaced a line of a test. They ran none. All were as strict as before, or stricter, but for these. [The wait for witnesses](witnesses.md) has its own list. Rows that were added after bb79dd1a have had no second reader.

| Test | What was lost | Now |
|---|---|---|
| `b788_` | The fork had to be in the cursor, and now only in a note on disk | That is an open part of B792, with a test |
| The SDK's B240, and the bridge's two B616 | Their settings were narrower | See [their list](clients-and-a-second-past.md) |
| `b638_b777_`, `b680_`, `b181_` | One case or check each | [Put back](widened-again.md) |
| `b665_` | The case under version 6 of the rules | `known_b665_` |
| `b924_`, `eras_that_are_restored_…`, `known_b253_` | The first was removed, the second could no longer see a copy, and no test had a disk of eras that fails at a start | Passed to their author, and not read again. See [that list](last-copies.md) |
| `forwarding_goes_by_fee_…`, `slow_restarts_rebooted` | They expect the new rules | Accepted |
