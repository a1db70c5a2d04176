# 700. Which doubts stop a file of payments?

[475](475-one-rule-for-ids.md) had ordinary files paid, and [561](561-cut-files-and-rounded-ids.md) added signs that caught 17 to 55% of cut amounts. So a cut tag paid the wrong customer, and a cut id was paid twice, where 0.3.0 had refused both. A refusal costs a minute, and a wrong payment is final. **If two readings move different money, nothing is paid.**

## A last line with no break

| Option | Cuts within a row that change a payment | Whole files that are refused |
|---|---|---|
| Signs from the rows above (0.4.0) | 16 to 100% are paid | Under 0.1% |
| Demand the break | None is paid | All that lack it |
| **Refuse if an id, order, amount or tag could go on, or could follow** | None is paid | Not those that end in a note, a payee or a closing quote |

`--total` vouches for amounts and for the count of rows, and for nothing else. A quote closes its own cell, and says nothing of a tag that may have followed. An id that the journal has is excused, unless the cut is in the id itself: `INV-10` may be cut to `INV-1`, which is paid.

**Left:** a cut between rows, with no total. With a total, a file with no header whose only tag was in its last row, cut just before that comma. To refuse that would make a total useless for every file with no header.

## `12,50` before another column (B719)

It is refused unless another row plainly fills that column, or a total vouches for the amount. Before `tag` it is still an amount and a tag, since that is the manual's own row.

## Ids that are alike (B2100, B1431)

One rule, the same payee, would be shortest. But it refuses `7.10` after `7.1` for one exchange with different tags, which is an ordinary count. So there are two, as in 0.3.0, and capitals, months' names and separators have moved to the stricter.

A count of long ids was excused by the journal alone, so `…009`, rounded to `…010`, was paid again. Now only a neighbour in the same file shows that it is exact, since a spreadsheet would have rounded that too. Without one, an equal payment is refused, and another amount is paid. A lone order of 16 digits that ends in 0 is looked up under the 14 numbers that it may have been. To refuse it outright would stop one exact order in ten.

## Both `id` and `order` (B2001)

| Option | Verdict |
|---|---|
| Go by `order` | Pays again each such file that an earlier release began |
| Go by `id`, and note each row's order | Old journals have no such note, and a cancelled order is still paid |
| Refuse only if the account takes orders | Whoever forgot to allow them gets a month skipped in silence |
| An option that names the column | Renaming a column does the same |
| **Refuse, if `order` holds a number** | Chosen |
