# Tests that changed with the signer's proof and takeovers

Entries [465](../465-a-signer-that-trusts-no-node.md) and [466](../466-a-failover-in-under-a-second.md) have the rules.

| Test | Change | Why |
|---|---|---|
| `a_record_is_begun_on_a_nodes_word_only_if_the_operator_allows_it…`, `a_nodes_challenge_does_not_make_a_rebooted_signer_sure` | Became `no_nodes_word_begins_a_record_or_makes_it_sure`, and two tests of the proof | `--rejoin` is gone |
| `a_signer_that_has_lost_its_record_rejoins_only_when_told_to` | Became `a_signer_whose_disk_is_lost_or_put_back…` | The same |
| `no_request_takes_the_record_far…` | Lost `NoteHeld` | That is now always refused |
| `a_standby_takes_over_only_from…` | Other counts of pulses. An unheard node is now replaced even if the chain stands | Pulses are four times as frequent, and the chain may stand for want of that seat |
| `a_seat_goes_on_voting…` | Has two more faults and a load, and judges signatures where it read traces | Stricter |
| `b1300_…` | Its last `--accept-risk`, beside a dead follower, must first be refused, and then passes with `--without` | [B1460](../B1460-a-risk-beside-a-frozen-follower.md) |

## Second reader

By reading the diffs. The tests of a lost disk, of `b1300_` and of the faults under load are stricter. The last has no bound on a failover's time, and had none before.
The standby's test reverses one assertion with its rule, and a new test bounds the swapping that this allows.

Two became a little weaker. `no_nodes_word…` ignores a rebooted signer's answers, so it no longer asserts that `Cross` is refused there, or granted before the reboot. It still asserts that the signer stays unsure.
And it asserts that `NoteHeld` is refused only where there is no record, which is not where the other test lost it.

It now asserts again that a rebooted signer with a record refuses `Cross` and `NoteHeld`.

## A test of takeovers that failed one time in five

`after_the_signers_numbers_have_gone_back_only_one_move_takes_the_contest` failed in 12 of 60 runs, whatever the load. It stopped the seat's second node, and left the first running beside the third.
The first greets each peer again at a random time. If that fell within the contest, it began a contest of its own, and the peer moved after 12.9 s instead of 6.4. A real node with no session sends nothing.
The test now stops both earlier nodes. Its times and assertions are unchanged, and it passed 300 times of 300.

**A second reader finds it fair,** by reading. The story is of one node that follows another, and the tests beside it have two nodes that contest a seat. The 300 runs were not repeated.
