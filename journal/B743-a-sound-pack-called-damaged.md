# B743. One failed read made the log call a sound pack damaged

**Fixed.** Found by the black box's `any_call`, in [run 16](109-the-promises-run-by-run.md).

**Seen.** The log said that a file of headers was damaged and had been mended.

**Cause.** One input/output error counted as damage.

**Fix.** A piece that would be mended or given up is read once more first. A sector that is really bad now takes two tries to fail.

**Tests.** `b743_one_failed_read_of_a_sound_pack_is_not_taken_for_damage`, seen to fail without the fix.
