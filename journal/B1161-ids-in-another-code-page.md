# B1161. A payroll was paid again once it was saved in another code page

**Fixed in part.** Found by an independent test of the command line and the SDK, by a model.

**How it showed.** A paid file was opened, saved and run again, and `tessel pay` and the queue paid every row twice. `Зарплата-17` had become `????????-17`, or `Löhne-17` had become `LÃ¶hne-17`. The same happened when `="0017"` became `0017`, and `3017-01` became `Jan-17`.

**Cause.** A lost letter was known only as U+FFFD, but encoders write `?`, and text that was misread is valid UTF-8. The forms of [B718](B718-a-month-rewritten.md) lacked formulas, and other centuries.

**Fix.** A new id with a `?` is refused, unless that begins a URL's query, or an earlier build began its file ([B1166](B1166-a-url-refused-as-an-id.md)). So is one that differs from an earlier order's by being misread, once or twice, in any of fifteen code pages, or by its lost letters. That holds whichever form came first. The two other forms were added. Nothing new is stored, so it works on earlier journals, and an id that a journal has is never refused.

A second test found that `miesi?c=17`, for `miesiąc=17`, passed for a query. So letters are now tried in the place of such a `?`. The queue tries all that its ids have. The command line has only hashes, and tries the Latin letters with accents and a few signs.

It also found that a last `à` is misread as `Ã` and a no-break space, which is trimmed from a cell. Such an id is now tried with that space too. So `17В`, with a Cyrillic letter, is alike to `17`: it is what Windows-1251 makes of that with a no-break space after it.

**Cost.** A new id in which the `?` is meant must be spelt without it. The queue takes about 1 ms to recode an id beyond ASCII, in which its caller's event loop stands still. It remembers the result for the stretch from the first such letter to the last, so ids that differ only before or after that pay this once. Then 3,000 orders in Russian take 1.9 times as long as in ASCII, with a longest stall of 0.8 s. Those that differ within it, as by a person's name, pay it each. `tessel pay` prepares 50,000 such rows in 3 to 5 s, where it took 1 to 1.6 s; that was measured before B1166 and B1168 added spellings.

**Left.** Some encoders put the nearest letter in a lost one's place, as in `Wyplata` for `Wypłata`, and some misreadings drop bytes. What is left is an ordinary id. The journal holds only a hash of the first, so it cannot be compared with that. Filing each new id under its letters without their accents too would mend that for later payments. It changes the journal, and was not tried. No spreadsheet was run.

An id is also paid again if each of several lost letters passes for a query. So it is by the command line if one such letter is not among those that it tries, or if the file also has a lost letter that an earlier build paid.

**Tests.** `b1161_…` and `known_b1161_…` in the command line's `ambiguous`, `B1161` in the SDK's `orders`, and the pairs in `sdk/test/rewritten-ids.json`.
