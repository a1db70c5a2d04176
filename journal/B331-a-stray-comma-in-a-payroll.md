# B331. A stray comma made `tessel pay` pay the wrong amount

**How it showed.** Under the header `id,to,name,hours,amount,tag`, the row `a,dev:1,Smith, J,40,2500,` ordered 40 with the tag 2500. Under `id,to,amount,note`, `a,dev:1,2,000,` ordered 2.
So did `a,dev:1,2,500` among rows of three cells. The id would then be spent on the wrong amount.

**Cause.** Extra cells were allowed if they were empty, and a row whose last cell is empty still ends so after a shift. An earlier guard covered only a tag of three digits.

**Fix.** A row may not have more cells than the header, unless the last column is one that cannot be empty. Nor may it have more than another row, if its amount and the next cell could be one number.
A file with no header and a row like `a,dev:1,2,500` is refused, unless another row has an amount of four digits, or a tag that cannot be a group of thousands.
Refusing every such row would also refuse a program's file with the tags 1 to 50,000, which is not in doubt.

**Test.** The story `typed_payrolls`, which failed before.
