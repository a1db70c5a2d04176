# Tests that changed with the checks of an operator's word

A model made these changes, and nobody else has read them yet.

| Test | Change | Why it is as strict |
|---|---|---|
| `found_with`, which founds the command line's chains, and the copy in `b184_` | A late founder also runs `signer begin` | It is the launch that the manual now gives. No assertion changed |
| `b1061_a_lone_founder_does_not_begin_…` | Replaced by `b811_founders_who_have_all_lost_…` | It read what `init` printed in five cases, one of which began a chain. Now none does, and the new test runs a lone founder's node, 5 s late, to see that |
| `known_b811_` in the replica | Now `b811_…_only_on_every_founders_word` | It keeps its assertion, and first requires that nothing begins with fewer than four words |
| `b858_` and `b1055_` in the signer | They ask `takes_standing_word`, where they read the assurance after `take_standing_word` | The cases and the outcomes are the same. `b01_rebooted_validators_…` still shows that the setting vouches on real nodes |
| `known_b1155_` and `known_b1180_` | Now `b1155_` and `b1180_` | They keep their stories, and require the right outcome where they required the bug |
| `known_b1183_` in the store | Renamed `b1183_…_by_itself` | Its assertions are unchanged. The remedy is a command, which has a test of its own |
