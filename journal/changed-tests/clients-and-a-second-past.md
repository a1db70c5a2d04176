# Tests that changed when clients began to compare their nodes' pasts

Nobody else has checked these yet.

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| "Retired keys" in `client/tests/handovers.rs` and `sdk/test/handovers.test.ts` | 1, 2 and 3 left, and 0, 1 and 2 forged | The forgers leave | Validator 0 was the whole remaining set, so by E13 that fork halts. No assertion changed |
| B510, a node's evidence in the cursor, in both clients | A later feed stopped with no proof | It stops with the proof | It demands more |
| `b788_…` | The cursor had a fork | A later feed at the cursor's own branch is stopped | That cursor cannot be told from one of another chain ([B792](../B792-a-cursor-of-another-chain.md)), so a note holds the fork. **It is weaker** where notes do not last, which `known_b792` shows |
| The SDK's "a client that holds one handover makes evidence of another" | Both handovers were on show from the start | The second comes after the first branch was read | The feed now stops sooner otherwise. No assertion changed |
| Two mock nodes in `sdk/test/liars.test.ts` | Never answered `/v1/handovers` | Answer it | Those tests stop the clock, so no turn would end |
| The SDK's tests that trust signatures | Ran at today's date | Run a day after their genesis | Handovers that are ahead of the clock do not count |
| Tests that share a chain | | Note no forks, or have their own folder | One test's fork would stop the others |
| `a_verdict_after_a_handover_…` | A verdict in epoch 0 of rules 3 stated no assumption | It states it | That very chain's founders leave later |
| Two of B616 and one of B731, in `bridge/test/setbacks.test.ts` | A relayer's file gave exit 0 after a fork | It gives the same rows, and exit 1 | Exit 0 was [B734](../B734-deposits-unread-before-a-halt.md) |
