# B2065. A rewound store forgot what it must keep

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Eight seconds after a start on a rewound store, imported eras were pruned. So was an archive's store whose config lacked `archive = true`.

**Cause.** `history rewind` copied the blocks, and none of the notes that the node keeps in its store's folder.

**Fix.** Those notes are named in one list, and a rewind copies them all before its store gets its name. One that cannot be read is copied as empty, which keeps every body.

**What it costs.** Nothing.

**Test.** `b2065_…`, in the command line's `backups`.
