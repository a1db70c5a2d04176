# B842. Some fault tests were made easier after they failed

**Open.** Found by a model that read the journal for faults that were left.

[The lists of changed tests](changed-tests) have each change. The strict forms have not been put back.

- `disks` has two cores for one, and most other stories two to four times theirs.
- `any_bit` accepts a 503, and does not bound how far a node goes back.
- Two tests of catching up, the seeds that once failed, three replays and the stories of rot and pruning run at four beats, where new chains have twenty. Five groups of tests run version 3 of the formats, and the stories of epochs version 5 of the rules.
- The table of recoveries stops at the first final block.
- The lab's meter allows a peer far more than it did, and `missed_slots` and `inclusion` excuse more.
- The store's fuzz target no longer reaches the decoders, and `failed_read` and `api_flood` are lighter.
- `shared-links` and a scenario of B59 pass with their own seeds, and fail with some others.
- Several of these changes had no independent reader.

**Test.** None.
