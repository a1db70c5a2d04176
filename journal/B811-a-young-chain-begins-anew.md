# B811. A young chain could begin anew under the same id

**Fixed.** Found by a model that read the journal for faults that were left.

**How it showed.** In a chain's first week every validator lost its disk, rebooted and ran `tessel init` again. They finalized another block 1, and earlier receipts were void. One who did so was enough if the others never ran, or came back as images from before the genesis, as an independent attack by a model showed.

**Cause.** They cannot be told from founders who are all late, whom [B193](B193-late-founders.md) let start. Every validator's disk, memory and messages are the same in both cases, so no rule among them keeps one and refuses the other.

**Fix.** After the chain's start `init` makes no record. A late founder's operator says that the chain has never run, with `tessel signer begin`, which first makes [the checks of any such word](410-one-check-before-every-override.md).
The rule among validators is unchanged: all must answer, and none may have a certificate. `init` and the status both name the command.

That took out the guesses which had stood in for the word: the week, and [B1061](B1061-a-lone-founder-began-anew.md)'s hour, first epoch, `--address` and `--follow`.

**Cost.** One more command, only if over a third of the founders are late. `tessel genesis` starts a chain five minutes ahead by default, and devnets and drills write their records themselves.

**Rejected.** A minute of grace would spare hasty scripts, but a chain has receipts within seconds. A flag on `init` would end up in the scripts that set up a replacement machine.

**Left, under [B1](B01-a-third-of-old-disks.md).** The word can be false, and two thirds can come back as images from before the genesis.

**Tests.** `b811_` in the command line's `founding`, seen to fail with the program of 71f73975, and in the replica's `empty_disks`.
