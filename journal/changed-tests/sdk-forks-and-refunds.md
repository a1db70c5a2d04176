# Changed tests of the SDK's feed and the relayer's file

No second reader has checked these yet.

| Test | Change | Why |
|---|---|---|
| `liars.test.ts`: "a header's certificate is checked once" and "a feed ends when its signal aborts" | Their node answers `not_found` for evidence, where it answered with a page of blocks | A feed takes no block from a node whose evidence it cannot read (B650). The assertions are the same |
| `liars.test.ts`: "a feed yields no page after another node has proof" | The third node also answers for its status | The feed compares branches (B728), and this test's timers never end a wait |
| `defaults.test.ts`: "a wrong genesis is named as another chain" | It pays between wallets 5000 and 5001 | The first 1,000 are refused on its chain (B727) |
| `private_fork.rs`: the SDK's feed | It credits the private branch with only the colluders' node listed, and then starts again with all nodes | With an honest node listed it no longer credits it (B728). It must still throw `Forked` and halt every validator |
| `relay.test.ts`: two that compare the whole file | They also expect `minted` and `left`, exactly | B616 and B722 |
| `relay.test.ts`: the list of refunds | It calls `owedAmong` and `rowOf`, with the same expected rows | `refundsAmong` was split |
| `setbacks.test.ts`: the two named B616 that freeze the bridge | The relayer sees the fork first. The assertions are the same | Otherwise `refunds` now exits 1 (B736), which a new test expects |
