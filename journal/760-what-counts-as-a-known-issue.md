# 760. What counts as a known issue?

Written by a model.

**Problem.** An independent reading of the journal, by a model, found 37 faults of the product that the known issues lacked, and about twenty rows that were understated.
Five bugs that fork or stop the chain had moved to the threat model, as "limits that no rule can remove". A comparison with 0.3.0 found 40 promises dropped or narrowed, and 32 places where the documents contradicted the brief or each other.
Many had gone in cuts that kept the manual under 40,000 words.

## The list

| Option | Verdict |
|---|---|
| List only what has been reproduced | It would hide attacks that are plain from the code. Their rows say "by the code" |
| Leave a limit where it is explained | A reader of the list then misses the worst bugs |
| Call a bug fixed once its own case passes | Fourteen bugs had dropped out so, each with a remainder that only its entry named. They are now "in part" |
| **List whatever breaks a promise, until it is mended** | Chosen. Each row has an entry, and names its promises in `also.toml` |

A limit is called impossible only beside its argument. A whole quorum of exact images has one, and so have empty disks and a second past. The margin of a twelfth is a choice, and an image of a remote signer has a known mend.

**Cost.** The page has about 160 rows, so the README gives the worst in plain words. Many new rows have no expected failure, and say so.

## The promises

P336 to P533 were listed by a model that did not write the code, from the documents of 0.4.0. They are adopted word for word, and none is tied to a check by that alone.
Some now differ from the product on purpose, since 0.5.0 refuses more. `also.toml` says so beside each.

| What had been narrowed | Now |
|---|---|
| A last line break, ids that are alike, and the funds for a file of orders | Restored in the code ([700](700-a-doubt-stops-a-file.md)) |
| Old disks, former validators, recovery, the order of fees, mixed releases, orders after a fork, and the gaps in the specification | The promise stands, and each breach is a known issue |
| Warnings and promises that were only cut from the manual | Back on their pages |
| Fourteen deliberate changes | The changelog says what users gain by each |

Where two documents disagreed, the code decided. Two are left as they are. The bridge's own commands take their keys from the environment, so the rule on secrets now names `tessel`. And P90 has the watcher bring a fork to the bridge, which the relayer does.

## The manual's length

A cap that costs a warning does harm. There were few repeats left to cut, so the cap has risen.
