# 461. Do the fixes since 71f73975 hold for someone who did not write them?

2027-01-10. Written by a model that wrote none of those fixes. All runs had real processes on loopback, with three shared cores.

Each fault's own script passed. These variations were new, and three found a fault.

| Fix | Variation | Result |
|---|---|---|
| [B1300](B1300-a-risk-beside-a-follower.md) | The follower has rebooted too. A plain `vouch`, `never_restored`, `signer init` | All refused |
| | The follower is frozen | **The chain forked** |
| [B1303](B1303-a-displaced-validator-kept-running.md) | Frozen through several handovers, or none | It exited. With none it saw no vote, and said that its seat was taken |
| [B811](B811-a-young-chain-begins-anew.md) | A lone founder, `never_restored`, `vouch`, or three words of four | No chain began anew |
| [B705](B705-an-end-that-was-learnt-elsewhere.md) | 76 equal orders with no id, with 53 kills and 89 undecided ends | Each was paid once |
| | The same, with 71f73975 running half of the commands | **One was paid twice** |
| [B1183](B1183-a-lost-body-cannot-be-given-up.md) | Four validators, also with stores of 71f73975 | The chain went on, but **the payer of the lost block could no longer pay** |
| [B1155](B1155-a-fork-with-no-way-to-it.md) | Two peers with no store, or six epochs behind | All halted. With 71f73975 the first two did not |
| [B1320](B1320-a-generated-client-returned-nothing.md) | 15 calls through a follower: pending, expired, replaced, a batch | Each answer was parsed whole |

B1180 was only read.

## An earlier build paid twice

[Entry 415](415-a-send-that-does-not-guess.md) took out the link from a try to its payment's first. A repeat now signs a second transfer with the same nonce. If the first one wins, 71f73975 sees an unlinked try that another payment has outrun, and signs the next nonce.
That happens wherever two installations share a journal, or after going back to the earlier build.

A line in the changelog would not stop it, and barring earlier builds from the journal would stop all their payments. So the link is written again, and only they read it.

## A wallet that could not pay

Since [B1322](B1322-one-url-for-several-nodes.md), `send` takes the higher of the nodes' nonce and its journal's. After blocks are given up, the journal's is higher for good. Every `send` then timed out behind a gap, and one such transfer was paid later, when the gap was filled.

`send` now refuses if a block that is a minute later than the journal's note still lacks the payment, and says to begin a new journal. Taking the nodes' nonce there was rejected: that journal still has void receipts, and wrong records of what used each nonce.
A clock that is wrong cannot make it pay twice. It only changes which of the two ways the command fails or waits.

## A frozen follower

An upstream that does not answer in 10 s is "not compared", and the command says so only after it has taken the word. To refuse would bar the word whenever a dead validator is an upstream, which is the usual case. So this stays under [B1](B01-a-third-of-old-disks.md), and the runbook now says it.
A refusal that names the silent upstream, and an option to pass over that one, would close it.
