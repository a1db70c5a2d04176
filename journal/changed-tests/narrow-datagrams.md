# Narrow datagrams

[Entry 488](../488-datagrams-for-tunnels.md) gave `cut` narrow fragments. No bound was loosened.

- The tests in `network/tests/intake.rs` and the outbox's tests, which count wide datagrams, now ask for those by name. New tests cover the narrow ones.
- `a_message_is_weighed_by_the_frames_that_it_is_cut_into` checks both widths, and two more lengths.
- The lanes' test network shows each machine a step's messages before it hands them over, as [a node does](../487-fewer-wake-ups.md).
- The siege's row `credit` sends the same probes through a helper, which the new row `lanes` shares.

## Second reader

By reading the diffs. No bound changed, but the old tests now cover the width that only release 0.3.0 gets. The outbox's tests of pace and room, and `unfinished_messages_displace_only_their_senders_own`, have no narrow twin.
A body's shard is now two datagrams with none to spare, and the simulator's tests of loss do not see that (B1446).

Since then, `unfinished_messages_displace_only_their_senders_own`, `a_full_lane_refuses_more…` and `no_flood_of_answers_delays…` run with both widths, under the same bounds.
`both_halves_of_a_narrow_shard_are_paced_and_reach_each_peer` is the narrow twin of the tests of pace and of a spread broadcast. The outbox's other tests of fairness stay wide.
