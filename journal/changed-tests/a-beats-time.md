# A beat's time, in the check of statements

| | |
|---|---|
| Old | The first draft of `statements_are_whole` rounded a beat's start down to a millisecond. It failed 55 times in `payrolls`, seed 1, once a slot of 1,000 ms had three beats |
| New | It rounds up, and still requires the exact millisecond. The same record was checked again, and had no breach |
| Why | The node rounds up, so that a beat's time lies within the beat. No document said so, and statements.md now does |

A second reader agrees: `Chain::time_of` rounds up, and the check is still exact.
