# B2001. A column `ID` turned a file's orders off

**Found by** an independent test of the clients, by a model.

**How it showed.** A payroll had the columns `ID,order,to,amount`, with the staff's numbers under `ID`. January was paid. February, with new orders and the same salaries, paid nobody and exited 0. A cancelled order in such a file was paid.

**Cause.** The header chose ids whenever it had both, and nothing said so.

**Fix.** A row with an id and a number under `order` stops the file, and the error says which column earlier releases went by. The same silent choice was in two more places, which now stop the file too: a second header above the first row overruled the first, and a header behind `# ` was passed over though it named the other series. A file with no header is also refused on a chain that was founded after a fork, if the genesis marks its wallet as having paid orders.

**Cost.** Whoever pays files with both columns must rename one.

**Test.** `b2001_…` in the command line's `ambiguous`, and a line of `b1563_…` in `orders`. They fail without the fix. [700](700-a-doubt-stops-a-file.md) has the options.
