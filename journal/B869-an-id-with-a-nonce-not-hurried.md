# B869. A waiting `send --id --nonce` could not be hurried

**How it showed.** The same command with a higher `--fee` waited for the first until its own timeout, and sent nothing.

**Cause.** With `--nonce`, a command always waited for the id's lock.

**Fix.** If that is held, and the id has a try with a lower fee, the command hurries that try, as it does without `--nonce`.

**Test.** `b869_…`, in the command line's `journals`.

**Found by** a reading of the code, by a model.
