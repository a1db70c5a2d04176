# B652. A chain that was founded after a fork stranded every deposit

**Fixed.** Found by independent tests of epochs and of the operator's tools, by models.

An honest owner's deposit lay at an address with no key, and `withdraw` found nothing.

**Cause.** `state --balances` wrote escrows as ordinary accounts, and an escrow's address depends on the chain's id.

**Fix.** Each escrow is added to its owner's balance, and listed, so that founders can take off the culprits'. Owners are found by hashing every account's address, and those in the registry.

**Left.** Money that someone paid to the escrow of a wallet which has neither an account nor a place in the registry cannot be told from any other account. Founders must move it by hand.

**Test.** `b652_the_balances_for_a_new_chain_give_each_deposit_back_even_to_an_owner_with_no_account`.
