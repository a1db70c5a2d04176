# Making room in the manual

2027-01-10.

**The problem.** The manual had 39,982 of its 40,000 words, and orders, the signer and Python needed about 3,500 more. [The last cut](205-a-short-manual.md) had shortened sentences, and a review found that it had left riddles. Over half of the README listed bugs. The 88 known issues were sorted by harm, so a fork shared a heading with a truncated payroll, and many gave no remedy.

**Options.**

| Option | Gains | Verdict |
|---|---|---|
| Shorten sentences again | Perhaps 5% | No. That made the riddles |
| Move pages to the journal, which is not counted | Any amount | No. The reader still needs them, and finds them less easily |
| Raise the limit | Any amount | No. The limit is what makes anyone look for repeats |
| Remove whole topics that the source, `--help` or an earlier release already states | 4,500 words | Chosen |

**What each change freed,** after what it added:

| Change | Words |
|---|---|
| The store's layouts, the replica's parts and the lab's faults are left to the source, and commands' options to `--help` | 1,666 |
| The changelog leaves the steps for releases before 0.3.0 to that release's own, but for those that guard money or data. The spec is mapped to the code by module, and not by function | 1,223 |
| Bodies, shards and changes, which no wallet reads, are defined beside the code that vectors pin | 1,076 |
| File systems, the mirror's marker files and the causes of slowness are left to the source | 253 |
| The models are summed up by subject | 198 |
| The README lost 372, and the threat model, the glossary and the table of releases took most of that | 113 |

Where the source lacked a fact, as for the erasure code and most faults, the fact moved into its documentation. So those words left the manual, but not the repository.

**Known issues** now have a table for each reader, with a symptom and a remedy. That page is not counted, and grew. Five limits that no rule can remove (B1, B62, B390, B656, B814) went to the threat model. The remedies come from each bug's entry, and were not tried again. A few rows say "None".

**Wrong guess.** We expected the README's list of bugs to be the largest saving. It was the smallest, since its true limits belong in a page that is counted.

**What it costs.** Someone who writes a second validator now reads five source files beside formats.md. Someone who upgrades from 0.2.0 needs a clone with its history.

A new test checks the manual's links to headings. It was seen to fail for the one link that this change broke.
