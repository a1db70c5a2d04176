# B715. A failing node turned the comparison with the chain off for good

**How it showed.** A journal was lost, and `pay --check --reconciled 2` of a new file met a node that answered 502. It printed no warning. An old payroll was then paid again, at a healthy node and with no option.

**Cause.** [The comparison](300-the-journal-against-the-chain.md) wrote off whatever the user had vouched for and no node had shown in time, for any reason.

**Fix.** Nothing is written off. `--reconciled` holds for its own command alone, and the next one looks again. A first fix still wrote off what a node called pruned, and those ids were then paid again.

**Cost.** A wallet with pruned payments that its journal lacks needs the option until one command has been run at an archive.

**Test.** Two named `b715_…`, in the command line's `journals`. The second was `known_b715`, turned round.

**Found by** an independent test of the journal, by a model.
