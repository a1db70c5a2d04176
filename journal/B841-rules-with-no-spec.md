# B841. Some rules are in no specification

**Open.** Found by a model that read the journal for faults that were left.

- No module has E9 to E13, the seals of the mirror, or the spreading and fetching of blocks.
- The models of epochs are not composed with the validator's rules, and the Coq proofs know one epoch.
- No timed model has Byzantine validators or more than four, so none reaches L16.
- The large models run only under `cargo xtask slow`, and not in CI.

No fix was tried. [The spec's page](../spec/README.md) says what is checked.

**Test.** None.
