# B861. Rounded ids and dates were recognized in one direction only

**How it showed.** A payroll with ids of 18 digits was paid. With 16 new rows on top and the column rounded, it was paid again. So was a file whose rounded or redated ids were paid first, and the originals later.

**Cause.** Only a file's first 16 rounded ids were looked up. No id was tried in its rounded form, with a year of two digits, or with each word in a case of its own.

**Fix.** Each change is listed in both directions, and a test runs every pair both ways. Every rounded id is looked up. A file for which that would take over 30 million hashes is refused, at the line where it passes that.

**Cost.** A long file of exact ids that all look rounded, such as milliseconds written as nanoseconds, needs a word before each once the journal has other ids.

**Test.** `b861_…` and `b718_…`, in the command line's `ambiguous`.

**Found by** an independent test of the clients, by a model.
