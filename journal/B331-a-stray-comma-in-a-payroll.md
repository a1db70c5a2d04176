# B331. A stray comma made `tessel pay` pay the wrong amount

**How it showed.** Under the header `id,to,name,hours,amount,tag`, the row `a,dev:1,Smith, J,40,2500,` ordered 40 with the tag 2500. Under `id,to,amount,note`, `a,dev:1,2,000,` ordered 2.
So did `a,dev:1,2,500` among rows of three cells. The id would then be spent on the wrong amount.

**Cause.** Extra cells were allowed if they were empty, and a row whose last cell is empty still ends so after a shift. An earlier guard covered only a tag of three digits.

**Fix.** A row may not have more cells than the header, unless the last column is one that cannot be empty. Nor may it have more than another row, if its amount and the next cell could be one number.
If every row of a file with no header is like `a,dev:1,2,500`, that is a valid file of amounts and tags, and is read as one. `--check` shows its total.

**Test.** The story `typed_payrolls`, which failed before.
