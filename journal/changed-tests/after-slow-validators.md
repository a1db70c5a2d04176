# Tests that failed after slow validators, wider shards and terms

The whole suite was run at a4eaa37b. [A second reader](#second-reader) has checked these changes.

| Test | Cause | Now |
|---|---|---|
| `known_b59_transfers_wait_for_over_15_slots…` | It showed an open bug on seed 1, where the overload now breaks only `not_lost`. Of seeds 1 to 8, five broke `inclusion` shortly before that commit | It looks at those eight, and fails if none shows the bug. The scenario is the same |
| The SDK's `a queue goes on across handovers…` | Its stand-in for a chain lacked `atGenesis`, which a receipt now needs to find a kept checkpoint | The stand-in has it. The assertions are the same |
| `the_next_releases_still_fit_the_source` | The made-up next release quoted version 9 as the newest rules | It quotes 10, and has 11 |
| `cargo xtask planted` | The quote for L14's declining began with `&&`, so the planted source did not compile | It is a whole expression, and the same bug |
| `random_scenarios_hold_with_changes` | B1600, on seed 22 | The test is unchanged, and the simulator is mended |

**B1600. Every simulated node stopped at an ejection, with `a quorum has closed epoch 1 on terms that its rules do not allow`.** The first guess was a fault in the product, since an honest leader had made those terms and all had voted for them.
But the simulator left its validators nameless unless the scenario had seats, and terms that change the set need distinct names. A `change` that brings epochs lets a convicted validator be ejected with no seats. A real genesis with a repeated name is refused.
Such scenarios now have names, so their seeds draw other leaders. `b1600_…` in `lab/tests/epochs.rs` causes the ejection by design, and its scenario stopped every node before.

## Second reader

By reading the diffs. All five are fair. `known_b59_…` has only to show that the bug is still there, and the next three keep every assertion and the same planted bug.
With names, the seeds of scenarios that vote for epochs draw other leaders, so seed 22 may no longer reach an ejection. `b1600_…` always does.

## The length of a lane's messages

With wider shards, two checks came to allow a shard the MTU of its own label, where they had allowed every message 1,197 bytes. This is their second reading.

| Check | Verdict |
|---|---|
| The fuzz target `lanes`, of a repair | Fair. A repair passes on another's shard, so its label is the only bound that can hold |
| `Net::post` in `lanes/tests/lanes/net.rs`, of every message | Weaker than it had to be: a packer that widened its shards unasked would have passed in all tests but one. A message must now also fit the MTU that the test has let validators find. With none, that is 1,197 bytes again |

## The code for AVX2

A second reader found no wrong answer in the signatures (96aad5ce) or the hashing (05a439de), and worked the limbs' bounds out again: a column stays below 2^63, and 19 times a limb below 2^32.
The tests run that code on a processor that has AVX-512 too. With 18 for 19 in the product, three of the curve's tests and two differential ones failed. With a wrong rotation, the hashing's test for AVX2 failed.
On such a processor no test reaches the lines that choose AVX2, in `verify_all` and `hashes!`. They were only read.
