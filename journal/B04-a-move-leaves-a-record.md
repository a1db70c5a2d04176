# B4. A move left behind an old record that counted as healthy

**How it showed.** After an export, removing `data/do-not-sign` brought the old record back into use, though the new machine had signed since.

**Cause.** The export wrote that file, and left the record as it was.

**Fix.** The export gives the record up, in its mirror too, before the history is written. It can be repeated, in case the file was not written. The tests are
`an_export_gives_up_the_record_and_its_backups_and_carries_the_skip_vote` and `an_old_record_is_raised_with_no_setup_and_an_exported_one_counts_as_none`.

**Cost.** To call a move off takes an import. An import is still taken on trust, so an old history file is an old record.

**Attacked.** An independent attack reran `operators_guide.py` and ten moves under load, which held. A move back to a machine that remembered its export needed an operator, and
[is mended](B01-a-third-of-old-disks.md). An export gives up one home: a second home of the same key, even on that machine, stays as it is.

**Found by** the audit of the node from outside, at 1f00fe2.
