# 732. Room that comes back

2027-01-10. Written by a model.

## The problem

[Entry 555](555-bodies-that-fit-the-disk.md) let the start of the recent bodies only rise, since an era takes more room than its headers say, and so seems to fit again once it is pruned. One reading of a full disk then cost the day ([B2064](B2064-a-brief-full-disk.md)).

## Options

| Option | Why or why not |
|---|---|
| Prune only after minutes of shortage | A disk that is filling stops the node meanwhile, and a longer spell would still cost the day |
| Go back only with half of the room to spare | A node whose day just fitted would never get it back |
| Go back whenever an era fits | It would fetch and prune one era without end |
| **Go back if the era fits at twice its weight, for two looks** | Chosen. Files and statements take under one and a half times the weight, by the manual's figures |

Only what is yet to be fetched counts twice. As it comes, its true size shows, and the next eras fit. So by calculation the node ends within about an era of where it would have been.

A job that fills the disk again and again could still have a day fetched each time. So the number of looks doubles whenever room that came back is taken away, from 8 s up to 34 minutes.

## What is left

A node whose disk is short gives up blocks before it can know that the shortage will pass, and answers `history_unavailable` for them meanwhile.
