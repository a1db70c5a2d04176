# B262. An `--id` that a script read from a Windows file was paid a second time

**Cause.** The id was hashed as it came. A shell's `read` leaves a carriage return on a line's last cell, and a byte-order mark on the file's first. So a list that was saved anew and run again paid again.

**Fix.** Whitespace and a mark around an id do not count, and an id of nothing else is refused. An id like `gid://shop/Order/1`, which was refused as a URL, is taken too. The SDK's ids are unchanged, since its journals hold them as they were given.

**Test.** `b262_…` in the command line's `once`. Without the fix it made five payments in the place of one.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
