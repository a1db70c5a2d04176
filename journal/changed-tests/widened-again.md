# Three tests that second readers found narrower

| Test | Change | Verdict |
|---|---|---|
| `b680_every_byte_…` | It also sends the plain request that showed the bug, with no chunks | Stricter |
| `b638_b777_…` | It runs both with and without the two `forget`s after the import | Stricter |
| `b181_no_option_…` | A command that made a file is checked for a crash too | Stricter |
