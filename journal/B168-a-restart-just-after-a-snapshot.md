# B168. An archive that was killed just after its snapshot voted before it had its bodies

**How it showed.** It came back to a chain that waited for it, voted at once, and lost 123 and 125 bodies that its peers had.

**Cause.** After a restart it learnt that it lacks bodies ([B137](B137-an-archive-that-passed-over-and-voted.md)) only when it began to fetch them, which is once it has executed the later blocks. Its peers' answers came before that, and counted.

**Fix.** It looks at its store at once.

**Test.** `b168_an_archive_that_restarts_...`, in the lab's `catching_up`. Before, it resumed with none of them.

**Cost.** Two reads of the store at each review, until it is near the chain's end.

**Attacked.** An independent tester's rerun lost none, and nor did 25 kills during one refill.

**Found by** an independent tester of the core.
