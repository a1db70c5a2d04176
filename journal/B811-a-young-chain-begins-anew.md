# B811. A young chain can begin anew under the same id

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** In a chain's first week every validator loses its disk, reboots and runs `tessel init` again. They finalize another block 1, and earlier receipts are void. One who does so is enough if the others never ran, or come back as images from before the genesis, as an independent attack by a model showed.

**Cause.** They cannot be told from founders who are all late, whom [B193](B193-late-founders.md) lets start. Followers that hold the old blocks are not asked, and a validator need know of none.

**Why it stays.** Every validator's disk, memory and messages are the same in both cases, so no rule among them keeps one and refuses the other. It is the case of [B1](B01-a-third-of-old-disks.md) in which a whole quorum forgets at once. The only way out is to let no late founders begin without their operators' word, which would break the documented launch.

A lone founder could do it with one lost disk, beside validators who had joined since. [B1061](B1061-a-lone-founder-began-anew.md) closes that, but for the chain's first hour.

**Test.** `known_b811` in `crates/replica/tests/cluster/empty_disks.rs`.
