# Tests that changed when starters began to listen

| Test | Was | Is | Why |
|---|---|---|---|
| `after_a_power_cut_of_all_the_colluders_rounds_are_not_waited_out` | A median of 4 s, and all within five slots | The same after the shortest listening on `world`, 9.8 s. All within five slots, as before | The wait is the rule. The test first failed on five slots too, and [the rule was mended](../86-listening-after-a-reboot.md) |
| `no_case_left.rs` | The victim resumed on a quorum's answers | 11 s pass after the answers if it has not resumed | The scripts attack what a resumer signs |
| `an_empty_disk_is_not_told_that_it_is_current_by_another`, and two unit tests of `wait` | The advice came at once | Six slots pass first, or peers answer a ping | Early advice was the bug |
| Five `l12_*` transcripts, and `with_no_mirror_it_sits_out_*` | A quorum answered | The rest answer too. No output changed | `l12_listening.txt` has the case in which they do not |
| `founders_who_come_late_*` | Ran `signer init --accept-risk` | Does not | That it had to was the bug |
| Three tests in `founding.rs` that edit an exported history | Changed its vote at 0 | Add a vote | A new key exports none |

## Second reader

**`no_case_left.rs` is as strict.** Fifteen rules of `starting.rs` were taken out one at a time, and each was played against the old scripts with no listening, and against the new ones with it.
The same nine were caught, by the same tests: sitting out, the ban on leading, the floor of sources, the bound's eight rounds, rejoining a round early, a stalled peer too few, the mirror's marks,
a record with skips beyond its store, and an answer below the keep vote. The new scripts caught one of them in one more script. The other six pass this file both before and after.

**The median after a power cut is looser, by exactly the wait that the rule adds.** The promise's five slots are unchanged. On 24 other seeds with 7 to 16 validators, beside `sabotage` on `world`,
the longest recovery was 19.6 s, where it had been 8.8 s. So there is little margin left.

**`known_b01` still needs a fork,** and a new test forbids one while a witness can be heard. The transcripts and the tests of advice are as strict, by reading.

**Attacks on the rule** found three faults, which are mended: a step of the clock ended the listening, a frozen peer passed for a slow link, and peers that answered quickly and died made a recovery late.
After those mends, 850 random stories of a third or more of images among 4 to 16 validators had no conflict. They drew staggered starts, healed partitions, loss, kills while listening, frozen peers and steps of the clock.
