# B832. A file of payments that is cut short can still be paid

Found by a model, in mending [B610](B610-files-that-were-misread.md).

**How it showed.** A cut within the last tag paid that row with a wrong tag, if what was left was as long as every other. A cut between two rows leaves the later ones unpaid, with exit 0.

**Cause.** The last row was judged by comparing it with the others.

**Fix.** That guess is gone. A new last row is taken only if its id, amount and tag are each ended by a separator, a quote or a line break. So no cut changes a payment.

**Cost.** A file whose last cell is a tag needs a last line break, as one that ends with an amount already did.

**Left, with no fix.** A file that is cut between two rows is byte for byte the whole file of a shorter payroll, which must be paid. No money goes astray: the whole file pays the rest.

**Test.** `b832_…` in `crates/cli/tests/user/ambiguous.rs` cuts three files at every byte. `known_b832` shows the rest.

**Since [475](475-one-rule-for-ids.md)** a file needs no last line break, so a cut within a row's last cell is paid again as it stands. [561](561-cut-files-and-rounded-ids.md) says which such cuts are refused all the same, and adds `--total`.

**Since [700](700-a-doubt-stops-a-file.md)** every cut that could change a payment is refused again.
