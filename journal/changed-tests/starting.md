# Tests that changed when starters began to listen

| Test | Was | Is | Why |
|---|---|---|---|
| `after_a_power_cut_of_all_the_colluders_rounds_are_not_waited_out` | A median of 4 s, and all within five slots | The same after the shortest listening on `world`, 9.8 s. All within five slots, as before | The wait is the rule. The test first failed on five slots too, and [the rule was mended](../86-listening-after-a-reboot.md) |
| `no_case_left.rs` | The victim resumed on a quorum's answers | 11 s pass after the answers if it has not resumed | The scripts attack what a resumer signs |
| `an_empty_disk_is_not_told_that_it_is_current_by_another`, and two unit tests of `wait` | The advice came at once | Six slots pass first, or peers answer a ping | Early advice was the bug |
| Five `l12_*` transcripts, and `with_no_mirror_it_sits_out_*` | A quorum answered | The rest answer too. No output changed | `l12_listening.txt` has the case in which they do not |
| `founders_who_come_late_*` | Ran `signer init --accept-risk` | Does not | That it had to was the bug |
| Three tests in `founding.rs` that edit an exported history | Changed its vote at 0 | Add a vote | A new key exports none |
