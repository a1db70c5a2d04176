# 330. Waiting for witnesses

2027-01-09

**Problem.** A third of the validators could reboot from old images and fork the chain, with nobody lying ([B1](B01-a-third-of-old-disks.md)). [Entry 86](86-listening-after-a-reboot.md) accepted that, to keep promise 5 after a power cut. The owner ranks confirmed data above availability, so this reverses it.

**Choice.** [starting.md](../docs/protocol/starting.md#witnesses) has the rule. A starter waits for n − q + 1 + ⌊n/12⌋ validators that are sure of their disks, or for everyone twice. The rule came from a review, by a model, with seven amendments. These decisions were ours.

| Question | Choice | Rejected |
|---|---|---|
| How does an answer say "sure"? | `Moving` and `Stalled` are sure. The old `Rebooted` is `Unsure`, and always names a head. No encoding changes, so validators upgrade one by one | Two new variants for every unsure answer. Older builds drop them, and would wait for those validators for ever. [B853](B853-a-lost-disk-counted-for-everyone.md) added one for a rare case |
| How is "the same boot" known? | By the random number of the run, which every datagram's seal already bears | A field in the answer, for the same reason. A flag in the nonce: a delayed first question could pass a new run off as the old one |
| What is "twice"? | A turn begins whenever an unsure answer comes from a new run. Only answers to a question of the present turn count | Comparing times. A step of the clock would then bear on safety |
| Which heads make a validator sure? | Only those that leave the epoch open | Any held head. Rounds go on after a closing block, so a validator became sure though an earlier life had voted in the next epoch. `Witnesses.tla` has that counterexample, which the review's model could not show |
| Does being sure spare the sitting out in a later epoch? | No. Only the bit crosses | Carrying a blank floor. A wiped validator can be led through an old epoch by keys that have left, and would then sign at once in the present one |
| What does `init` give a founder? | The bit, and no floor | Both. After a wipe under a wrong clock, that would be less safe than before |
| How does vouching reach a running node? | Through two files in its data folder. The word must bear the random name of that run | A file that simply stays: an image would hold it. The API: it is public |
| The 11 s of listening? | Taken out. One slot stays | Keeping it. It helped only against liars, who could already cut it to a slot |

**A kill could look like a reboot.** The mirror noted the record's time of change only after each write, and a kill in between cost the floor. That was once only time, and would now have cost a witness. The mirror now says which entry is on its way, and a file that ends with exactly that entry counts as untouched.

**Empty disks stay as they were.** Both proposed ways to resume with no record give up some safety against liars. Of four, two wipes and one liar lose a lock under either, where waiting loses none. The node no longer advises `--accept-risk` while vouching for other disks may be enough.

**Cost.**

- Promise 5 fails after a wide reboot while anyone stays away: [B850](B850-a-wait-for-witnesses.md).
- A power cut from which all return takes one more round trip.
- A restore with no reboot, a `chown` of the record, an import, and each restart of a container with no mirror all make a validator unsure for nine rounds.
- A launch at which most founders have rebooted since `init` waits for everyone, or for vouching.
- One more write of the record after each boot, and two small reads four times a second.
- Tests that forked a chain by copying validators' disks no longer can. Their copies now say `signer vouch --accept-risk`, as an attacker would.

**Gain beside safety.** With enough witnesses, a start after a wide reboot listens for one slot, and not for 11 s.

**Checks.** `Witnesses.tla` has skipped rounds, a handover, liars, vouching and both ways through the gate. It passes, and fails with one witness fewer or without any one clause. `Validator.tla` has the gate as it is built, and four planted bugs show that the comparison holds the code to it. It missed a fifth, which took a second answer from another run, so only a transcript guards that. Replay requires a sure record to cover all that earlier lives sent.
In `Witnesses.tla` one validator asks at a time, the set does not change, and the record is not modelled apart from the store.
[The changed tests](changed-tests/witnesses.md) are listed apart.
