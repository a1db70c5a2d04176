# 147. Testing changes

2027-01-08.

Do the promises hold across the changes of [145](145-changes-without-a-registry.md)? These are the author's own runs, on a machine that was heavily shared.

| What | Result |
|---|---|
| `lab/tests/epochs.rs`: a power cut, a partition, a wiped disk and an old image, each at 16 moments around the block that ends version 3, and 12 partitions with twins | Two power cuts stalled the chain for good. Under rules 3 a trailing block got no extension, so a closing block that missed its finalize votes had no valid child. All hold since |
| `explore --changes`, seeds 0 to 23 | Three had blocks ahead of the clocks ([146](146-what-copied-the-parameters.md)). All hold since |
| The same, seeds 24 to 103 | All hold, with one fork |
| With each of `--epochs`, `--blackouts`, `--images` and `--unscripted`, 40 seeds from 200 | All hold. Seed 213 first raised a false alarm, over a trailing block |
| A drill of 7 real nodes on the world's links, at 1,000 transfers a second | Approved at 10 s, and made at 12.8 s. The longest wait was 1.9 s |
| The story `upgrade_and_change`, on a chain of bc055182, with its SDK's journal and cursor: 4 validators, 67,009 transfers, two changes, all killed at each | Every check holds. Nothing was final for 1.4 s at most after a change |
| The same on a chain of 48dd9897 with rules 4, and this checkout's SDK: 64,773 transfers | The same, and 2.7 s |
| `upgrade_with_epochs`, on a chain of 48dd9897 with rules 5: 29,743 transfers, three changes | The same, and 1.1 s |
| `changes` and `new_rules`, on new chains | The same, and 1.0 s. Each first failed by a fault of the story: one asked the archive for a receipt 60 ms before it had the block, and the other counted lines over two starts in the log of one |
| `Upgrade.tla` | It holds, and each of five broken variants fails |

The stories of bc055182 and of rules 5 first failed three checks that compared votes, proposals and beats across epochs. The checks were [mended](changed-tests/upgrades.md), and the same records checked again.

**Faults that got past these.** `tessel send` came to ask for the home node inside a question, which deadlocked when the question was repeated. Two older tests of the command line hung, and that was first taken for the machine's load.

The tester then found that a void approval comes back if a later change restores its parameters (B333), and that `send --fee` went by the genesis's fees (B334). The second is mended. A node still names the new epoch a moment before its pool takes the new fees, since the pool waits until the closing block is executed.
