# 561. Which cut files and rounded ids can be told from whole ones?

[475](475-one-rule-for-ids.md) has ordinary input paid, at the price of two wrong results: [B832](B832-a-cut-that-leaves-no-trace.md) and B1431. Neither can be mended wholly, since each bad input is byte for byte a good one. The question is which bad ones are so unlike good ones that refusing them costs next to nothing.

## A cut within the last cell

It is worse than 475 said. If the last column is the id or the order, the cut one is paid, and the whole file then **pays that row again.**

Rules were tried on 6,000 made-up files of each kind, with 2 to 1,000 rows and no last line break. Amounts were log-normal. Each cell below gives the share of whole files that are refused, and then that of the cuts which are caught, of those that leave a character.

| The last cell is refused if it is | Wages | Wages, largest first | Withdrawals | 32-bit tags | Ids that count | Names as ids |
|---|---|---|---|---|---|---|
| Shorter than all above it | 1.5%, 91% | 8.0%, 100% | 5.1%, 52% | 3.3%, 83% | 0, 100% | 5.5%, 53% |
| Shorter than four or more, all of one length | 0.35%, 19% | 4.5%, 25% | 0.15%, 0 | 0.6%, 3% | **0, 84%** | **0, 0** |
| Two shorter than each of four or more | 0, 54% | 0, 61% | 0.07%, 21% | 0.13%, 59% | 0, 69% | 0.13%, 22% |
| Two shorter than each of eight or more | **0, 48%** | **0, 55%** | **0.02%, 17%** | **0.08%, 52%** | 0, 61% | 0, 19% |

The bold ones are used. An empty last cell is no sign, since a tag is often left out.

A cut is seldom at a random byte. A full disk, and a buffered writer that dies, leave a multiple of 4,096 bytes. So such a file with no last line break is refused too, whatever its cells. That is one in 4,096 of the whole files that lack the break and are that long. The remedy for a false alarm is to add the break.

`--total` refuses every cut that loses a row or changes an amount. It cannot be the default, since only the file's maker knows the sum.

**Left:** without `--total`, a cut between rows, and the cuts that the table misses. With it, those within a last column of tags or ids.

## A rounded id in a count

Any three long numbers in a row were taken for exact. Some spreadsheets cut digits off, and most counts begin at 1. So after `…001` to `…003`, the last came back as `…000`, passed for the first of that count, and was paid again. This is likelier than the case that was known, and it can be told apart: a count goes up. A round number is now the first of a count only if the next two come with it, in both clients.

That refuses a count which is paid downwards, one by one, at a round id whose payment equals one of the nine above it.

| Passed over | Why |
|---|---|
| Refuse `…010` if its payment equals that of `…009` but not that of `…008` | A customer who withdraws one amount twice in a row would be refused one time in ten |
| No count in a file whose long ids all end in zeros | Rounded ids repeat, or another of them is refused. It would help only if all the others are unpaid |

**Left:** `…009`, rounded up to `…010`, after `…008` and `…009`.

## Checked

Three files of ten rows were each saved in about 60 other ways, with other line ends, separators, encodings and spellings. Of the 179, none was misread, 83 gave the same orders, and the rest were refused. Those were damaged or ambiguous, but for three with exponents, which may hide lost digits.
