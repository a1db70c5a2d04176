# B851. A validator that was epochs behind answered between two old blocks

**How it showed.** B674's test failed once starts took a few milliseconds longer: a validator that had been cut off answered from height 6 of 105.

**Cause.** [B674](B674-old-balances-across-epochs.md) took only a late *closing* block for a sign of lag. An old block before the closing one could come first, and the node went on answering.

**Fix.** Any block that is four slots old is such a sign, if the node had none for four slots before it, and its epoch should have closed by the clock. A clock that is only ahead sees no such gap.

**Test.** `b674_a_validator_gives_no_answer_from_the_epochs_that_it_passes_through`, unchanged, fails without it.

**Found by** that test.
