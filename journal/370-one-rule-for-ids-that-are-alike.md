# 370. Can ids that are alike have a simpler design?

2027-01-09

**The problem.** B700, B718, B861, B864 and B871 each patched the search for an id's other forms. That search is also written twice: the command line lists an id's spellings, and the SDK files ids under their values.

**The rule now.** Ids that look the same are one id. A new id that a spreadsheet could have made of a known one, or the other way round, is refused unless what is known of their payments tells them apart. A word before the id always gets it paid.

Three exceptions to that had each paid an id twice, and are gone: for ids that count up, for long files, and for orders of which the queue keeps only the id. One is left, for capitals: see [B864](B864-two-forms-of-an-id-together.md).

| Simpler still | Why not |
|---|---|
| Keep names in the command line's journal, and use the SDK's method in both | Earlier journals have only hashes, and their ids are paid once for ever. So the list of spellings would stay, beside a second method and a new format |
| List spellings in both | It is the longer of the two methods, and costs hundreds of look-ups for each order |
| Refuse every id that a spreadsheet could take for a number or a date | The manual's `2027-01/17` is one, and so is every plain order number |
| Refuse an equal payment whose id has another pattern of digits than the last | It needs names too. It refuses `10` after `9`, and misses a rounded number |
| Compare nothing, as bf61214a did | One save in a spreadsheet pays a payroll twice |

Hashes also limit what the command line can find. It tries the capitals that people use, and not every mixture, so `abcd` is a new id after `aBcD`. No spreadsheet makes that change.

So the two methods stay, since the two journals hold different things. `sdk/test/rewritten-ids.json` is their one definition: each pair in it is run in both directions by the command line, and by the queue for recent and for old orders.
