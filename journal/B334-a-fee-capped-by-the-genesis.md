# B334. `tessel send --fee` refused the least fee of a chain whose fees had risen

**How it showed.** With the least fee raised from 1 to 500, `--fee 500` was refused as over 110.

**Cause.** The first check of a fee took ten times the genesis's.

**Fix.** Before it refuses, the command fetches the handovers. `tessel transfer sign` is offline and has only the genesis, so it still asks for `--max-fee`.

**Test.** The story `undone_change`, which failed before.
