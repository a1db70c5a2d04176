# B715. A failing node turned the comparison with the chain off for good

**How it showed.** A journal was lost, and `pay --check --reconciled 2` of a new file met a node that answered 502. It printed no warning. An old payroll was then paid again, at a healthy node and with no option.

**Cause.** [The comparison](300-the-journal-against-the-chain.md) wrote off whatever the user had vouched for and no node had shown in time, for any reason.

**Fix.** Payments are written off only if a node says that they are pruned, and never under `--check`. The command says so. Otherwise the next command looks again, so a long history can cost several commands 5 s each.

**Left.** An id whose pruned payment was written off is paid again if it is given again. A node's word that it has pruned is believed, even if an archive is only down. Without write-offs such a wallet would need the option for ever.

**Test.** `b715_…`, which fails without the fix, and `known_b715_…`, in the command line's `journals`.

**Found by** an independent test of the journal, by a model.
