# B634. Statements left out transfers after bodies were fetched again

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** After an archive had mended itself, paging through an account's transfers missed up to half of them, with every answer a 200.

**Cause.** The index dropped a lost block from its held heights but not from memory, and took it a second time when it came back. A run then had its entries twice. A search counted both towards its limit, and stopped early.

**Fix.** A search counts distinct heights, which also makes existing files answer rightly. A lost block now stays in the index, so it is not taken twice. One that is pruned and soon fetched again still is, which only wastes room.

**Tests.** `b634_blocks_that_a_run_has_twice_do_not_shorten_a_search`, seen to fail without the fix.
