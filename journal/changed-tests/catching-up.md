# Tests of catching up that were changed

These tested the fixed pace and the single ration, which [entry 98](../98-congestion-control.md) replaced. The lab's meters and the siege's targets are unchanged.

| Test | Old | New | Why |
|---|---|---|---|
| `links::a_validator_that_fetches_at_half_its_thin_link_…` | Under 5% dropped with the setting, and over 30% without | The same 5%, and under 15% without. It is renamed | The second half required the fault |
| `sync::a_peer_that_asks_without_end_…` | 2,407 requests at once, and 37 a second | 2,632, and 226 | These find nothing, so they now count as reading alone |
| `sync::requests_that_wait_cannot_overdraw_the_ration` | Within two requests of the ration | Exactly the ration, and those that wait are answered later | They used to be dropped |
| `sync::among_a_thousand_peers_the_one_that_has_helped_…` | The helper gets 16 requests | It gets its window, which is 3 | A window now says when it has enough to do |
| `sync::among_many_helpers_one_that_signed_…` | On quick links, for 160 ms | On links of 1.9 s, for 1.2 s, with the same bounds | B58 was about slow links. On quick ones a helper's window binds |
| `sync::on_slow_links_a_state_is_asked_for_…` | 99 peers | 1,199, with the same bounds | They never answer, so the windows of 99 hold the pace to half |

## Second reader

By reading: as strict about what users are promised. The lab's meters, which bound what a peer can cost, are unchanged. The ration's test now pins a larger figure, six times as many requests a second for those that find nothing,
which is a change of the rule. The tests of helpers and of the pace kept their bounds, in the settings for which those rules exist. No test here now shows that one busy helper is preferred to a silent signer on quick links.

## With balances in place of pages

| Test | Old | New | Why |
|---|---|---|---|
| `sync/slow.rs`: a snapshot that is nearly whole; one that has stalled | A state of 1,024 pages, which the upstream gives out by their number | A state of 1,024 chunks, whose balances it gives out by their number. It gives no pages | The follower has every address from the genesis, and so asks for no page. The counts, times and assertions are the same |
| `sync/tests.rs`: states that are kept for those who asked in time | Three of four | Eight of nine | The rule changed |
| `sync/tests.rs`: tries at the last state of a chain that moves | Two slots long, and 16 slots apart | Half a slot long, and from half a slot to 16 apart | The rule changed |

Second reader: as strict, since each pins the new rule as exactly as the old. A download that stalls is now tested only with balances. Pages share that code.

## With presumed blocks and declined turns

| Test | Old | New | Why |
|---|---|---|---|
| `scenarios/outages/bare` | Four blocks in a slot | The default of twenty, with the same limits | It is in time again |
| `known_b275` | `…_is_late_…` | `…_reports_late_…`, with the same body | It now votes in time, which a test of its own requires |
| `l03_not_twice.txt` | A leader that catches up within its round proposes | It does so only if the chain is not steady. Both cases are there | The rule changed, for B325 |

The five minutes on slow processors and `far-behind` keep four beats. With twenty the others go on in time, but those who return [report late](../181-presuming.md).

Second reader: `bare` is harder, with the same limits. The other two keep their old cases. The new test of B275 times only the others' first final block, so promise 5 as the checker judges it is still an expected failure.

## An idle state gives its place up

With [B530](../B530-no-place-for-a-ninth-state.md), the askers in `a_state_that_the_chain_has_moved_on_from_is_kept_only_if...` go on asking. A second reader found its assertions unchanged, and a new test covers those who stop.
