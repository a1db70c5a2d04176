# 475. When is a new id refused for being like an old one?

## The problem

A text id is paid once by a journal. Files change ids unseen, so each client refused a new id that might be an old one, and that had grown to refuse ordinary input (B1430):

| Input | Why it was refused |
|---|---|
| 16-digit ids that count up, for one payee | Every tenth looked like a rounded copy. `send` refused 3 of 30, though their amounts differed |
| `#1001` under a header | It might be a row that was commented out |
| `100,42` under `amount,dept` | It might be one number |
| No last line break | The file might have been cut short |
| An id that ends in `?` | It might have lost a letter |

There were also two conditions, which nobody could have stated: some likenesses counted for the same payee, and others only for an equal payment.

## The rule

**A new id is refused if an equal payment has an id that saving a file could turn into it, or the reverse.** Equal means the same payee, amount and tag. An id that is plainly damaged, with an exponent or a `?` within it, is always refused.

Three long numbers in a row are taken for exact. That is the only way to pay a count, since `…010` after `…009` is, byte for byte, what rounding `…009` gives. It is narrower than the excuse that was [B871](B871-a-rounded-id-that-seemed-to-count-up.md), whose tests all stand: it takes two neighbours, and excuses only rounding.

For files:

- A `#` belongs to the id under a header, unless other rows' ids go without it.
- A row with as many cells as its header is read by that header, unless the column after the number is one of notes.
- A last line with no break is refused only if it has fewer cells than the line above.

## What was meant to go, and has not

The aim was to delete the 860 lines that list what an id may have been. They stay, and the command line's `names` has gone only from 860 lines to 858. **Its journals hold only the hashes of ids,** so the only way to learn that `2027-01` was paid, given `Jan-27`, is to guess it and hash it. [370](370-one-rule-for-ids-that-are-alike.md) came to the same end. These were worked through against the shared pairs of `rewritten-ids.json` and today's tests, and none was built:

| Option | What breaks |
|---|---|
| Take ids as exact bytes, and ask for a confirmation of any equal payment within a week | Every second withdrawal of 100 by one customer needs a person, and so does a count of equal payments. After the week, a saved copy of a payroll is paid again |
| Store the names from now on, and compare two by their letters and digits, or as numbers in different formats | It would be short, though some pairs that must stay apart become alike, such as `1.5` and `15`. But it cannot see any id that was paid before the upgrade, so the guesses must stay for those, and there would be two mechanisms |
| The same, and refuse any number or date whose equal payment has no stored name | A customer's second order of 100, under a sparse number, is refused after the upgrade. A program that followed the manual stops |
| The same, and search for the old name among the thousand numbers before the new one | That fails for timestamps and months' names, and is guessing again |
| Hash a text id to an order's number | It needs no journal, but only for accounts that take orders, each id then costs a record, and the old journal must still be searched |

So the way out is [numbered orders](476-paying-orders.md), for which `007`, `#7` and `7.0` are simply one number. The guesses can go once text ids do.

For the same reason `send`, `pay` and the SDK's queue are still three payers of text ids. `send`'s is also the one for payments with no id, and the queue's journal is another format with markers on the chain, both of which must open for good. What they share is the file of pairs, which now has series too.

## What it costs

| Was refused, and is now paid | Why that is accepted |
|---|---|
| `7` after `007`, for the same payee and another amount | It is another payment. A saved file is still stopped by any row that has not changed |
| A rounded id that is the next of a count (B1431) | Otherwise no count can be paid. A whole rounded file is still refused, since its ids repeat |
| A file that is cut within a row's last cell ([B832](B832-a-cut-that-leaves-no-trace.md)) | Many programs write no last line break. The whole file then fails on that id, and does not pay it again. But a cut tag sends money astray |
| `12,50` before a column that was left out of every row, unless that is one of notes | It is byte for byte an amount of 12 for department 50 |

A count of equal payments that begins at `…009` or `…010` is still refused at its second id, unless the third comes with it.

## A wrong guess

The check for a lost letter was first moved after the search, to save a flag. `L?hne-1` then got the advice to put a word before it, which would have been refused too. Two tests caught that. Own spellings are now looked up first, which needs no flag either.
