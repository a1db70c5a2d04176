# A bridge that fails closed

*First written on 2027-01-08.*

**The problem.** The contract of [entry 65](65-a-bridge.md) minted unless a watcher objected within the delay. So whatever blinded a watcher was consent. With a real fork, 5,000 tokens were minted past a watcher whose EVM node
lagged ([B143](B143-a-lagging-watcher-raised-no-alarm.md)), and past one that was buried in true blocks ([B156](B156-true-blocks-hid-a-forked-one.md)). An EVM node that cuts a range of logs short would do the same. Each fix had made the watcher faster or louder, and none could make silence safe.

**The change.** `pay` now also needs a majority of named watchers to have signed for the block's transfers. [The README](../docs/use/bridge.md) has what that assumes.

## Options

Only the chosen ones were built. The others are argued.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What stops a forked mint? | Watchers sign for each block with deposits | A heartbeat: a watcher that lags would send it too. Headers that commit to all earlier ones, so that a watcher reads one value: no logs or decoys, but silence is still consent |
| How does a watcher learn of blocks? | It notes once a second the highest block that all its nodes share, and signs on request for any block under a note that is a delay old | Following the verified feed, which was the first design. That needs a cursor on disk, an archive, and a store of signatures, and the SDK verifies only 6 to 8 blocks a second, while chains are to make 5. It adds no trust either: the contract checks the certificate, and an honest follower has checked everything before it |
| How does it know that a node is not cut off? | The node's own `/ready`, which rests on challenges and on no clock | Comparing the last block's beat with the watcher's clock. Colluders choose beats, and B143's first fix showed that a clock raises false alarms |
| Must all its nodes agree? | Yes, so one honest node is enough | A majority of them. Then a dead node would not stop the watcher, but the honest node could be outvoted. The threshold among watchers already gives that slack |
| How do signatures travel? | The payer fetches them over HTTP | Each watcher sends a transaction. It would need gas and an EVM node again, and dust could drain it |
| Does a watcher freeze the bridge? | No. The relayer does, and anyone may | It would bring back the key for gas and the loop over reorganizations. A freeze now stops only blocks that a majority has signed for already |
| Who sets a watcher's delay? | Its operator, and it signs that number | Reading it from the contract. A lying provider could then shorten it |

The price of keeping no file is that a watcher signs nothing for one delay after each restart. If a majority restart together, deposits wait up to one delay more.

**Room for handovers.** A watcher signs a root and a count, and knows nothing of who the validators are. `checkWatchers` takes the kind of a statement, so a handover needs only a new kind.
The contract does not follow handovers yet, and is immutable, so a chain that changes its validators will need one more move of the vault.

## What it costs and saves

Gas is from `gas.test.ts`, with 1,200 validators.

| | Before | After |
|---|---|---|
| Vouching for a block, with two signatures | | 49,353 |
| The dearest deposit, against a limit of 100,000 | 99,366 | 99,491 |
| Creating the contract | 2.93 million | 3.77 million |
| The watcher's source | 489 lines | About 250, with its server and its client |

The flag shares a word with the end of the delay. A second word would have cost 2,100, and broken the limit.

## The other defaults

- **A delay of 0** was the README's example, and `check` called it ready. The default is now an hour, and under ten minutes is refused but on a development chain. The contract itself takes any, so that tests need not wait.
- **The relayer paid gas for a deposit of 1.** `--least` is now required. No default would do, since the SDK knows no prices.
- **Untagged deposits, and those that a freeze strands.** To refuse the first kind takes accounts that require a tag, which is a rule of the chain, and is put off. `bridge refunds` lists both for the vault's holder.
  After a fork no node serves blocks, so the list must come from the relayer's own notes. A mistyped tag is not listed before a freeze: its sender could take the refund, and then register the tag.
- **Secrets.** ethers puts the provider's URL into its errors, and a key that was pasted for a file's name came back in `ENOENT`. Every error and log line now passes one filter, which knows the secrets of all arguments and variables.
  Results do not pass it, since a password such as 1234 would then garble a tag.

## What went wrong on the way

- The first test of secrets asked only for exit status 1 and no secret. It passed while the command could not even load. Each case now names the error that it expects.
- That showed that ethers' short message for most of a provider's errors is "could not coalesce error". The commands now add what the provider said.
- Without the optimizer the contract is now 29 kB, over the EVM's limit, so the copies that each lack one check run on an anvil without that limit. The real one is 18 kB.
