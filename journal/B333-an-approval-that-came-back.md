# B333. A void approval came back once its change was undone

**How it showed.** Four validators raised a fee, and three of them put it back by a deadline. The fourth then approved the rise again, with no word from its operator.
By reading, those who stay out of an undoing are at most a third, so they could not make the change alone.

**Cause.** `approval.json` held only the change, which is void while the chain has other parameters than it starts from.

**Fix.** The file also holds the epoch in which it was written, and is void if any later epoch has other parameters. To delete the file at a handover would miss a node that is down for both changes.

**Test.** The story `undone_change`, which failed before.
