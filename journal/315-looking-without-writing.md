# 315. Looking without writing

Opening a store writes in many places: the last frame, the guards, mended packs, the index, drafts, and a lost snapshot. Tools that only look must do none of that (B630, B642).

| Option | Why not |
|---|---|
| A flag at each place | The next place that someone adds would write again |
| A file system that refuses writes | Each of those places would need the flag anyway, or fail |
| A second reader of the formats | It would drift from the first |

So a tool's store gets a file system that drops every change, and its signing record a medium and a mirror that do. The tool then sees what a start would find.
A dropped write must never pass for a saved one. Such a store refuses batches, and such a signer is only lent, by a reference through which it cannot sign a vote.
