# B1158. Two steps of CI fetched TLC at once, and one failed

**Found by** a run of CI in a fresh clone.

**How it showed.** The step `planted` failed in its first second, saying that pyenv could not rehash.

**Cause.** Several steps need TLC, and each ran pip for it. Under pyenv every run of pip then rewrites one shared folder, and two at once can fail.

**Fix.** They take turns by a lock, so only the first fetches it.

**Test.** None of its own. Every run of CI in a fresh clone begins those steps together.
