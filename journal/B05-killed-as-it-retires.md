# B5. A copy that was killed as it found that its key runs twice signed again

**How it showed.** Killed between giving up its record and writing `data/do-not-sign`, a copy started again, rejoined, and signed beside the other. A full disk would do the same.

**Cause.** The retirement was a second write.

**Fix.** The write that gives the record up says that the copy must retire. Whoever opens the record writes the file, or fails, and only then clears that. So removing the file is still the operator's way back.
The test is `a_copy_that_dies_as_it_finds_that_its_key_runs_twice_stays_retired`, and the validator's own tests check the record whenever the host is told.

**Cost.** None. After a kill just between the file and the clearing, an operator who removes the file before any other start must do so twice.

**Attacked.** An independent attack reran `key_runs_twice.py`, with the kill and without, and both held. By reading, a failed sync leaves the retirement in the mirror, where the next start finds it.

**Found by** the audit of earlier suspicions, at 1f00fe2.
