# 147. Testing changes

2027-01-08.

Do the promises hold across the changes of [145](145-changes-without-a-registry.md)? These are the author's own runs, on a machine that was heavily shared.

| What | Result |
|---|---|
| `lab/tests/epochs.rs`: a power cut, a partition, a wiped disk and an old image, each at 16 moments around the block that ends version 3, and 12 partitions with twins | Two power cuts stalled the chain for good. Under rules 3 a trailing block got no extension, so a closing block that missed its finalize votes had no valid child. All hold since |
| `explore --changes`, seeds 0 to 23 | Three had blocks ahead of the clocks ([146](146-what-copied-the-parameters.md)). All hold since |
| The same, seeds 24 to 103 | All hold, with one fork |
| The story `upgrade_and_change`, on a chain of bc055182, with its SDK's journal and cursor: 4 validators, 67,009 transfers, two changes, all killed at each | Every check holds. Nothing was final for 1.4 s at most after a change |
| `upgrade_with_epochs`, on a chain of 48dd9897 with rules 5: 29,743 transfers, three changes | The same, and 1.1 s |
| `Upgrade.tla` | It holds, and each of five broken variants fails |

Both stories first failed three checks that compared votes, proposals and beats across epochs. The checks were [mended](changed-tests/upgrades.md), and the same records checked again.

**One fault got past these.** `tessel send` came to ask for the home node inside a question, which deadlocked when the question was repeated. Two older tests of the command line hung, and that was first taken for the machine's load.
