# B701. Another row settled what a comma meant

**How it showed.** With no header, `a,dev:1,2,500` paid 2 with the tag 500 if any other row had four digits in its amount, or another kind of tag.

**Cause.** [B331](B331-a-stray-comma-in-a-payroll.md) assumed that one person writes all rows alike.

**Fix.** Such a row always needs the header.

**Test.** `b701_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
