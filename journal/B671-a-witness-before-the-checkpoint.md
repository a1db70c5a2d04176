# B671. A start from a checkpoint discarded a good signing record

**Found by** an independent test of clients' records, by a model.

**How it showed.** A validator that had once rejoined from an empty disk lost its store, and started from a checkpoint of the next epoch. It said that it had no record and advised `--accept-risk`, while a chain that needed it stood. A plain restart ended the stall.

**Cause.** A record goes on to a later epoch only if its witness is an ancestor of the origin (E6). That was looked up once, at the start, when the witness lay among the headers that the checkpoint had left out.

**Fix,** in two parts.

- A record that is carried into an epoch takes the origin as its witness. Any descendant of a witness is one, and a checkpoint's handovers show every origin to be an ancestor, with no header. So the usual record counts at once.
  `Crossing.tla` knows a witness only by its branch, which this does not change. The genesis stays a founder's witness, since it is on every branch.
- A record whose witness is a plain block waits for that header, and says so in a stall. The validator then starts again in the same process, as one that takes its seat does, so it asks everyone anew and compares their answers with the record.

**Rejected.** Only looking again: the witness never changed, so a validator that joined a year ago would have waited for a year of headers. Believing a witness that cannot be looked up: after a fork it may be of the other branch, and the key may have signed on this one.

**Left.** A record from an earlier release gets an origin for its witness at its next handover. Until then it takes the second way.

**Attacked.** An independent test of this fix, by a model, found that it waited for the header only from a start. With a checkpoint from before the last handover, the validator crossed first and never looked again. It now waits from each handover too.

**Tests.** The three `b671_` in `crates/replica/tests/cluster/handovers.rs`. They fail with only B670 mended.
