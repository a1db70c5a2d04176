# 335. Which files must a journal have, to pay no id twice?

2027-01-09

**The problem.** [Entry 300](300-the-journal-against-the-chain.md) kept a mark for each nonce that the journal knew, apart from what it knew. B715 and B716 were three ways to have the mark without the knowledge.

| Option | Why not |
|---|---|
| Tie the marks to their folder's inode | A restore into the same folder keeps that |
| Keep a checksum of the other files in each mark | Each command would list them all, and commands that run together would spoil it |
| Count the receipts at each start | A million rows are 900 MB |
| **Let the mark be the knowledge** | |

**The rule.** For each used nonce, `spent/` has one record: the terms, and the id that was paid, or that there was none, or that this is unknown.
An id is paid only if the records cover every nonce, none has that id, and no unknown one has its terms. One reading of the files gives both the cover and the answer.
So the answer to the title is none: any subset of the files is a safe journal.

**Earlier journals.** Their receipts and their `outside/` become records at first use. Their marks are not believed, so what only a mark stood for is fetched again: payments with no id, and those that were written off.

**Cost.** 82 to 90 bytes for each payment in each place. Small files are joined up to 256 records, so a `send` writes up to 23 kB, with one more sync than a mark took.
