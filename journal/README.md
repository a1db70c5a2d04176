# The journal

Why Tessel is as it is. Each entry has a problem, the options with their numbers, the choice, and the wrong guesses. Entries describe the code of their date, and [docs/](../docs) says how it is now.

## Start here

**Safety**

- [What Tessel takes from Casper](01-what-we-take-from-the-papers.md): its offences and its proof, with a separate vote to finalize each block.
- [Finding a fork](02-finding-forks.md): compare each new certificate with its two neighbours.
- [The signing record](07-signing-record.md): it survives torn writes, and is given up when in doubt.
- [The keep vote](84-the-keep-vote.md): one more vote in each round, so that lost disks cause no conflicting votes.
- [Waiting for witnesses](330-waiting-for-witnesses.md): after a wide reboot, confirmed payments outrank availability.
- [A remote signer](465-a-signer-that-trusts-no-node.md): it trusts neither of its nodes, so a standby is safe.

**Speed**

- [Rounds, and not windows](52-rounds-or-windows.md): a round ends with a certificate, since rounds on the clock lost on real hosts.
- [Timers](55-timers.md): one deadline, which a Byzantine third cannot steer far.
- [Where the time goes](400-where-the-time-goes.md): 1,200 validators were waiting for one leader.
- [Lanes](401-lanes.md): transfers leave the rounds, and a leader only cites batches.
- [Defending the lanes](404-defending-the-lanes.md): what lying packers can do, and why a leader can still send a whole body.
- [Slow leaders decline](406-slow-leaders-decline.md): among 1,200, the slowest machines set the p99.
- [An overload that feeds itself](408-an-overload-that-feeds-itself.md): the brakes were blamed, and it was copies.
- [Terms](565-terms-as-built.md): one leader for as long as it is prompt. They were built and measured, and are not the default.
- [Our own check of signatures](141-signatures-in-eight-lanes.md): 2.5 µs each, where the library takes 18.

**Data**

- [A log, and no database](89-an-append-only-log.md): one append and one sync for each write.
- [Keepers](95-keepers.md): 21 validators keep each era, and no vote waits for history.
- [Orders, settings and pay](420-orders-settings-and-pay.md): the chain itself pays each order once.

**Change**

- [Handovers](111-verifying-handovers.md): a receipt still verifies after its validators have left.
- [Changing a running chain](145-changes-without-a-registry.md): one block carries five sixths' approvals.
- [One path for transfers](508-one-path.md): the old path is gone, and a chain still upgrades node by node.
- [Spent forks](345-spent-forks.md): for how long former validators can halt the chain.

**Knowing that it is right**

- [One core for the node and the simulator](03-one-core-for-node-and-simulator.md): a state machine with no IO.
- [The code and the spec as one function](62-one-function.md): so that a missing vote fails too.
- [What the audits found](46-audits.md): and why the tests had missed it.

[Entry 409](409-the-final-runs-among-1200.md#what-stands-in-the-way) says what stands between Tessel and its target.
The rest is listed [by subject](subjects.md), and below: [runs](#runs), [all decisions](#decisions), [bugs](#bugs) and [changed tests](#changed-tests).
"Findings" are the sixteen flaws that the first audits found in 3d11e99. Entries [32](32-executing-again.md) to 41 answer them.

## Changed tests

These record each test whose expectations were changed, and who checked the change. [changed-tests.md](changed-tests.md) has the earliest.

<details><summary>By subject</summary>

- [A beat's time, in the check of statements](changed-tests/a-beats-time.md)
- [A test that needed its first payment within 1.8 s](changed-tests/a-first-receipt-after-a-handover.md)
- [Tests changed for statements and payrolls](changed-tests/accounts.md)
- [Tests of archives that changed when eras got keepers](changed-tests/archives.md)
- [Checks that changed with the attacks on terms](changed-tests/attacks-on-terms.md)
- [Changed tests of the black-box check](changed-tests/black-box.md)
- [Tests that changed as the bridge learned of handovers](changed-tests/bridge-handovers.md)
- [Changed tests of the bridge and the SDK](changed-tests/bridge.md)
- [Tests of catching up that were changed](changed-tests/catching-up.md)
- [The checker and the adversaries since 1aeeb25c](changed-tests/checker-and-adversaries.md)
- [Tests of the command line that were changed](changed-tests/cli.md)
- [Tests that changed when clients began to compare their nodes' pasts](changed-tests/clients-and-a-second-past.md)
- [Tests that changed with deputies and hubs](changed-tests/deputies-and-hubs.md)
- [Tests that changed when a cursor began to carry a doubt](changed-tests/doubts-in-cursors.md)
- [Changed tests of forwarding and of passing states](changed-tests/fair-forwarding.md)
- [Tests that changed with the Rust client's search for forks](changed-tests/forks.md)
- [Tests changed with version 4 of the formats](changed-tests/formats.md)
- [Tests that changed with the forwarding](changed-tests/forwarding.md)
- [A second reading of the changes from 71f73975 to b34e771b](changed-tests/fourth-reading.md)
- [Tests that changed with the keepers](changed-tests/history.md)
- [Tests that changed with the rule for ids and files](changed-tests/ordinary-input.md)
- [Tests that changed with the rule for ids that count up](changed-tests/ids-that-count-up.md)
- [Checks of kept blocks and evidence, with changes of seat](changed-tests/keepers-and-evidence.md)
- [Tests that changed with lanes](changed-tests/lanes.md)
- [Tests that changed with the fixes for old blocks](changed-tests/last-copies.md)
- [Tests that changed with lean timers and seats](changed-tests/lean-timers-and-seats.md)
- [Tests that changed when every starter began to listen](changed-tests/listening-on-every-chain.md)
- [Tests of lost blocks](changed-tests/lost-blocks.md)
- [A test that changed with the trying of a name's other addresses](changed-tests/names.md)
- [Tests that changed with the checks of an operator's word](changed-tests/operators-words.md)
- [Tests that changed when bodies came in parts](changed-tests/parts.md)
- [Tests that changed with the journal of payments](changed-tests/paying-once.md)
- [Two planted bugs that showed only by chance](changed-tests/planted-by-chance.md)
- [Tests that failed by chance, or took too long](changed-tests/by-chance.md)
- [Tests that changed with the API's readers](changed-tests/readers.md)
- [Tests that changed with the fixes of B148, B706 and B1090](changed-tests/receipts-after-a-start.md)
- [Tests that changed when nodes began to refuse early](changed-tests/refusing-early.md)
- [Changed tests of the SDK's feed and the relayer's file](changed-tests/sdk-forks-and-refunds.md)
- [Tests that changed with the SDK](changed-tests/sdk.md)
- [Tests that changed when validators could change](changed-tests/seats.md)
- [A second reading of the clients' changed tests](changed-tests/second-reading-of-the-clients.md)
- [A second reading of the node's changed tests](changed-tests/second-reading-of-the-node.md)
- [Tests that changed when `send` stopped guessing](changed-tests/sends-without-an-id.md)
- [Tests that changed when leaders began to choose their relays](changed-tests/shards.md)
- [Tests that changed with entries 445 to 448](changed-tests/signatures-and-trains.md)
- [Tests that changed with rule E13](changed-tests/spent-forks.md)
- [Tests that changed when starters began to listen](changed-tests/starting.md)
- [Changed tests of the store](changed-tests/store.md)
- [Tests that changed when the strict forms were put back](changed-tests/strict-forms.md)
- [Stories and checks of the black box that lanes had outdated](changed-tests/the-black-box-after-lanes.md)
- [Tests that changed with the journal of payments](changed-tests/the-journal-of-payments.md)
- [Tests of the search for bodies](changed-tests/the-search-for-bodies.md)
- [A second reading of the changes from 3d151faf to bb79dd1a](changed-tests/third-reading.md)
- [Tests that changed with the operator's tools](changed-tests/tools.md)
- [Tests and bounds that changed with twenty beats](changed-tests/twenty-beats.md)
- [Two checks of the black box that blamed nodes that were right](changed-tests/two-stale-checks.md)
- [Tests that changed with upgrades](changed-tests/upgrades.md)
- [A test of terms that showed nothing](changed-tests/terms.md)
- [Tests that changed with the timers of entry 385](changed-tests/wasted-hops.md)
- [Two tests of starved hosts that rested on one seed](changed-tests/starved-by-luck.md)
- [Tests that failed after slow validators, wider shards and terms](changed-tests/after-slow-validators.md)
- [Tests that changed when lanes came to judge wallets](changed-tests/judging-wallets.md)
- [Tests changed with B1058 and B1066](changed-tests/what-the-search-missed.md)
- [Tests that changed when lanes became the only path](changed-tests/one-path.md)
- [Three tests that second readers found narrower](changed-tests/widened-again.md)
- [The calls to a second node](changed-tests/second-nodes.md)
- [Tests that changed with the wait for witnesses](changed-tests/witnesses.md)
- [Tests that changed with the signer's proof and takeovers](changed-tests/the-remote-signer.md)
- [Narrow datagrams](changed-tests/narrow-datagrams.md)
- [Tests that changed when the numbers of orders came in bundles](changed-tests/bundles.md)
- [Tests that changed when doubts began to stop a file](changed-tests/doubts-in-files.md)
- [A test that changed when `pay` began to check the funds for orders](changed-tests/funds-before-orders.md)
- [Tests that changed with the outbox](changed-tests/the-outbox.md)
- [A checker that judges backlogs and new blocks](changed-tests/checks-that-can-fail.md)

</details>

## Runs

The current figures are in [the manual](../docs/performance.md). These pages keep every run, including the failed ones: [1,200 validators on many hosts](runs/README.md), [one machine](runs/one-machine.md),
[fault drills](runs/drills.md), [simulations and smaller benchmarks](runs/simulations.md), [crowds and large states](runs/crowding.md), [failing disks](runs/disk.md), [the siege](runs/siege.md), [the first audits' attacks](runs/audits.md)
and [the last verdict on each promise](runs/promises.md).

<details><summary>The reports and charts of the runs among 1,200</summary>

[00-started-late.json](runs/reports/00-started-late.json), [01-baseline.json](runs/reports/01-baseline.json), [02-spread-ahead.json](runs/reports/02-spread-ahead.json),
[03-probe.json](runs/reports/03-probe.json), [04-peak.json](runs/reports/04-peak.json), [04-peak.svg](runs/reports/04-peak.svg),
[05-double.json](runs/reports/05-double.json), [06-power-loss.json](runs/reports/06-power-loss.json), [06-power-loss.svg](runs/reports/06-power-loss.svg),
[07-power-loss-paced.json](runs/reports/07-power-loss-paced.json), [08-power-loss-patient.json](runs/reports/08-power-loss-patient.json), [08-power-loss-patient.svg](runs/reports/08-power-loss-patient.svg),
[09-byzantine.json](runs/reports/09-byzantine.json), [10-byzantine-paced.json](runs/reports/10-byzantine-paced.json), [11-cut-off.json](runs/reports/11-cut-off.json),
[11-cut-off.svg](runs/reports/11-cut-off.svg), [12-fork.json](runs/reports/12-fork.json), [13-cut-off-patient.json](runs/reports/13-cut-off-patient.json),
[14-cut-off-one-machine.json](runs/reports/14-cut-off-one-machine.json), [15-cut-off-one-machine.json](runs/reports/15-cut-off-one-machine.json), [16-rounds-crash.json](runs/reports/16-rounds-crash.json),
[17-rounds-sabotage.json](runs/reports/17-rounds-sabotage.json), [18-rounds-crash.json](runs/reports/18-rounds-crash.json), [19-rounds-one-block.json](runs/reports/19-rounds-one-block.json),
[20-rounds-healthy.json](runs/reports/20-rounds-healthy.json), [20-rounds-healthy.svg](runs/reports/20-rounds-healthy.svg), [21-rounds-crash.json](runs/reports/21-rounds-crash.json),
[23-side-by-side-new.json](runs/reports/23-side-by-side-new.json), [23-side-by-side-old.json](runs/reports/23-side-by-side-old.json), [24-busy-wallet.json](runs/reports/24-busy-wallet.json),
[25-kills.json](runs/reports/25-kills.json), [26-cut-off.json](runs/reports/26-cut-off.json), [27-fork.json](runs/reports/27-fork.json),
[28-busy-wallet.json](runs/reports/28-busy-wallet.json), [29-crash.json](runs/reports/29-crash.json), [30-power-loss.json](runs/reports/30-power-loss.json),
[31-cut-off-12-hosts.json](runs/reports/31-cut-off-12-hosts.json), [32-cut-off-30-hosts.json](runs/reports/32-cut-off-30-hosts.json), [33-sabotage.json](runs/reports/33-sabotage.json),
[34-crash.json](runs/reports/34-crash.json), [34-crash.svg](runs/reports/34-crash.svg), [35-busy-wallet.json](runs/reports/35-busy-wallet.json),
[36-healthy.json](runs/reports/36-healthy.json), [36-healthy.svg](runs/reports/36-healthy.svg), [37-first-at-twenty-beats.json](runs/reports/37-first-at-twenty-beats.json),
[38-region.json](runs/reports/38-region.json), [39-ten-thousand.json](runs/reports/39-ten-thousand.json), [39-ten-thousand.svg](runs/reports/39-ten-thousand.svg),
[40-region-on-slow-hosts.json](runs/reports/40-region-on-slow-hosts.json), [41-same-hosts-before.json](runs/reports/41-same-hosts-before.json), [42-sabotage.json](runs/reports/42-sabotage.json), [43-seats.json](runs/reports/43-seats.json), [44-same-hosts-after.json](runs/reports/44-same-hosts-after.json),
[45-sabotage-901.json](runs/reports/45-sabotage-901.json), [46-ten-thousand.json](runs/reports/46-ten-thousand.json), [47-region.json](runs/reports/47-region.json), [48-baseline.json](runs/reports/48-baseline.json), [49-both-loads.json](runs/reports/49-both-loads.json), [50-sabotage-905.json](runs/reports/50-sabotage-905.json), [51-both-loads.json](runs/reports/51-both-loads.json), [52-sabotage-907.json](runs/reports/52-sabotage-907.json),
[53-300-sabotage-before.json](runs/reports/53-300-sabotage-before.json), [54-300-region-before.json](runs/reports/54-300-region-before.json), [55-300-sabotage-slow-hosts.json](runs/reports/55-300-sabotage-slow-hosts.json), [56-300-region-slow-hosts.json](runs/reports/56-300-region-slow-hosts.json), [57-300-loads.json](runs/reports/57-300-loads.json), [58-300-loads-before.json](runs/reports/58-300-loads-before.json), [59-300-sabotage.json](runs/reports/59-300-sabotage.json), [60-300-sabotage-before.json](runs/reports/60-300-sabotage-before.json), [61-region.json](runs/reports/61-region.json), [62-sabotage-905.json](runs/reports/62-sabotage-905.json), [63-twenty-thousand.json](runs/reports/63-twenty-thousand.json), [64-300-starved.json](runs/reports/64-300-starved.json), [65-300-starved-before.json](runs/reports/65-300-starved-before.json), [66-300-starved-sabotage.json](runs/reports/66-300-starved-sabotage.json), [67-300-starved-sabotage-before.json](runs/reports/67-300-starved-sabotage-before.json).
[68-lanes-first.md](runs/reports/68-lanes-first.md), [69-lanes-second.md](runs/reports/69-lanes-second.md), [70-lanes-among-100.md](runs/reports/70-lanes-among-100.md),
[71-lean-lanes-first.md](runs/reports/71-lean-lanes-first.md), [72-lean-lanes-second.md](runs/reports/72-lean-lanes-second.md), [73-slow-validators-decline.md](runs/reports/73-slow-validators-decline.md), [74-lanes-lose-a-region.md](runs/reports/74-lanes-lose-a-region.md),
[75-slow-leaders-decline.md](runs/reports/75-slow-leaders-decline.md), [76-slow-leaders-lead.md](runs/reports/76-slow-leaders-lead.md), [77-sabotage-at-ten-thousand.md](runs/reports/77-sabotage-at-ten-thousand.md),
[83-three-minutes-at-the-peak.md](runs/reports/83-three-minutes-at-the-peak.md), [84-a-burst.md](runs/reports/84-a-burst.md), [85-a-region-at-the-peak.md](runs/reports/85-a-region-at-the-peak.md), [86-sabotage-with-mended-terms.md](runs/reports/86-sabotage-with-mended-terms.md), [87-sabotage-without-terms.md](runs/reports/87-sabotage-without-terms.md),
[88-kills.json](runs/reports/88-kills.json), [89-power-loss.json](runs/reports/89-power-loss.json), [90-cut-off.json](runs/reports/90-cut-off.json), [91-fork.json](runs/reports/91-fork.json),
[78-overload-and-a-region.md](runs/reports/78-overload-and-a-region.md), [79-overload-by-wallets.md](runs/reports/79-overload-by-wallets.md), [80-overload-with-no-second-node.md](runs/reports/80-overload-with-no-second-node.md), [81-sabotage-with-terms.md](runs/reports/81-sabotage-with-terms.md), [82-terms-lose-a-region.md](runs/reports/82-terms-lose-a-region.md),
[soak.json](runs/reports/soak.json), [soak.svg](runs/reports/soak.svg)

</details>

## Decisions

A new entry takes the next number and a row here. If it overturns an older one, say so in that one's row.

| | Question | Answer | Does it still hold? |
|---|---|---|---|
| [01](01-what-we-take-from-the-papers.md) | What do Casper FFG, single-slot and three-slot finality give us? | Casper's offences and proof, with a second round of votes in the slot and no fork-choice rule | Yes |
| [02](02-finding-forks.md) | How is a fork found after 300 slots apart? | Compare each certificate with its neighbours, and let catching up bring the other branch's | Yes. Followers were not told of a fork until [35](35-getting-unstuck.md) |
| [03](03-one-core-for-node-and-simulator.md) | How does the simulator run the production code? | One state machine with no IO, and slow work as jobs | Yes. The simulator still had its own outbox until [38](38-answers-and-their-cost.md) |
| [04](04-body-format.md) | How do 12,000 transfers fit in a block? | Account numbers and short integers, at 75 bytes each | Yes |
| [05](05-pool.md) | What does a pool keep when nonces come in any order? | Everything, and it prefers what can run only when room is short | Its invariants later found a lost renewal. [Entry 57](57-by-fee-and-age.md) replaces its turns and its time limit |
| [06](06-state-tree.md) | How are many versions of the state held at once? | A persistent tree, keyed by account number | Yes. Accounts were free to open until [34](34-fees.md), and [71](71-room-to-grow.md) replaced the directory |
| [07](07-signing-record.md) | How does the signing record survive a torn write? | Two pairs of stamped cells, and no record when in doubt | The format does. That the survey covers an old copy does not: see [40](40-forgetting-and-clocks.md) |
| [08](08-allocator.md) | Which allocator keeps memory flat? | jemalloc, from one rough comparison | Yes |
| [09](09-long-messages.md) | How do megabytes travel without a second transport? | As erasure-coded fragments, completed on request | No. [53](53-pulling-pieces.md) replaced long messages |
| [10](10-sealed-datagrams.md) | How are datagrams sealed with no handshake? | Static keys, a nonce from chance and the clock, and one replay window for each peer | Yes. [36](36-one-spelling.md) tightened which keys are accepted |
| [11](11-shard-layout.md) | Into how many shards is a part cut, and who relays them? | Four standard deviations to spare, and a shuffle that is read one place at a time | Yes, unless links are shared: see [29](29-pacing.md) |
| [12](12-api.md) | How do 12,000 clients wait, and can they delay votes? | On a stream of receipts, with limits that charge each client for its work | Yes, with the corrections in its last section |
| [13](13-storage-engine.md) | Which engine stores the blocks and the index of transfers? | fjall, with a twelfth of the writes of a B-tree | No: [89](89-an-append-only-log.md) replaces it |
| [14](14-independent-check.md) | Do the promises hold for someone who knows only the documents? | Yes, after the faults that it lists were mended | As far as it tests. Its only attack by validators is a doubled key, and it passed with all sixteen findings present. It has five more stories since |
| [15](15-judging-from-outside.md) | How is a drill on hundreds of hosts run and judged? | With no controller, and by replaying the receipts | No controller, yes. Receipts were not enough: see [32](32-executing-again.md) |
| [16](16-overload.md) | What happens when processors are short? | A collapse, until proposers kept blocks to what they can check in time | Yes. [31](31-checking-by-turn.md) found another cause of backlog |
| [17](17-floods.md) | Can one validator's flood cost a slot? | Not with cores to spare, once history and decoding are rationed | No. A few validators could keep a block from leaving its leader: see [38](38-answers-and-their-cost.md) |
| [18](18-fuzzing.md) | Do the decoders survive hostile input? | None crashed in ten million inputs each | For crashes. What decoded was not bounded until [36](36-one-spelling.md) |
| [19](19-fork-and-crash-drills.md) | Do forks convict, and kills leave no conflict, on real processes? | In every run, though finality was sometimes late | For those runs. [40](40-forgetting-and-clocks.md) has two ways to a conflict that they missed |
| [20](20-checking-the-spec.md) | How do the model checks finish, and mean something? | Small separate models, each with broken variants that must fail | For forks. Restarts and progress now use the validator's own function: see [63](63-models-without-a-clock.md) |
| [21](21-replay.md) | How are the code and the spec kept together? | Each node's trace is replayed alone, against named rules | Yes. It takes execution on trust, and so missed the flaw of [33](33-validity.md) |
| [22](22-simulator.md) | How are thousands of runs made quickly, and what did they find? | Stand-in signatures and shared work; bugs that no written scenario found | In part. Its way of sharing work hid the flaw of [33](33-validity.md), and its scenarios were too short for [35](35-getting-unstuck.md) |
| [23](23-paired-slots.md) | Which rules recover best from Byzantine proposers? | Paired slots, and not signed wishes to close a slot | No. [52](52-rounds-or-windows.md) replaced those rules |
| [24](24-baseline.md) | What is speed compared with? | d44d2b1, on the benchmark of 16 validators | Yes |
| [25](25-spreading-ahead.md) | Why does a block take a second to become valid? | Its whole body travelled in its slot, so now most goes before | No. [52](52-rounds-or-windows.md) replaced those rules |
| [26](26-the-last-part.md) | What is left between the header and the vote? | Mostly signatures, so the last part was made smaller | No. [52](52-rounds-or-windows.md) replaced those rules |
| [27](27-at-full-scale.md) | What failed only with 1,200 validators? | Repeated transfers, full links, slow catching up, and a backlog under attack | As a record. The last three went on to [29](29-pacing.md), [30](30-catching-up.md) and [31](31-checking-by-turn.md) |
| [28](28-late-without-an-adversary.md) | Why were four runs late with nobody Byzantine? | A leader that only one voter heard, and a start slot read too late | No. [52](52-rounds-or-windows.md) replaced those rules |
| [29](29-pacing.md) | How do relays share a link without losing shards? | They spread large parts over time, and are asked again for what is missing | In the simulator and on one machine. Not run on many hosts |
| [30](30-catching-up.md) | Why did a node 300 slots behind take over a minute? | Round trips in a row, so it now fetches pieces from many peers at once | The diagnosis does. [53](53-pulling-pieces.md) replaced the fetching |
| [31](31-checking-by-turn.md) | Why did the backlog grow under attack? | Proposers checked transfers by arrival, and not by their nonce gap | In the simulator. Not run on many hosts |
| [32](32-executing-again.md) | Why did the checker not see an invalid final block? | It never read one. Now it executes each, and checks inclusion | Yes |
| [33](33-validity.md) | How did a header with no body become valid? | A job's result was matched by slot and proposer. Now a type names all its inputs | Yes |
| [34](34-fees.md) | What stops a proposer from opening accounts for nothing? | Fees in the genesis. Keys of low order get no account | Yes |
| [35](35-getting-unstuck.md) | Can honest nodes always catch up? | Not from five states, now mended. Random scenarios shrink the limits to find more | Yes |
| [36](36-one-spelling.md) | Can two verifiers disagree about a proof? | They did. Now each proof has one spelling, and what decodes has a bound | Yes |
| [37](37-paying-once.md) | Can one transfer be counted for two orders? | It could, in the withdrawal example and in `tessel send` | Yes, for a key that is on one machine. The example now uses [66](66-a-withdrawal-queue.md) |
| [38](38-answers-and-their-cost.md) | What can a peer make a node do or send? | Only up to a written bound, which the simulator meters | Yes |
| [39](39-scripting-the-audits.md) | Do the audits' attacks get round the fixes? | Only that of finding 3 did | That one was then mended in [40](40-forgetting-and-clocks.md), and again in [47](47-old-news.md) |
| [40](40-forgetting-and-clocks.md) | How did honest validators come to sign conflicting votes? | By a creeping clock and by an old record. Now they keep pace with a quorum, and drop a record shown to be behind | In part: [43](43-clocks-that-go-back.md) mends five faults in it. [One case](../docs/protocol/starting.md#starting) is left |
| [41](41-unscripted-adversary.md) | Does an adversary with no script find the sixteen again? | At first four. Now thirteen, six of them by checks written for the purpose. It also found three new faults | Yes. A stall behind a bridged partition is mended only in part ([28](28-late-without-an-adversary.md#the-bridge-again)) |
| [42](42-fetching-among-colluders.md) | Can colluders keep a node from fetching? | They could, in three ways. Now history has a virtual clock, and every retry also goes to a random peer | No. [53](53-pulling-pieces.md) replaced the virtual clock and the timing of answers |
| [43](43-clocks-that-go-back.md) | What does a clock that goes back leave behind? | A start slot that was too early, and two halts. The start slot now rests on the peers, and what was done for slots yet to come lapses | No. [52](52-rounds-or-windows.md) replaced those rules |
| [44](44-parts-alone.md) | Do the replica's parts keep their invariants alone, and what is there only for the simulator? | One leaned on its callers, and was mended. The simulator's code is in the lab, or behind a feature | Yes |
| [45](45-a-replica-of-parts.md) | How is the replica cut, and how do we know that the cut changed nothing? | Into parts that leave notices for one router. 400 random runs had the same fingerprints after each move | Yes |
| [46](46-audits.md) | What has each round of audits found, and why had the tests missed it? | Scripted adversaries, a trusting checker, a kind simulator, short runs and simple faults | Yes. The fifth round's three findings in the clients are mended in [50](50-a-fork-that-only-a-client-sees.md) |
| [47](47-old-news.md) | Can colluders keep the lead by showing their blocks later still? | They could. Now a certificate counts against a steward only once it has been known for a slot | No. [52](52-rounds-or-windows.md) replaced those rules |
| [48](48-no-block-lost.md) | How could every honest node lose final blocks, with the checker content? | A snapshot deleted them, and the checker only made a note. Now only pruning drops a final body, and eight such excuses are violations | Yes |
| [49](49-exchanges-in-the-simulator.md) | How does the simulator show a branch only to followers and feeds? | A quorum of keys rewrites the public chain's final headers, so no liveness rule is involved | Yes |
| [50](50-a-fork-that-only-a-client-sees.md) | How does a fork that only an exchange sees convict anyone? | Its cursor keeps two certificates, it bisects a node's chain for the link that conflicts, and any node takes evidence from anyone | Yes |
| [51](51-a-second-node.md) | When does a client call another node, and which? | After a wait that only the genesis sets, and the one that has let it down least often in a row | Yes |
| [52](52-rounds-or-windows.md) | How does a receipt come within two seconds? | By rounds that follow certificates, with a block in each second. Windows on the clock grid lost on real hosts | Yes. Byzantine leaders on slow links do more harm than before |
| [53](53-pulling-pieces.md) | How does a node fetch what colluders want to keep from it, and should QUIC do it? | In pieces of one datagram, from hundreds of peers, with no timing of answers. quinn was slower under loss and on slow links | Yes. Far behind on slow links can still be late |
| [54](54-three-small-mends.md) | What else could 399 do to one node? | Freeze it with junk votes, hold its shards back, mute it by names, and aim it at a bystander | Yes. Forged certificates can hold a shard for 0.7 s, once |
| [55](55-timers.md) | How are timers made that a third cannot turn? | One deadline, from a hop that is measured by a common sample or raised by strikes, and capped | Yes. A third that is honest and slow, beside a Byzantine third, is the weak spot. [79](79-room-under-attack.md) narrows it |
| [56](56-room-and-starting.md) | How large may a block be, and when may a starter sign, with no timetable? | By the beats since its parent; and nine rounds after a quorum's answers, or in a stall | Yes, as amended by [78](78-the-round-that-a-resumer-finds.md) and [79](79-room-under-attack.md) |
| [57](57-by-fee-and-age.md) | Who goes first when blocks or pools are full? | The higher fee, if it will be paid, and then the longer wait | Yes, and [81](81-fees-that-are-never-paid.md) changes which fees are believed |
| [58](58-a-busy-wallet-among-1200.md) | Why did a busy wallet fall behind among 1,200? | The proposer's inbox takes only ten of a peer's datagrams at once | Yes. With a least share for each peer, it waits 3 to 6 s among 1,200 at twice the peak |
| [59](59-auditing-the-rounds.md) | What did the audits of the rounds find? | A halt by three colluders, a way to spoil honest rounds, and three faults around the signing record | Mended, one of them in part |
| [60](60-whoever-holds-most.md) | How does the API serve each client whatever the others do? | Whoever holds most of a full quota gives way, and work takes turns by client | Yes. Many addresses still get many shares |
| [61](61-keys-at-rest.md) | How are keys kept off a networked machine, or off its disk? | Three commands and one mnemonic for wallets; one EIP-2335 keystore for a validator | Yes |
| [62](62-one-function.md) | How is the code held to the spec, so that a missing vote fails too? | Both are one function from an input to outputs, compared on random inputs and on real traces | Yes |
| [63](63-models-without-a-clock.md) | How can TLC check that same function? | Its timers have names, and the model says which have run out | Yes. [77](77-a-model-with-a-clock.md) adds a model with a clock, and longer pasts |
| [64](64-attacking-the-rounds.md) | How does the lab attack timers that are local? | Four roles that read ten choices, which a seed or a scenario makes. `sabotage` is the worst mix found | The mix was chosen before the timers' last change |
| [65](65-a-bridge.md) | How does a contract check a receipt of 1,200 validators, and stop at a fork? | Keys as code, absentees subtracted, tokens minted, and a delay for watchers. 971,000 gas for the worst block | Yes. A deposit has 0.6% of its gas to spare |
| [66](66-a-withdrawal-queue.md) | How is each withdrawal paid once, whatever crashes or lies? | An order keeps one nonce, and each signature is saved in a numbered entry before it is sent | Yes. The journal only grows |
| [67](67-clients-at-the-edges.md) | What did clients meet behind nginx, at their start, and from hostile nodes? | Batches through a proxy, a stated kind, a note of checked chains, and less work before a refusal | Yes |
| [68](68-who-is-alive.md) | How does an operator learn who is alive, with no all-to-all? | Listen, and ping the quiet in turn. Alerts are tested in a real Prometheus | Yes. Not run among 1,200 real nodes |
| [69](69-versions-and-moves.md) | How does the wire change, and a validator move, with 1,200 operators? | A release writes one version and reads several. A signed address is taken when a token comes back from it and the old one is silent | Yes. Drilled on seven processes only |
| [70](70-doubled-keys-and-thin-links.md) | When should a node stop for its own signature, and what does fetching do to a thin link? | For a vote above its marks, once it has rejoined. It overflows the link and still catches up, so the pace is a setting | The first does. [98](98-congestion-control.md) made the pace follow the link |
| [71](71-room-to-grow.md) | How do restarts, blocks and writes stay small with millions of accounts? | Snapshots are patches to chunks, a start adds the blocks up, and addresses are in a trie | Yes. A start still hashes every account |
| [72](72-thin-blocks-in-a-backlog.md) | Why are some blocks nearly empty while transfers wait? | The leader proposes before it has the next nonces, or has checked them | Yes. Not mended |
| [73](73-an-hour-without-finality.md) | What bounds memory while nothing is final? | Older blocks are executed again from the disk, and only applied ones are indexed | Yes. Reports then lag by a thirtieth of the stall |
| [74](74-trusted-checkpoints.md) | How does a node join an old chain, or return from far behind? | From a header and its two certificates, filling in the rest backward; far headers are asked for at once | Yes. The siege's slowest row is still late |
| [75](75-a-core-thread-that-takes-time.md) | How can the simulator starve a node, and what keeps forged certificates from holding up shards? | It runs the real inbox and charges each step, and a few attackers can stand for 399. A message's kind decides its lane | Mostly. Votes still wait behind forgeries, and two seeds hold a shard too long |
| [76](76-a-thousand-mutants.md) | How much of the code do the spec and the tests really hold? | All of cargo-mutants' changes in one build, each held to the spec and then to the tests. Events now come from the work itself | Yes. The spec says little of the replica's bookkeeping |
| [77](77-a-model-with-a-clock.md) | How can TLC check five slots, and drive the real code? | One run for each plan of faults and delays, on the whole function. It found a late restart | Yes. Nobody in it is Byzantine |
| [78](78-the-round-that-a-resumer-finds.md) | What may a validator sign in the round that it resumes in? | A vote for its block, and nothing else. Sitting it out broke promise 5 | Yes. The case that is left is narrower, and still real |
| [79](79-room-under-attack.md) | Why did attackers cost more at the peak, and so much beside slow validators? | They dated blocks late, and met small hasty blocks. A code of rate one third did better among 40, and was not taken | Yes |
| [80](80-each-clause-switched-off.md) | Which clauses of the rules are needed? | All but three, which are gone | Yes |
| [81](81-fees-that-are-never-paid.md) | What may a fee buy before it is paid? | As many nonces as twice what its wallet lately paid. Beyond that, its peer's equal share | Yes. Credit counts nonces, not fees |
| [82](82-twenty-bugs.md) | How many of a stranger's bugs does the spec catch? | 16 of 20, and the tests the rest. All four misses were in the replica | Three have a scenario now. Replay still cannot see a stale answer to a start |
| [83](83-overloaded-hosts.md) | Why did runs on many hosts go so much worse than simulations? | Slow hosts, duplicates on slow links, and live leaders taken for absent | The last is not mended |
| [84](84-the-keep-vote.md) | What closes promise 4's last case below a third? | One more vote in each round, and nine rounds of skips after a reboot | It costs 0.1 s on a healthy chain, and makes close reboots on slow links late |
| [85](85-the-entry-vote.md) | Must a validator that has rebooted sit out nine rounds? | No: one, if a quorum says after each skip that it has entered the round | It replaces the skip-out |
| [86](86-listening-after-a-reboot.md) | Can a third of old images be stopped while someone who knows better is up? | Yes: listen for a slot, or for 11 s if a third have rebooted | No: [330](330-waiting-for-witnesses.md) waits for witnesses instead |
| [89](89-an-append-only-log.md) | What stores blocks, if not a database? | A log whose full segments are linked into eras, and which mends itself or goes back | Yes |
| [90](90-packs-of-headers.md) | How small can the headers be that every node keeps? | Compressed pages by round, with few finalize certificates | Yes |
| [91](91-snapshots-in-layers.md) | How are snapshots kept as files, and would logging blocks' changes mend B37? | In layers that merge. No: it would spare 3% | Yes |
| [92](92-an-index-of-sorted-runs.md) | How is a transfer found among a year of eras, with no vote waiting for the index? | In sorted files that know which heights they cover, merged 32 at a time | Yes. An archive writes more than its share, and the effect on syncs was measured only on a busy disk |
| [93](93-migrating-without-parsing.md) | How does an old store migrate safely, if its engine destroys what it cannot read? | The engine gets a view, and the result is judged by what it should hold | Yes |
| [94](94-libraries-for-the-log-and-the-index.md) | Would commonware-storage or RocksDB do for the log or the index? | Both logs hold once they are set to, but neither fits. Their indexes write five times as much or more | Yes |
| [95](95-keepers.md) | Who keeps a final block? | 21 keepers for each era. Others prune once most of those have it, and no vote waits | It replaces the archive's waits and fetchers. Nothing audits a keeper |
| [96](96-a-loop-that-liars-cannot-block.md) | How is history fetched, when peers may lie about what they have? | A census of each era, one peer for each block, and a pause for each peer that fails | Its pace is too low for ten times the load |
| [98](98-congestion-control.md) | Can catching up follow its link, when colluders can fake loss and delay, and should QUIC do it? | A window for each peer, and a pace that takes loss only as a reason for a trial. Each of quinn's controllers failed one case | It replaces the fixed pace of entries 53 and 70 |
| [99](99-what-a-restart-keeps.md) | What should a restart keep of catching up, and must a validator execute all that it missed? | Pages and the search for gaps, in scratch files. No: peers hold each state for a second | Yes |
| [100](100-history-for-clients-and-operators.md) | How do clients get old blocks, and operators manage them? | Any node fetches them and stores none. A setting moves eras, and only a command gives them up | Yes |
| [101](101-a-bridge-that-fails-closed.md) | How does a blind watcher stop a mint, and never allow one? | A majority of watchers must sign for each block, once all their nodes have had it for the delay | It replaces the watcher of entry 65, and takes a new contract |
| [102](102-an-sdk-that-says-why.md) | When may an SDK call end without a proof? | When every node's refusal is one that lasts. It then claims nothing about the chain | A slow node's proof of a fork can still come late |
| [103](103-the-typescript-suites.md) | Can the SDK's and the bridge's tests be quicker? | The bridge's take half as long with cores to spare | The SDK's hardly gained, and neither uses less processor to speak of |
| [104](104-paying-once.md) | How does `tessel send` pay once? | A journal of files that never change, beside the key and in the home | Yes |
| [105](105-which-chain.md) | How does a command know which chain it is on? | It pins each URL's first, and a development chain is named `devnet` | Yes |
| [106](106-what-people-hand-a-command.md) | How are files, URLs and slips read? | By one decoder, and a secret is refused before any command runs | Yes |
| [107](107-a-quicker-ci.md) | Why did CI take half an hour on 32 cores? | It mostly waited. Steps now run side by side, in lanes, from one build | The large models moved to `cargo xtask slow` |
| [108](108-one-rig.md) | Can five harnesses around real nodes be one? | Yes, with a table of where each check went | Two kinds of client remain, each with its checks |
| [109](109-the-promises-run-by-run.md) | What did each whole run of the black-box check find? | Every run, the failed ones too | The manual has only the last |
| [243](243-the-clients-were-late.md) | Why did ten stories break in run 14? | In eight, the check's own clients stalled on full cores | One is not settled. [275](275-why-the-clients-were-late.md) has the cause |
| [110](110-version-4.md) | What must the signed formats hold, if they change only once? | An extension to the header and parameters in the genesis. Verifiers take every value, and validators one | Yes |
| [111](111-verifying-handovers.md) | How does a receipt verify after its validators have changed? | It carries its handovers, which only the reader of a file follows | Yes. Retired keys are still trusted |
| [112](112-what-nodes-still-need-for-epochs.md) | What do nodes still need to make a handover? | A list for each part, and three things to decide first | Built in [113](113-handing-over.md), for equal sets |
| [113](113-handing-over.md) | How does a running node go from one epoch to the next? | Its voting parts begin anew, and one part keeps other epochs from the rest | Yes, with `epoch_slots` |
| [114](114-what-epochs-still-need.md) | What do epochs still need? | Signals, changing sets, and clients that follow | Replaced by 145 and 148 |
| [115](115-testing-handovers.md) | Do the promises hold across handovers? | In the simulator, and in small models | Yes |
| [116](116-disks-as-an-operator-meets-them.md) | Do the new store and the keepers hold up in an operator's hands? | No false verdict. Four faults were found and mended, three of them with lost or read-only eras | Yes. It lists what is open |
| [117](117-the-defaults-tried-by-a-stranger.md) | Do the new defaults hold for someone who did not write them? | Paying once and the watchers did. Seven other faults are mended | Four gaps are left, and listed |
| [118](118-figures-from-an-idle-machine.md) | What do the new store and catching up measure on an idle machine? | Waits and processor time are as before, and writes take 7.4 ms at p99.9. A validator takes 15 to 20 MB more | Yes. Pruning and the largest merges were not measured |
| [119](119-deputies.md) | How are dead leaders kept from costing a round? | By each validator's own pings. With hubs, a third down waits 1.5 s for 2.4 | Deputies |
| [120](120-hubs.md) | Who should collect the votes? | The two recent leaders nearest to a quorum, and one drawn: 0.86 s for 0.98 | Hubs |
| [121](121-taking-the-body-out-of-the-round.md) | What would carry 10,000 a second within one? | On paper, spreading a draft while its parent is voted on | No. [Lanes](508-one-path.md) replaced that path |
| [125](125-twenty-beats.md) | What had assumed a block a second? | Windows and rations now follow the parameters. Catching up costs five times the headers | Twenty blocks do. A new chain's slot now holds 32 MB |
| [128](128-a-drill-that-explains-its-wait.md) | How can one run name its bottleneck, and with a cheap driver? | Stages from the cut, a wait's legs, and gauges in each process. The driver takes 22 µs for 77 | Yes |
| [129](129-a-rig-and-a-cost-model.md) | Can one machine predict a run among 1,200? | A rig times each role. With costs from a real run, the simulator is still a quarter short at the p99 | Yes |
| [130](130-what-limits-ten-thousand-a-second.md) | What limits 10,000 a second among 1,200? | A round takes 283 ms and 43 µs for each transfer, mostly in shards and execution | The figures are of 1d7c27c1 |
| [131](131-the-figures-among-1200.md) | What is the wait among 1,200 now? | A p99 of 0.99 s at 3,000 a second, and 1.58 s at 10,000. 20,000 is over capacity | As a record of the time before lanes |
| [133](133-forwarding-by-timetable.md) | Which leaders should get a transfer, and when? | The first in reach by its round trip, and the next as a spare. Half the cost, and the same wait | No. [Lanes](508-one-path.md) replaced that path |
| [134](134-lost-datagrams-of-transfers.md) | What mends a lost datagram, if none is acknowledged? | The leader asks for a skipped number | No. [Lanes](508-one-path.md) replaced that path |
| [135](135-the-pool-on-the-core-thread.md) | What does the pool cost the core thread? | Little, once blocks are filled ahead. A full pool still takes 100 ms a step | Yes |
| [136](136-payrolls-and-overload.md) | Who waits when blocks are full? | A payroll lets others pass. Overload among four misses its aims | Yes |
| [137](137-dealing-shards.md) | Who relays a body, and how fast? | The quorum nearest to the leader, with two thirds of the shards, and at once up to 700 kB | Yes |
| [138](138-the-cost-of-a-datagram.md) | What does a datagram cost? | Mostly wake-ups, which are now shared. The seal takes a third as long | Yes |
| [139](139-a-leaner-code.md) | Is another commitment worth it, or voters who relay? | No. The first saves 11%, and the second leaves the tail under attack as it is | Yes |
| [140](140-what-larger-slots-let-a-peer-cost.md) | What do larger slots let a leader or a peer cost? | A hostile third can have about 90 Mbit/s of junk relayed | By calculation |
| [141](141-signatures-in-eight-lanes.md) | How cheap can a wallet's signature be, in any build? | Our own batch check in eight lanes, with the library as fallback | 2.5 µs for 18 |
| [142](142-a-block-on-several-threads.md) | What stands between a whole body and the vote? | One thread did it all. Where cores are shared, only less work helps | 11 ms for 22 |
| [143](143-the-way-in-and-out.md) | What do a transfer and its receipt cost the API, and what may a client send? | One pass over the JSON, and limits that follow the slot | 2.2 µs for 6.2 |
| [145](145-changes-without-a-registry.md) | How does a running chain change its parameters? | One block carries five sixths' approvals, and closes the epoch | Yes |
| [146](146-what-copied-the-parameters.md) | What had copied the parameters? | The pool, pruning, snapshots, fees, and a timer. Checkpoints now cross epochs | Yes |
| [147](147-testing-changes.md) | Do the promises hold across a change? | In the simulator, and on chains of two earlier releases | Yes |
| [148](148-what-seats-still-need.md) | What do seats still need? | A registry, under rules 6, and no new format | Built otherwise, in [190](190-deposits-as-transfers.md) |
| [149](149-keeping-each-accounts-transfers.md) | How does a node find and prove an account's transfers? | A second index, an outline of each block, and all balances now and then | Yes, but [435](435-an-old-balance-from-one-range.md) replaced the old balances |
| [150](150-a-statement-that-adds-up.md) | What can a node hide from a statement? | Only incoming transfers of 0, an account as a whole, and the latest blocks | Yes |
| [151](151-paying-a-file-once.md) | How are 50,000 rows paid once each, and quickly? | By the journal of `send --id` in batches, and passes that each start from a proof | Yes |
| [153](153-the-sdks-speed.md) | How does the SDK keep up with five blocks a second? | blst in batches, threads for a genesis, and work in slices | About 25 times as fast on empty blocks |
| [154](154-the-queues-payroll.md) | How does the queue pay 50,000, and bound its journal? | Batches of 10,000, and a line for each closed order | 14 to 17 s, from 412 |
| [155](155-the-sdk-across-handovers.md) | How do the SDK and its queue follow a handover, and read statements? | A chain for each epoch, and times in place of beats | They go on through two votes on a devnet |
| [156](156-installing.md) | Is an installed program the checkout's? | Its settings are in the source, and CI installs it | Yes |
| [157](157-a-state-in-wide-nodes.md) | Must the state be flat to be quick? | No: wide immutable nodes. A start on 100 million accounts is still slow | 70 bytes an account for 106 |
| [158](158-hashing-in-sixteen-lanes.md) | Is our own SHA-256 worth having? | Only at the second try | 0.8 µs a transfer |
| [160](160-attacking-deputies-and-hubs.md) | What can colluders do with deputies and hubs? | They take no honest turn, and as hubs cost about what drawn collectors did | `sabotage` is still the worst, and at the peak worse than before |
| [161](161-recovery-with-twenty-beats.md) | Is recovery on slow links worse with twenty beats? | The recovery table and random scenarios, on fresh seeds | No worse and no better. The table flatters twenty beats |
| [162](162-payrolls-and-statements-amid-faults.md) | Do payrolls, statements and changes keep their promises amid faults? | Five stories on real nodes | Nothing was paid twice or lost. Five bugs were found and mended |
| [163](163-lean-deadlines.md) | How little time can a bad leader be given? | Six hops and one body's time, with withheld blocks fetched early | 8 to 11 s among 40 simulated, for 11 to 27. The target needs bodies off the timer |
| [165](165-among-1200-with-parts.md) | What do parts and lean deadlines do among 1,200? | Five runs on slow hosts | Shorter rounds, and no better p99. `sabotage` broke promise 5 |
| [166](166-the-final-rules-among-1200.md) | What do the final rules give among 1,200? | Eight runs | Half the wait of bc055182, and every target missed |
| [167](167-forty-thousand-scenarios.md) | Do fresh random scenarios pass? | 39,816 of them | 100 failed, most of them with changes of seat |
| [283](283-three-hundred-on-crowded-hosts.md) | What do crowded hosts show, among 300 and among 1,200? | Fifteen runs | Starved hosts collapse, with the old code too. Every target for the wait was missed |
| [284](284-runs-of-bad-leaders.md) | Why does a run of bad leaders cost more than its own rounds? | Its leaders were all the collectors of the round before. Let that round's leader collect, and urge the last skip votes | A fifth off the worst tails, simulated. Not 8 s |
| [250](250-the-blocks-that-no-store-held.md) | Why did random scenarios lose blocks and evidence? | Eleven seeds, traced | Two bugs in the node, and three in the checker |
| [180](180-returning-by-balances.md) | Where does a return's time go? | Into bodies, or into addresses that the validator has. It now fetches balances | The last of 300 votes after 18 s, for 43 |
| [181](181-presuming.md) | Must a needed validator check every header before it votes? | No, only before it reports, or after a reboot | Yes |
| [182](182-a-third-that-limps.md) | What does a third cost that is lossy, stalls, is upgraded or is remote? | Remote leaders cost most. Letting them decline gave colluders nearly every block, and was taken out | The target of 2 s is missed in half the cases |
| [170](170-a-body-in-parts.md) | Can a body travel before its header? | In parts that are only transport, which voters execute as they come | No. [Lanes](508-one-path.md) replaced that path |
| [175](175-busy-wallets-on-lossy-links.md) | Why does a busy wallet miss five blocks? | Lost datagrams, which an echo mends, and leaders that are short of processor time | No. [Lanes](508-one-path.md) replaced that path |
| [176](176-how-much-of-a-backlog-a-leader-is-sent.md) | How much of a backlog is a leader sent? | Each node's part of what was lately paid. Overload still misses its aims | No. [Lanes](508-one-path.md) replaced that path |
| [185](185-upkeep-in-lockstep.md) | What makes a few bad seconds in a run? | Probably upkeep, which each node now does at its own moment | Not measured |
| [186](186-a-hundred-million-accounts.md) | Can a node start with 100 million accounts, or join them? | Batches on all cores, and snapshots that are kept for longer | A start in 8.4 to 12 s, and a follower in 318 s |
| [187](187-waiting-for-memory.md) | What does a transfer cost a node? | Overlap the waits for memory | 22 µs at 40,000 a second. Two targets were missed |
| [190](190-deposits-as-transfers.md) | Where are deposits and the registry of seats? | In accounts with no key, and in a file by its hash | Yes |
| [191](191-taking-and-leaving-a-seat.md) | How does a node take a seat, or leave it? | It follows until then, and changes its peers in place | Yes |
| [192](192-retired-keys.md) | Which forks no longer halt a node? | Those that keys which have left could sign | Yes, but for B390 |
| [193](193-random-changes-of-seat.md) | Do the promises hold in random changes of seat? | In 977 of 984, and five of the rest are mended | But for B392 |
| [195](195-testing-seats.md) | Do the promises hold while validators change? | The lab and the black box found five faults | Mended |
| [196](196-replay-across-handovers.md) | Can whole traces be replayed across handovers? | Yes, whoever joins or leaves | Yes |
| [197](197-an-owners-commands.md) | How does an owner pay a deposit and give an order? | In one file, which is tried before it is signed | Yes |
| [200](200-a-bridge-across-handovers.md) | How does a contract follow 1,200 validators that change? | Pages of 16 keys, copied when one changes. The watchers need not sign handovers | 1.1 million gas for a handover, and 10.1 with twelve newcomers |
| [201](201-retired-keys-in-the-sdk.md) | Can retired keys stop a client's feed? | Not one that resumes from a cursor | Three ways closed |
| [202](202-a-journal-that-stops-growing.md) | Can a bounded journal pay each id once? | If the ids count up | 11.6 MB for 115.7 after a million orders |
| [203](203-the-pages.md) | What should the status page show? | The waits that the node has timed, and why the chain stands | Eleven faults mended |
| [205](205-a-short-manual.md) | How do 87,000 words become a manual? | Rewrite each page for one reader, say each thing once, and move runs and details here | Yes |
| [206](206-details-that-left-the-manual.md) | Which constants and rare cases did the manual give before? | Its longer sections, word for word | As of 1aeeb25c |
| [275](275-why-the-clients-were-late.md) | Why were the black box's clients late? | Nodes in sessions of their own did not give way to them | They are 1.3 s late on a full core, where they were 21 s |
| [276](276-stories-that-missed-their-faults.md) | Why did seven stories show less than they claimed? | The chain had changed under them | Each now makes its fault, and holds |
| [277](277-slow-restarts-vote-by-vote.md) | Why do restarts on slow links take 20 s? | A barred finalize vote, and then a wary leader or a late skip vote | They are B162 and B79 |
| [280](280-counting-every-word.md) | Why was the manual over its limit while its test passed? | The test left out the promises and the borders of tables. Count as `wc` does, and remove what the code says already | Yes |
| [281](281-the-small-switches.md) | Why are the JSON log and the other small switches off? | The log is larger by half, and each other would put somebody at risk or to trouble | Yes |
| [208](208-payment-requests.md) | How does a shop ask for a payment, so that no part of it gets lost? | A URI that ends with the chain's id, and refuses what is unknown | Yes |
| [209](209-passwords-for-wallets.md) | Which format gives a wallet's file a password? | That of validators' keys, beside the address | Yes, at 0.9 s to open |
| [210](210-shared-keys.md) | How do two of three sign, and never use a nonce twice? | FROST, with nonces only in the memory of a command that waits | Yes, unless that memory is copied |
| [212](212-the-worst-attack-on-lean-timers.md) | What is the worst that a third can do under lean timers? | Send a full block ahead of its header, and show its certificate late | Yes. It costs far more once hops are long |
| [215](215-whose-transfers-are-the-tail.md) | Whose transfers are the tail among 1,200? | A few busy nodes', of which a block often holds only a few datagrams' worth | The cause is not proved |
| [220](220-where-a-round-goes.md) | Where do a round and its processor time go among 1,200? | Three quarters of a round cross the network, and workers take two fifths of the time | Nothing was changed |
| [265](265-a-swamped-leader.md) | Why does a backlog make blocks short? | The leader's core thread is full, and the busiest peers' datagrams wait | The collapse is not mended |
| [270](270-what-a-lost-region-costs.md) | Why does a lost region cost half a second? | Three votes must reach Asia, and shards add little | Nothing was changed |
| [271](271-small-savings-on-a-blocks-path.md) | What is left on a block's path, and what do ten million accounts cost? | Little, and about 30 ms | A part is rebuilt in half the time |
| [260](260-a-payment-companys-tasks-timed.md) | Do payrolls and statements meet their targets on new inputs? | Timed on three busy cores | The command line does, and the SDK misses four |
| [235](235-the-guides-tried-from-outside.md) | Is the manual enough to pay, keep books and change a seat? | A short trial on three devnets | Yes, on small inputs. Large ones were not tried |
| [230](230-reading-parts-and-presuming.md) | Can parts or a presumed block win a vote for a bad block? | None was found, by reading | One fault of liveness, fixed |
| [300](300-the-journal-against-the-chain.md) | What if the journal of payments lacks one? | Fetch the wallet's unknown transfers, and refuse the ids that equal one | Yes, with the records of [335](335-one-record-for-each-nonce.md) |
| [305](305-how-long-a-feed-waits-for-a-node.md) | How long does the SDK's feed wait for a node? | A whole turn, of up to 10 s | Yes |
| [315](315-looking-without-writing.md) | How does a tool look at a store without writing? | Through a file system that drops every change | Yes |
| [316](316-whose-eras.md) | Which store owns a linked folder of eras? | The one that its file `owner` names | Yes |
| [325](325-making-the-known-issues-true.md) | Which of the faults that the journal admits to are open bugs? | All that break a promise as worded, whatever the manual warns of | Yes |
| [310](310-one-record-of-what-is-held.md) | Who knows which bodies a node holds? | The store's manifest alone, which everything else reads | Yes |
| [326](326-what-the-fixes-cost-a-transfer.md) | What did the fixes since bf61214a cost a transfer? | Nothing that three runs could tell | Yes |
| [320](320-asking-the-other-nodes.md) | What does a Rust feed ask its other nodes? | For evidence and their own blocks, and an error is no answer | Yes |
| [330](330-waiting-for-witnesses.md) | When may a validator sign again after a reboot? | Once enough validators that are sure of their disks have answered, or everyone twice | Yes |
| [335](335-one-record-for-each-nonce.md) | Which files must a journal have, to pay no id twice? | None: each nonce has one record, and what is missing is fetched or refused | Yes |
| [336](336-which-payment-a-send-means.md) | Which payment does a `send` with no id mean? | The one that it finds at its start, before any wait | In part: 415 takes no earlier payment for its own |
| [340](340-clients-and-a-second-past.md) | How does a client tell a second past from the true one? | It compares all its nodes' handovers, and follows hashes into old epochs | Yes |
| [350](350-pruning-on-proof.md) | When may a node prune an era? | Once enough others have proved that they can read all of it | Yes |
| [351](351-handing-old-blocks-back.md) | How does a last copy come back from a node that nobody knows? | That node asks its upstreams what they lack | Yes |
| [345](345-spent-forks.md) | For how long does a fork halt the chain? | While its culprits are a third of the set, and for 31 epochs more | Yes |
| [360](360-going-back-on-trial.md) | May a store go back to before a sector that it cannot read? | No: both ways that were tried lost blocks | Yes |
| [365](365-a-fork-that-rests-on-a-cursor.md) | What does a client do with a fork that rests only on its cursor? | It keeps a doubt in that cursor, and notes no fork | Yes |
| [370](370-one-rule-for-ids-that-are-alike.md) | When is a new id too like a paid one? | Whenever it may be a changed copy, even if the ids seem to count up | Yes |
| [371](371-what-was-paid-and-what-was-ordered.md) | Does what is paid equal what was ordered, amid faults? | It did in twenty runs of twenty | Yes |
| [375](375-refusing-early.md) | When does a node refuse transfers that it has room for? | Once its own have waited a whole slot, beyond what the chain lately paid for it | Yes |
| [380](380-a-spec-of-seats.md) | How are the rules of seats held to a specification? | Traces of the registry are replayed against it | Yes |
| [385](385-hops-that-were-wasted.md) | Which hops can a recovery on slow links do without? | A lost vote's, a starter's wait for the stall, and a lost probe's | Yes |
| [390](390-searching-what-was-set-aside.md) | Where does a node look for a body that no peer gives? | In every file that it has set aside, and it changes none | Yes |
| [391](391-going-back-to-bf61214a.md) | Is an earlier release kept from a newer store? | Yes, since it would prune last copies | Yes |
| [400](400-where-the-time-goes.md) | Why do 1,200 validators pay only 12,000 transfers a second? | They wait for one leader. The same hosts allow 30,000 within 0.98 s | Yes |
| [401](401-lanes.md) | How do transfers leave the rounds? | In 16 lanes of signed batches, relayed by region. A leader cites them, and the header still names a body | Yes |
| [402](402-lanes-among-1200.md) | What do lanes pay among 1,200 real validators? | 14,000 to 18,500 a second on slow hosts, where the skeleton pays 30,000. A block costs five times the skeleton's | Yes |
| [404](404-defending-the-lanes.md) | How are lanes kept quick while a third lie? | Voters' complaints have bodies pushed, a node believes a packer once it holds the batch, and room goes by what was paid. The worst p99 fell from 17 s to 4 | Yes |
| [405](405-lean-lanes-among-1200.md) | Do lean lanes pay 30,000 a second among 1,200? | Yes, with a p99 of 3.7 s, where the skeleton needs 1.4. Slow leaders and the slowest hosts stand in the way | Yes |
| [406](406-slow-leaders-decline.md) | Should a slow validator decline its turns? | Yes: no round was lost at the peak among 1,200, for six. A far one should not | Yes |
| [407](407-terms-and-a-lost-region-among-1200.md) | Do the peak and terms hold on slower hosts? | No. An overload feeds itself, and saboteurs beat both designs. Terms bear a lost region well | Yes |
| [408](408-an-overload-that-feeds-itself.md) | Why does an overload halve what is paid? | Copies, from nodes and from clients. With most of them gone it pays nine tenths | Yes |
| [409](409-the-final-runs-among-1200.md) | Does the peak hold for three minutes, and under faults? | Yes, at a p99 of 1.3 s. A returning region overloads it, and only terms keep up with saboteurs | Yes |
| [403](403-what-earlier-builds-brought.md) | What did the builds up to 71f73975 bring? | The changelog's older lists | Yes |
| [410](410-one-check-before-every-override.md) | What does a node check before it takes its operator's word? | Its own files and its upstreams, in one function for all five words | Yes |
| [415](415-a-send-that-does-not-guess.md) | What does a `send` with no id do about an equal, earlier payment? | It takes its nonce if it is unpaid, and otherwise refuses | Yes |
| [420](420-orders-settings-and-pay.md) | How do orders, accounts' settings and validators' pay enter the formats? | By ranges of the nonce, and a longer leaf for an account with settings | Yes |
| [421](421-building-settings.md) | Where do settings live, and what do they cost? | In a sparse table beside the tree. Plain transfers cost half as much again if every account has settings | Yes |
| [422](422-carrying-and-answering-orders.md) | What does a repeat of an order hear, and how is that checked? | The first receipt if its terms agree, by two firms and a thief in the lab | Yes |
| [423](423-a-new-chains-rules.md) | How does a new chain get rules that earlier verifiers refuse in a genesis? | By a handover that its founders approve from the start | Yes |
| [425](425-terms.md) | How can one leader stay for as long as it is prompt? | Until enough validators complain. This is specified and model-checked | No. [565](565-terms-as-built.md) has the terms that were built |
| [426](426-attacks-on-terms.md) | Where do the rules of terms fail? | Not in safety. Ten holes are mended, mostly where they meet the lanes, and six are open | No. [565](565-terms-as-built.md) has the terms that were built |
| [435](435-an-old-balance-from-one-range.md) | How is an old balance proved among 100 million accounts? | From its range of 65,536, and each state's roots over the ranges. It replaces that part of 149 | Yes |
| [436](436-receipts-from-a-guide.md) | How is an old receipt found without its whole block? | By a guide of four bytes a transfer. Readers are shared by kind | Yes |
| [437](437-crowds-at-the-api.md) | How does a node serve crowds of watchers, wallets and forgers? | It wakes only those concerned, holds 24,000 connections, and checks suspects apart | Yes |
| [455](455-names-upstreams-and-stopping.md) | Which of a name's addresses, and which upstream, does a node use? | One that answers, and the nearest to a validator | Yes |
| [430](430-a-table-from-every-drill.md) | How does a drill show where its time went, and get slow hosts? | It writes `time.md`. `slow` takes processors away by turns | Yes |
| [431](431-records-that-come-home.md) | How do the records of 5.4 million transfers come home from 240 hosts? | In about 200 kB each. Six hosts check each block again | Yes |
| [432](432-a-leaner-driver.md) | What does the load's driver cost? | 20 µs a transfer, most of it the real client's | Yes |
| [433](433-bounding-the-excuses.md) | How many late recoveries may `explore` excuse? | Three standard deviations over rates that were measured | Yes |
| [456](456-why-a-node-is-slow.md) | How does a node tell slowness from distance? | It measures each cause directly, and names the worst | Yes |
| [459](459-a-remote-signer-and-a-standby.md) | How can the vote key leave the node, and a standby be safe? | By requests to a signer that checks each one, with no lease | Built in part, with corrections |
| [463](463-building-the-remote-signer.md) | Does the design of the remote signer hold? | Not against epochs, old disks or lost replies. Each session now begins as a restart does | Yes. [466](466-a-failover-in-under-a-second.md) made a failover quick |
| [464](464-taking-over-at-once.md) | Must a remote signer's node wait nine rounds? | Not if the signer is sure, even with a store that is behind | About 2 s less in each failover |
| [465](465-a-signer-that-trusts-no-node.md) | Must a remote signer trust its nodes? | No: it draws a challenge. But an old image beside a hostile node cannot be told from a power cut | Three gaps closed, and two proved open |
| [466](466-a-failover-in-under-a-second.md) | How does a standby vote within 2 s? | A takeover that the signer signs, and taking the seat once peers have moved | 0.6 s, where it took 9 |
| [461](461-trying-the-fixes.md) | Do the fixes since 71f73975 hold for someone who did not write them? | Most do. Two faults of `send` were mended, and a frozen follower still allows a fork | Yes |
| [434](434-every-step-of-a-transfer.md) | Does the simulator predict the collapse at 12,000 a second? | No. It now charges for every step, but a host's validators do not compete for its cores | Yes |
| [445](445-a-block-after-its-signatures.md) | What does a block cost once its signatures are checked? | About 2.5 µs a transfer, mostly for hashing and for copying nodes | Yes |
| [446](446-signatures-with-lazy-scalars.md) | Can a batch of signatures be cheaper still? | Hashes in lanes, one reduction for each key, and sorted points | 1.7 µs for 2.4 |
| [447](447-one-hash-for-a-vote-and-its-certificate.md) | What of a certificate's check can be saved? | Its hash, and a part of its pairings | 1.0 ms for 1.3 |
| [448](448-wake-ups-and-page-faults.md) | What keeps the kernel busy? | Wake-ups, page faults and new threads, which are now fewer | Yes |
| [460](460-liars-against-lanes.md) | What can a lying third do to lanes? | No false vote, but packers can lose transfers and spoil honest leaders' blocks | Yes |
| [462](462-a-second-reading-of-the-speed-work.md) | Do the quicker signatures, roots and spans give the answers of 71f73975? | Yes, side by side. Two faults of damaged spans were mended | Yes |
| [480](480-a-block-from-batches.md) | How cheap can a block of batches be? | Half of what it was: 1.2 µs a transfer in a benchmark, and 1.8 in real nodes | Yes |
| [481](481-slabs-for-the-tree.md) | Where should the tree's nodes live? | In huge pages, with their counts apart | Yes |
| [487](487-fewer-wake-ups.md) | Why does receiving cost so much? | Wake-ups, and a signature for each batch. Shards now wait, and are checked together | Two fifths less |
| [488](488-datagrams-for-tunnels.md) | How do datagrams pass a tunnel, beside an older release? | In narrow fragments, for peers that say that they read them | Yes |
| [489](489-a-share-of-the-lanes.md) | What may one peer cost the lanes? | A third of what all have left | Yes |
| [475](475-one-rule-for-ids.md) | When is a new id refused for being like an old one? | Only for an equal payment, and not in a count. The list of spellings stays, since journals hold hashes | Ordinary files are paid |
| [476](476-paying-orders.md) | How does a client pay orders, with no journal? | By rounds, with what a node says is missing added to the fee | 12,000 to 16,000 a second on three cores |
| [494](494-a-node-that-is-behind-and-its-clients.md) | When does a node send a client away, and when does a client leave? | When its receipts are 0.3 s late and the client has a choice. Patience follows the client's own waits, within the bound of 51 | Yes |
| [495](495-getting-back-under-load.md) | Why did validators that fell behind stay behind? | They checked each signature twice. Now once, and only 32 peers code a body for them | Yes |
| [496](496-followers-that-feed-followers.md) | What does a follower cost, and how deep may a tree be? | 1.06 times the bodies' bytes. Four deep is 0.14 s behind | Yes |
| [625](625-a-manual-for-a-newcomer.md) | How does a full manual become plain, and which figures are no longer today's? | Old figures pay for whole sentences, and each word has one meaning | Yes |
| [628](628-a-second-reading-of-the-checker.md) | Does the lab's checker still catch what it did, and do strict lanes hold? | It had missed false refusals for a setting, and any false term. Replayed junk passed a strict lane | The checker is mended |
| [626](626-recovery-with-lanes.md) | Does finality resume as soon with lanes? | About as soon, in 240 simulated runs. Three lost accepted transfers | Yes |
| [503](503-room-in-the-manual.md) | How are 4,500 words freed with no riddles? | By leaving whole topics to the source, `--help` and earlier releases | Yes |
| [504](504-a-python-client.md) | How does Python pay and verify, with no third copy of the logic? | By the Rust client, through PyO3, at the same speed | Yes |
| [508](508-one-path.md) | Can lanes be the only path, and a chain of 0.3.0 still upgrade node by node? | Yes, if leaders also push bodies under the old rules | Yes |
| [513](513-what-the-whole-suite-found-in-lanes.md) | How does a newcomer vote for blocks that cite batches from before its time? | Leaders push the first four bodies | Yes |
| [518](518-a-spec-of-lanes.md) | Are the rules of lanes right, as far as votes rest on them? | Three small models find no fault. No trace is replayed against them | Yes |
| [535](535-a-leaner-wire.md) | Why do datagrams cost more than the skeleton's? | Short pieces, and packers' signatures. Paths are now probed, and shards rest for longer | In part |
| [540](540-from-the-cut-to-a-header.md) | How soon after the cut can a header leave? | In 2.6 µs a transfer, with helper threads, and 3.8 among 1,200. Priorities gain nothing | In part |
| [541](541-without-avx-512.md) | What do signatures and hashes cost with AVX2 alone? | 15 µs for 24, and 75 ns for 280, in lanes of their own | Yes |
| [545](545-a-validator-that-knows-it-is-slow.md) | What does a slow validator do about it? | It compares its lag with the packers', turns choosy clients away, and does first what the next block needs | Yes |
| [546](546-late-because-the-chain-is.md) | What does a client do when the chain is slow, and not its node? | One that pays often sends two probes at a time, and stays at home | Yes |
| [520](520-a-second-reading-of-the-lanes.md) | Does a second reader break the lanes? | No unchecked vote. Five faults, and a collapse after a stall on smaller slots | Three are mended, and the collapse is now a slow recovery |
| [530](530-tests-that-failed-by-chance.md) | Why did a test of a validator's move fail now and then? | It raced a new chain's first handover, in 7 runs of 80 | It waits for blocks of its epoch |
| [531](531-a-cheaper-simulator.md) | Why are the simulator's tests so dear? | No one spot. The test build, the allocator and the disk in memory | A quarter to a third less, with the same runs |
| [560](560-a-strangers-trial-of-orders.md) | Do orders, spending keys and the remote signer work for a stranger? | Yes, but orders were paid again in two ways | One is mended, and one is stated |
| [561](561-cut-files-and-rounded-ids.md) | Which cut files and rounded ids can be told from whole ones? | About half of the cuts in an amount, by signs that under 0.1% of whole files show | In part |
| [562](562-still-three-payers.md) | Can text ids have one payer, and one rule that a person can state? | Each short rule pays twice or refuses ordinary ids, and no merger leaves less code | No |
| [615](615-what-is-shown-of-orders.md) | What has been shown of orders, tags and spending keys? | Each order once amid faults, and no theft after a change of key | Not the speed, on three cores, and the clients are no smaller |
| [616](616-two-more-ways-to-pay-an-order-again.md) | How is an order kept from being paid again after a fork, or by an id? | By a mark in the new genesis, and by looking the number up | Yes, but for the SDK's queue |
| [563](563-slow-failovers.md) | Why do some failovers of a needed seat take over 2 s? | The new node follows no deputy, and cannot read its predecessor's batches | The second is mended |
| [550](550-judging-wallets-and-not-nodes.md) | Can a strict lane go by wallets, and not by nodes? | Yes. It mends the recovery after a stall, and pays less on very slow processors | Yes |
| [565](565-terms-as-built.md) | Do terms beat a leader in each round? | While a third lie, they give 5.5 s for 12. A dragging or flooded leader costs more | Only under version 10 of the rules |
| [570](570-attacks-on-terms-as-built.md) | Can terms, or the declining of turns, be broken? | Not their safety. But one liar can stop the chain for 25 s, and one packer can end any term | One hole is mended, and five are open |
| [610](610-an-operators-first-day.md) | Do the signer, the causes of slowness and the manual hold for a stranger, under load? | No vote conflicted in 2,016 failovers. Some take over 2 s, and four bugs were mended | Yes |
| [600](600-the-release-checked.md) | Do earlier releases still upgrade, and has a mended bug come back? | Stories from four releases, 88 scripts, the installs and the siege were run | Nothing was lost. Some were not run |
| [605](605-every-promise-and-its-check.md) | What checks each promise, and do they hold with lanes, terms and remote signers? | Single tests by name, and eight more stories | Eleven of 335 have no check, and 44 have one in part |
| [555](555-bodies-that-fit-the-disk.md) | What does a node keep if a day of bodies does not fit its disk? | Four times the room that is free. The rest goes on its keepers' proofs | Yes |
| [556](556-small-receipts.md) | How does a saved receipt stop growing with the chain's age? | It leaves out the handovers of a checkpoint that the wallet keeps | Yes |
| [557](557-joining-under-load.md) | Does a follower join from nothing at the peak? | Yes, in twice its link's time among 10 million accounts | Yes |
| [558](558-what-one-node-serves.md) | Which targets for serving are met, and what do 500 million accounts need? | Those for readers and wallets, but not for bulk or capacity. About 39 GB | Yes |
| [620](620-what-one-node-serves-in-the-end.md) | Which targets for serving are met in the end, and what do 500 million accounts take? | Most, but not capacity, bulk in batches, or the soak. 39 GB, and 52 s to start | Yes |
| [621](621-a-compact-form.md) | How do 60,000 transfers a second and their receipts fit 200 Mbit/s? | By one proof for many, from which clients rebuild each receipt | For streams. Batches stop at 28,500 |
| [700](700-a-doubt-stops-a-file.md) | Which doubts stop a file of payments? | Any by which two readings move different money | Yes |
| [701](701-paying-orders-at-a-distance.md) | What may hold a payer's orders back? | A brake on repeats, which any first word but an old receipt lifts | Yes |
| [720](720-which-node-the-signer-serves.md) | Which node the signer serves | The one that has what the seat promised, and can vote | Yes |
| [730](730-a-signers-commands-ask-its-nodes.md) | A signer's commands ask its nodes | They listen where the signer did, and refuse if no node calls | Yes |
| [731](731-a-standby-keeps-its-seats-eras.md) | A standby keeps its seat's eras | It fetches its seat's eras, and prunes others that it has not proved | Yes |
| [732](732-room-that-comes-back.md) | Room that comes back | A node fetches an era again once it fits at twice its weight | Yes |
| [740](740-bundles-of-orders.md) | The numbers of orders come in bundles | Many accounts' numbers travel in one request | Yes |
| [750](750-an-outbox-for-each-wallet.md) | An outbox for each wallet | Each final block looks again at all that is held back | Yes |
| [751](751-the-dearest-rival.md) | A block takes the dearest rival | Each dearer rival is tried first, once, and both batches are cited | Yes |
| [760](760-what-counts-as-a-known-issue.md) | What counts as a known issue? | Whatever breaks a promise, until it is mended | Yes |
| [741](741-trails-of-large-sets.md) | Old balances know large sets of orders by their hashes | A hash stands for the set, which is saved once | Yes |
| [702](702-whose-word-counts-about-the-present.md) | Whose word counts about the present | A node's own timers say whether it is current | Yes |
| [721](721-handovers-beside-evidence.md) | Which handovers beside the evidence count | Only those that its cases need, and none that a rewind has given up | Yes |

## Bugs

Each bug has a number and an entry: how it showed, its cause, its fix, its test, and what the fix cost. B1 to B63 were known at 1f00fe2.

On a healthy chain the fixes up to fc84b50 cost no time that could be measured. Sixteen real validators on one machine, with the delays of `world` and 3,000 transfers a second for 40 s, had a p99 wait of
1,645 to 1,661 ms in three runs, for 1,628 to 1,686 ms at 1f00fe2. Each took 0.29 of a core as before, and at most 101 MB, for 97. [The keep vote](84-the-keep-vote.md) has since added about 0.1 s.

| | What went wrong | State |
|---|---|---|
| [B1](B01-a-third-of-old-disks.md) | A third of old disks forked the chain, and receipts were lost | In part |
| [B2](B02-one-old-disk.md) | One old disk signed conflicting votes | Fixed |
| [B3](B03-skip-votes-leave-no-mark.md) | A peer that had lost its store misled a validator with an empty disk | Fixed |
| [B4](B04-a-move-leaves-a-record.md) | A move left behind an old record that counted as healthy | Fixed |
| [B5](B05-killed-as-it-retires.md) | A copy that was killed as it found that its key runs twice signed again | Fixed |
| [B6](B06-a-failed-sync.md) | After one failed sync, all that a node confirmed from then on was gone at the next reboot | Fixed |
| [B7](B07-a-halt-is-forgotten.md) | One wrong bit erased a fork's evidence, and the halted node gave receipts again | Fixed |
| [B8](B08-paid-is-denied.md) | One wrong bit made a node say `nonce_used` of a transfer that it had paid | Fixed |
| [B9](B09-an-archive-forgets.md) | An archive with a new `config.toml` pruned its history | Fixed |
| [B10](B10-an-archive-passes-over-bodies.md) | An archive passed over bodies that its upstream still served | Fixed |
| [B11](B11-saving-replaces-a-key.md) | Saving a receipt, a proof or an export replaced a key file | Fixed |
| [B12](B12-a-torn-write.md) | After a torn write a node never started, and was told to drop an intact store | Fixed |
| [B13](B13-a-stuck-engine.md) | The engine's worker deadlocked in silence, and memory grew without bound | Fixed |
| [B14](B14-half-a-write.md) | A reader saw half a write, and called a sound store damaged | Fixed |
| [B15](B15-healthy-with-damage.md) | A node that had read damage ran on, with `/health` at 200 | Fixed |
| [B16](B16-pruned-bodies-stay.md) | Pruned bodies took up to five times the documented room | Fixed |
| [B17](B17-paid-twice-after-a-restore.md) | After a restore, a withdrawal was paid twice, or paid and refunded | Fixed |
| [B18](B18-nodes-without-stores.md) | Nodes without stores believed each other, and answered from the genesis | Fixed |
| [B19](B19-a-follower-in-the-past.md) | A follower with an empty or old disk answered from the past, on one upstream's word | Fixed |
| [B20](B20-a-stray-block-hides-a-fork.md) | A stray later block hid a fork from two connected honest validators | Fixed |
| [B21](B21-hostile-nodes-crash-the-watcher.md) | Hostile nodes crashed the bridge's watcher, and a forked deposit was minted | Fixed |
| [B22](B22-a-blind-watcher.md) | A watcher whose URL ended in `/` saw nothing, and did not say so | Fixed |
| [B23](B23-a-freeze-taken-back.md) | The watcher ended on a freeze that a reorganization then took back | Fixed |
| [B24](B24-check-of-another-contract.md) | `bridge check` passed though `BRIDGE` was another contract | Fixed |
| [B25](B25-an-order-that-was-not-there.md) | An order of which `cancel` said that there was none was paid later | Fixed |
| [B26](B26-not-paid-yet-after-paying.md) | `withdraw.js` exited 1 after it had paid | Fixed |
| [B27](B27-a-wrong-url.md) | A wrong URL read as "holds 0 units", or "no evidence" | Fixed |
| [B28](B28-ready-with-a-slow-clock.md) | `/ready` was a 200 on a node that was cut off, if its clock was behind | Fixed |
| [B29](B29-founders-addresses.md) | Two founders could change the others' lines in `peers.txt` | Fixed |
| [B30](B30-spellings-in-the-black-box.md) | The black box's verifier accepted spellings that the format forbids | Fixed |
| [B31](B31-a-lost-block-after-eight-skips.md) | A power cut after eight skipped rounds stopped the chain for ever | Fixed |
| [B32](B32-a-starter-lacks-its-peers-head.md) | A needed starter never fetched its peers' head, so the chain stopped | Fixed |
| [B33](B33-a-dripped-answer.md) | One node that never ended its answer stopped the SDK's feed, and hid `Forked` | Fixed |
| [B34](B34-evidence-that-takes-memory.md) | Anyone could make a node take 840 MB by handing in "evidence" | Fixed |
| [B35](B35-old-certificates-for-free.md) | Old certificates kept the core thread on a slow disk for free, so nobody was paid | Fixed |
| [B36](B36-a-long-stretch-without-finality.md) | A long stretch without finality blocked the withdrawal queue, and still slows and at last ends feeds | Fixed |
| [B37](B37-a-slow-start-after-a-stretch.md) | A start after a long stretch without finality took time by its square. Clients still wait when one ends | In part |
| [B38](B38-dead-neighbours.md) | Machines that were switched off on the subnet blocked the sending thread, and stopped finality | Fixed |
| [B39](B39-a-silent-name.md) | One upstream with silent name servers hung a follower's API | Fixed |
| [B40](B40-clocks-a-day-ahead.md) | Five seconds of a quorum's clocks a day ahead stop the chain for a day | Fixed |
| [B41](B41-a-lock-without-its-certificate.md) | A validator that is moved or loses its store can be barred from every block | Fixed |
| [B42](B42-a-header-that-claims-accounts.md) | A made-up header made a node allocate 15 GB | Fixed |
| [B43](B43-send-on-a-pruned-node.md) | `send` never ended for a replaced transfer, on a node that had pruned | Fixed |
| [B44](B44-a-queue-that-waits-in-silence.md) | The withdrawal queue waited for ever, and did not say why | Fixed |
| [B45](B45-a-made-up-nonce.md) | One liar kept `tessel send` from paying | Fixed |
| [B46](B46-send-spins.md) | `tessel send` could spin for ever | Fixed |
| [B47](B47-after-a-fork.md) | The guide to forks could not be followed to its end | Fixed |
| [B48](B48-a-move-to-ipv6.md) | A move to an IPv6 address could not work | Fixed |
| [B49](B49-replays-after-a-restart.md) | After a restart the newest datagrams could be replayed, and used up their sender's budget | Fixed |
| [B50](B50-transfers-make-leaders-deaf.md) | A burst of transfers made coming leaders deaf, and nothing was final | Fixed |
| [B51](B51-forwarding-in-a-stall.md) | After a stall, the nodes' own forwarding kept finality stopped | Fixed |
| [B52](B52-seven-minutes-behind.md) | A needed validator that is seven minutes behind stops finality for over a minute | Fixed |
| [B53](B53-old-strikes.md) | Old strikes keep a needed starter out for minutes | Fixed |
| [B54](B54-late-with-nobody-byzantine.md) | With nobody Byzantine, a few recoveries on slow links are late | In part |
| [B55](B55-one-restart-on-slow-links.md) | One plain restart on slow links stops finality for up to 28 s | Fixed |
| [B56](B56-over-three-slots.md) | A block takes over three slots on links of 1.9 s | Fixed |
| [B57](B57-a-snapshot-thrown-away.md) | A snapshot is thrown away when it is nearly whole | Fixed |
| [B58](B58-twenty-minutes-behind.md) | Needed validators that are 20 minutes behind are late on slow links and crowded hosts | In part |
| [B59](B59-blocks-too-large-for-their-leader.md) | A slow leader cut blocks that could not be made or executed in time | In part |
| [B60](B60-honest-peers-in-debt.md) | Honest peers fell into debt, and waited behind colluders | In part |
| [B61](B61-colluders-on-slow-links.md) | With a Byzantine third on slow links, many recoveries are late, some by minutes | In part |
| [B62](B62-a-third-of-empty-disks.md) | A third of empty disks stall the chain until an operator acts | Open |
| [B63](B63-a-crowded-return.md) | With 1,200 processes on one crowded machine, finality takes 36 s to resume as a third return | In part |
| [B64](B64-two-syncs-on-slow-disks.md) | With syncs of 0.5 s and a third down, the store's second sync stopped finality for up to 33 s | Fixed |
| [B65](B65-room-that-a-body-never-uses.md) | A request was given up to twice the room that it announced, and could be told `busy` for that | Fixed |
| [B66](B66-one-answer-ends-the-sdk.md) | One short answer from any node ended the process of the SDK or the watcher | Fixed |
| [B67](B67-an-archive-that-asks-for-too-much.md) | An archive that follows could stay in `catching_up`, asking for pruned bodies | Fixed |
| [B68](B68-a-crowded-key-in-the-index.md) | Senders could crowd one key of the index of nonces, so that one request read many blocks | Fixed |
| [B69](B69-a-format-that-is-too-small.md) | The API's description gave two parameters a lower limit than the node has | Fixed |
| [B70](B70-two-devnets-on-one-port.md) | Two devnets that started together could choose the same port | Fixed |
| [B71](B71-an-old-backup-with-no-vote.md) | A backup of version 4 that held no vote was believed after a reboot | Fixed |
| [B72](B72-a-slow-link-that-is-not-waited-for.md) | On an overloaded link, votes were delayed and dropped with the shards | Fixed |
| [B73](B73-repeats-for-a-busy-leader.md) | A leader that was slow to answer was sent each transfer up to five times | Fixed |
| [B74](B74-pings-behind-shards.md) | On a starved core, shards kept pings, votes and certificates waiting for seconds | Fixed |
| [B75](B75-rot-that-only-a-compaction-reads.md) | Rot that only a compaction read ended the node at every start, and was not called damage | Fixed |
| [B76](B76-booting-under-a-wrong-clock.md) | A quorum that boots under clocks that are a day ahead stops the chain for a day | Fixed |
| [B77](B77-a-follower-that-sleeps.md) | A follower whose clock was set back stood still for as long | Fixed |
| [B78](B78-a-leader-that-restarts-in-its-round.md) | A leader that restarted in its own round kept the others waiting for the round's end | Fixed |
| [B79](B79-a-quick-reboot-on-slow-links.md) | On links of 2 s, finality is late after a validator that the chain needs reboots at once | In part |
| [B80](B80-needed-while-sitting-out.md) | On slow links, validators that come to be needed while they sit out stop finality for up to 57 s | Fixed |
| [B81](B81-a-keep-certificate-for-one.md) | A keep certificate that was shown to one validator stopped the chain | Fixed |
| [B82](B82-a-plea-to-half.md) | A false "I have no mirror" to half of the honest left only the colluders their rounds | Fixed |
| [B83](B83-restarts-in-a-skip-out.md) | On slow links, a restart during or just after a skip-out makes finality late | Fixed |
| [B84](B84-slow-clocks-that-are-put-right.md) | A quorum whose slow clocks are put right stays behind for as long | Fixed |
| [B85](B85-overload-sets-off-the-hurry.md) | On overloaded hosts, validators took the links for slow and sent their votes to everyone | Fixed |
| [B86](B86-a-failed-read-cuts-the-journal.md) | One failed read at a start cut confirmed writes from the journal | Fixed |
| [B87](B87-a-missing-lock-file.md) | Without the engine's empty lock file, a sound store was called damaged | Fixed |
| [B88](B88-a-jump-on-a-chain-that-is-ahead.md) | On a chain that is ahead, a validator that had restarted believed any jump | Fixed |
| [B89](B89-a-stretch-read-backwards.md) | A stretch without finality that was read backwards was searched again for each block | Fixed |
| [B90](B90-a-long-wait-for-the-last-state.md) | A validator that came to be needed could wait 16 slots before it asked for the last state | Fixed |
| [B91](B91-a-feed-leaves-a-checked-proof.md) | A feed credited a block of another branch, though it had checked the proof of its rival | Fixed |
| [B92](B92-two-stretches-in-one-page.md) | The SDK's feed never passed a long stretch that came just after a short one | Fixed |
| [B93](B93-a-padded-proof-holds-the-watcher.md) | A padded proof kept the watcher from sending a short one, or evidence | Fixed |
| [B94](B94-a-silent-name-in-the-sdk.md) | One node whose name servers were silent kept the SDK from reaching any node by name | Fixed |
| [B95](B95-an-old-rival.md) | `send` never ended for a transfer whose nonce was used over 16 slots before | Fixed |
| [B96](B96-a-deadline-before-the-first-word.md) | The Rust client's deadline did not hold until a node had ended its first answer | Fixed |
| [B97](B97-status-with-damage.md) | `tessel status` exited 0 for a node that had read damage in its store | Fixed |
| [B98](B98-a-feed-behind-its-clock.md) | With a clock that was behind the chain, a feed stayed with a node that doled out blocks | Fixed |
| [B99](B99-a-short-proof-that-is-abridged.md) | A node gave a receipt with no descendants, which did not verify | Fixed |
| [B100](B100-a-lost-entry-vote.md) | On links of 2 s, finality was late after a needed validator's entry vote is lost | Fixed |
| [B101](B101-a-repeated-vote-raises-no-doubt.md) | On links of 2 s, finality was late when a leader passed over a block that its own repeated vote completed | Fixed |
| [B102](B102-behind-by-turns.md) | Colluders kept the honest behind by turns, and the chain stood for good | Fixed |
| [B103](B103-only-colluders-lead.md) | After a power cut of all, only colluders led the next nine rounds | Fixed |
| [B104](B104-clocks-that-flap.md) | Clocks that kept stepping back and returning took the chain ahead without end | Fixed |
| [B105](B105-a-cut-journal-before-a-sealed-one.md) | A failed read of the first of two sealed journals could lose its writes without a word | Fixed |
| [B106](B106-passed-bodies-that-were-not-indexed.md) | An archive did not find the transfers of bodies that it had stored before a snapshot | Fixed |
| [B107](B107-nobody-is-told-of-a-chain-ahead.md) | No operator was told that the chain was a day ahead | Fixed |
| [B108](B108-a-far-validator-is-not-ready.md) | A validator that was a second or more from a quick chain was at times not ready | Fixed |
| [B109](B109-a-full-room-for-challenges.md) | Clients at 1,056 addresses could keep every follower of a node from starting | Fixed |
| [B110](B110-equal-orders-through-two-losses.md) | After two losses of the journal, one of two equal orders was refunded, and both were paid | Fixed |
| [B111](B111-recover-cut-short.md) | A second process cut the wait of `recover` short | Fixed |
| [B112](B112-an-order-below-the-first-nonce.md) | An order that was paid below a `firstNonce` that was too high was paid again after a loss | Fixed |
| [B113](B113-seals-in-vain.md) | A queue paid for seal after seal, and said nothing | Fixed |
| [B114](B114-an-archive-that-voted-first.md) | A needed archive voted before it had its bodies, and could lose them for good | Fixed |
| [B115](B115-transfers-at-a-far-validator.md) | Transfers at a validator that was far from a quick chain missed leader after leader | Fixed |
| [B116](B116-a-busy-wallet-at-a-far-validator.md) | A busy wallet at such a validator fell ever further behind | Fixed |
| [B117](B117-two-copies-of-a-key.md) | Two commands with copies of one key both said that they had paid, and one had | Fixed |
| [B118](B118-full-blocks-of-long-transfers.md) | `fee_now` stayed at the least fee while long transfers filled every block | Fixed |
| [B119](B119-a-far-follower-that-dropped-transfers.md) | A follower that was far from its upstream passed on only some hundreds of transfers a second | Fixed |
| [B120](B120-one-lost-transaction-stopped-the-watcher.md) | One lost request or transaction stopped the watcher for minutes, and a forked deposit was minted | Fixed |
| [B121](B121-a-relayer-passed-over-deposits.md) | A relayer whose EVM node was behind passed over true deposits for good, in silence | Fixed |
| [B122](B122-a-lost-store-and-restarted-peers.md) | One lost store and two restarts stopped a chain that had its quorum | In part |
| [B123](B123-a-clock-before-the-genesis.md) | A validator whose clock was before the genesis stopped answering its peers | Fixed |
| [B124](B124-a-transfer-dated-by-a-starting-node.md) | On a chain that is ahead, `send --fee` through a starting node signed a transfer that had expired | Fixed |
| [B125](B125-a-late-receipt-silenced-the-alarm.md) | A queue still paid for seal after seal in silence, if each seal's receipt came late | Fixed |
| [B126](B126-a-move-among-those-who-have-moved.md) | A validator that was moved by the guide was cut off, if its peers had moved before | Fixed |
| [B127](B127-giving-blocks-up.md) | After the guide's last resort in a stall, nodes refused clients for as long as the lost blocks had taken | Fixed |
| [B128](B128-a-key-as-its-own-password.md) | `tessel keys password` could destroy the key | Fixed |
| [B129](B129-archives-that-wait-for-each-other.md) | Archives that followed each other never caught up, and lost every body that was on offer | Fixed |
| [B130](B130-a-needed-archive-behind-a-pruned-body.md) | Needed archives whose next body was pruned stopped the chain, for ten minutes or for good | Fixed |
| [B131](B131-a-look-up-that-denied-a-pending-transfer.md) | A look-up that waited said 404 for a transfer that the node held pending | Fixed |
| [B132](B132-evidence-denied-after-a-restart.md) | Just after a restart, a node that had halted on a fork said that it held no evidence | Fixed |
| [B133](B133-asking-again-ran-out-of-memory.md) | Asking again for thousands of paid orders ran the payer out of memory | Fixed |
| [B134](B134-a-slow-uplink.md) | A validator whose uplink alone was slow missed leader after leader | Fixed |
| [B135](B135-a-few-blocks-that-nobody-has.md) | A needed validator a few blocks behind never caught up, if its peers had passed over those blocks | Fixed |
| [B136](B136-a-move-that-is-done-again.md) | A move that was called off and done again left a store that was called damaged | Fixed |
| [B137](B137-an-archive-that-passed-over-and-voted.md) | A needed archive that had passed over bodies voted first, and lost some that were on offer | Fixed |
| [B138](B138-outbid-named-a-fee-that-did-not-do.md) | `outbid` named a fee that did not do | Fixed |
| [B139](B139-a-slow-reader-was-cut-off.md) | A client that read slowly but steadily was cut off | Fixed |
| [B140](B140-unwritten-output-exited-0.md) | A command exited 0 although its output could not be written | Fixed |
| [B141](B141-a-lagging-api-forgot-pending-transfers.md) | An API that fell behind the core forgot which transfers were pending | Fixed |
| [B142](B142-an-old-refusal-ended-a-wait.md) | An old `outbid` ended a waiting look-up at once | Fixed |
| [B143](B143-a-lagging-watcher-raised-no-alarm.md) | A watcher whose EVM node was behind raised no alarm | Fixed |
| [B144](B144-one-signal-slowed-the-queue.md) | Tens of thousands of orders on one signal all but stopped the queue | Fixed |
| [B145](B145-a-relayer-replaced-its-own-payment.md) | A relayer replaced its own pending payment, and that deposit was never minted | Fixed |
| [B146](B146-a-lost-answer-sent-a-transaction-twice.md) | A command whose answer was lost sent its transaction twice | Fixed |
| [B147](B147-a-rate-limit-put-the-watcher-to-sleep.md) | After a spell of HTTP 429 the watcher slept for minutes, and a forked deposit was minted | Fixed |
| [B148](B148-a-backup-of-a-lost-history.md) | By the guide's steps, a backup from before a failover gave two equal orders one receipt | Fixed |
| [B149](B149-cancel-before-pay.md) | `cancel` just before `pay` threw, and the order was paid | Fixed |
| [B150](B150-unregistered-tags-held-up-the-relayer.md) | Deposits with unregistered tags held every true deposit up for five minutes | Fixed |
| [B151](B151-a-burst-stopped-a-slow-follower.md) | A burst stopped the payments of a follower on a slow uplink, and a higher fee did not pass | Fixed |
| [B152](B152-locked-on-a-head-that-it-alone-had.md) | A validator that rebooted was locked on a head that it alone had | Fixed |
| [B153](B153-a-client-that-reads-last-was-cut-off.md) | A client of the transfers' stream that read only after writing was cut off | Fixed |
| [B154](B154-a-torn-trace.md) | A kill could spoil a node's trace | Fixed |
| [B155](B155-a-stop-that-looked-like-a-failure.md) | A node that was stopping answered good requests with `internal` | Fixed |
| [B156](B156-true-blocks-hid-a-forked-one.md) | True blocks kept the watcher from a forked one, and its deposit was minted | Fixed |
| [B157](B157-one-failed-request-ended-a-freeze.md) | One failed request ended each attempt to freeze, and a forked deposit was minted | Fixed |
| [B158](B158-a-watcher-started-blind-was-silent.md) | A watcher that was started while its provider was out raised no alarm | Fixed |
| [B159](B159-one-home-and-two-notebooks.md) | Two `send`s still reported one payment twice, if only one could write to their home | Fixed |
| [B160](B160-an-offence-that-stopped-spreading.md) | Evidence of a lone offence stopped spreading for good | Fixed |
| [B161](B161-a-move-taken-back-as-root.md) | A validator that was moved back by the guide lost the record that it had imported | Fixed |
| [B162](B162-a-finalize-vote-barred-by-a-skip.md) | A plain restart can bar a finalize vote that a slow chain waits for | Open |
| [B163](B163-waiting-for-a-dead-giver.md) | An archive returned, another validator died, and the chain stood for 150 slots | Fixed |
| [B164](B164-a-restore-that-raced-the-unit.md) | Under the unit, restoring an archive's store by the guide restored nothing | Fixed |
| [B165](B165-blocks-that-only-a-follower-had.md) | Where only a follower had the lost blocks, the guide led to giving them up | Fixed |
| [B166](B166-a-name-with-both-kinds-of-address.md) | The first step of a move to IPv6 cut off each validator that took it | Fixed |
| [B167](B167-a-look-up-that-failed-once.md) | One failed look-up at a start kept a needed validator out for 30 s | Fixed |
| [B168](B168-a-restart-just-after-a-snapshot.md) | An archive that was killed just after its snapshot voted before it had its bodies | Fixed |
| [B169](B169-raised-marks-taken-for-a-vote.md) | After `signer init`, a needed archive voted before it had its bodies | Fixed |
| [B170](B170-thousands-of-cancels.md) | Thousands of cancels at once stopped the queue for minutes | Fixed |
| [B171](B171-a-node-behind-the-receipt.md) | `bridge register` called a tag that it had just registered somebody else's | Fixed |
| [B172](B172-two-more-transfers-dated-by-the-clock.md) | Two more ways to sign a transfer that had expired, on a chain that is ahead | Fixed |
| [B173](B173-a-404-for-a-kept-transfer.md) | A node said 404 for a transfer that it had refused while behind, and still held | Fixed |
| [B174](B174-a-lost-store-and-a-restart.md) | A needed archive that had lost its store lost bodies, if it was restarted while it fetched them | Fixed |
| [B175](B175-a-password-changed-in-silence.md) | `keys password` exited 1 without saying that it had changed the password | Fixed |
| [B176](B176-a-failure-passed-for-a-receipt.md) | `tessel verify` exited 0 for a proof that nothing was paid | Fixed |
| [B177](B177-a-mark-in-a-passphrase.md) | A byte-order mark changed a passphrase, and so the wallets | Fixed |
| [B178](B178-a-repeated-send-paid-twice.md) | `tessel send`, run again after a timeout, paid twice | Fixed |
| [B179](B179-any-chains-word.md) | Without `--genesis`, any chain's word was shown as proved | Fixed |
| [B180](B180-money-lost-with-no-question.md) | Money was lost with no question: `dev:K` on a real chain, any fee, a genesis that cannot work | Fixed |
| [B181](B181-secrets-in-errors.md) | Errors printed keys, mnemonics and passwords | Fixed |
| [B182](B182-the-sdk-hung-in-silence.md) | The guide's deposit loop hung in silence on a default follower | Fixed |
| [B183](B183-repeats-after-an-import.md) | After an import, the signer repeated a vote that the history forbade | Fixed |
| [B184](B184-what-an-operator-was-not-told.md) | Risky advice on a healthy chain, and no word of a conviction or a lost seat | Fixed |
| [B185](B185-parity-that-nobody-promised.md) | A block's hash rested on parity bytes that the erasure code's library does not promise to keep | Fixed |
| [B186](B186-the-writer-slept-for-good.md) | The store's writer slept for good once compaction fell behind | Fixed |
| [B187](B187-saboteurs-among-1200.md) | A Byzantine third of 1,200 breaks promise 5, and makes the median wait 29 s | Open |
| [B188](B188-a-ration-spent-on-repeats.md) | A node that caught up spent its peers' rations on its own repeats | Fixed |
| [B189](B189-a-log-that-nobody-read.md) | A log that nobody read froze a validator | Fixed |
| [B190](B190-slow-returns-among-1200.md) | Validators that return among 1,200 vote only after 20 to 47 s | Open |
| [B530](B530-no-place-for-a-ninth-state.md) | Those who returned last found no peer that would keep their state | Fixed |
| [B191](B191-wallets-that-wander.md) | On full cores, throughput halves if wallets do not keep to one node | Fixed |
| [B192](B192-a-search-from-height-one.md) | Every start searched for missing certificates from height 1 | Fixed |
| [B193](B193-late-founders.md) | A chain whose founders ran `init` late never started | Fixed |
| [B240](B240-what-cannot-follow-a-handover.md) | The bridge and checkpoints could not follow a handover | Fixed |
| [B241](B241-evidence-without-its-handovers.md) | Evidence of a later epoch could not be verified, or made, for want of handovers | Fixed |
| [B242](B242-a-record-with-no-witness.md) | A chain with epochs and late founders stood for good after its first block | In part |
| [B243](B243-two-starts-across-a-handover.md) | After a power cut, a handover can stop payments a second time | Fixed |
| [B245](B245-a-thin-link-after-a-stall.md) | A needed validator on a thin link is late after a stall under load | Open |
| [B250](B250-an-archive-that-finds-rot.md) | An archive that found a block rotten told the client to ask an archive | Fixed |
| [B251](B251-a-deleted-file-counts-as-held.md) | The blocks of a deleted file count as held until one is read | Fixed |
| [B252](B252-a-deleted-pack.md) | A deleted pack of headers is not fetched again | Fixed |
| [B253](B253-a-hung-disk-of-eras.md) | A hung disk of eras keeps a node from serving its peers | Fixed |
| [B254](B254-a-stream-that-waited-in-silence.md) | A feed's stream waited in silence for an old block | Fixed |
| [B260](B260-a-block-after-a-known-fork.md) | The Rust feed yielded blocks after another of its nodes had proof of a fork | Fixed |
| [B261](B261-a-proxy-for-ones-own-machine.md) | With a company's `http_proxy`, no client could reach a node on its own machine | Fixed |
| [B262](B262-an-id-with-a-carriage-return.md) | An `--id` that a script read from a Windows file was paid a second time | Fixed |
| [B263](B263-a-development-wallet-by-its-address.md) | A development wallet could be paid on a real chain by its address | Fixed |
| [B264](B264-a-key-looked-up-as-a-transfer.md) | A key that was given to `tessel receipt` went to the node in a URL | Fixed |
| [B265](B265-a-login-taken-for-a-host.md) | A proxy's password was printed, and a login was taken for a host | Fixed |
| [B266](B266-accounts-lost-to-a-hash.md) | `tessel genesis` left accounts out in silence | Fixed |
| [B267](B267-a-backlog-after-a-long-stretch.md) | A backlog is paid slowly after a long stretch without finality | In part |
| [B268](B268-collapse-on-thin-uplinks.md) | Throughput collapsed on thin uplinks | In part |
| [B275](B275-thousands-of-blocks-behind.md) | A needed validator that is thousands of blocks behind is late on a crowded host | Open |
| [B276](B276-two-bodies-at-one-offset.md) | A store could swap the bodies of an empty block and its rival | Fixed |
| [B290](B290-a-hub-in-debt.md) | A standing collector would have been in debt for ever | Fixed |
| [B291](B291-a-roll-call-on-two-clocks.md) | After a clock was set back, a leader ignored its roll call | Fixed |
| [B300](B300-replay-checked-only-the-rules.md) | Replay checked only the rules of any chain of version 4 | Fixed |
| [B280](B280-a-drill-that-could-run-only-once.md) | A drill on many hosts stalled if its seed had run on the machine before | Fixed |
| [B320](B320-past-leaders-were-kept.md) | Leaders that could not lead were never forgotten, and slowed every vote | Fixed |
| [B321](B321-hubs-that-please-a-few.md) | Hubs that pleased one validator were never replaced | Fixed |
| [B323](B323-a-roll-call-by-two-clocks.md) | A step back of the clock spoiled the choice of relays | Fixed |
| [B324](B324-a-few-needed-askers.md) | A few slow validators that are needed are not sent the votes that they ask for | In part |
| [B325](B325-a-returning-leader-and-its-deputy.md) | A leader that has just come back and its deputy both propose, and the round is lost | Open |
| [B330](B330-a-statement-that-ended-early.md) | A statement by date could be short, and said nothing | Fixed |
| [B331](B331-a-stray-comma-in-a-payroll.md) | A stray comma made `tessel pay` pay the wrong amount | Fixed |
| [B332](B332-an-id-with-its-quotes.md) | An id in quotes after a space was another id | Fixed |
| [B333](B333-an-approval-that-came-back.md) | A void approval came back once its change was undone | Fixed |
| [B334](B334-a-fee-capped-by-the-genesis.md) | `tessel send --fee` refused the least fee of a chain whose fees had risen | Fixed |
| [B335](B335-old-fees-just-after-a-handover.md) | Just after fees fell, a node still asked for the old ones | Fixed |
| [B380](B380-seats-full-of-gaps.md) | After a stall, one busy client was never paid again | Fixed |
| [B390](B390-a-second-past.md) | Keys that have left can sign a second past for whoever lacks the later handovers | In part |
| [B391](B391-a-body-lost-to-a-trailing-block.md) | A request for a trailing block made a store give up the body of a final one | Fixed |
| [B392](B392-a-disk-from-before-the-seat.md) | A newcomer's disk from before its seat counts as empty | Open |
| [B445](B445-a-fork-that-the-feed-forgot.md) | The Rust feed went on crediting after a fork across a handover that it could not prove | Fixed |
| [B500](B500-a-storm-of-polls.md) | A node polled without bound while its handover waited for the disk | Fixed |
| [B501](B501-three-slots-for-peers-who-left.md) | A needed member waited three slots for peers who had all left | Fixed |
| [B502](B502-a-newcomers-first-block.md) | A newcomer missed its epoch's first block | Fixed |
| [B503](B503-many-epochs-behind.md) | A needed validator that is many epochs behind returns late | Open |
| [B504](B504-an-announcement-out-of-turn.md) | A validator announces a certificate that it was not to count | Fixed |
| [B446](B446-a-slow-simulated-feed.md) | The simulator's feed is too slow to catch up after a long eclipse | Fixed |
| [B475](B475-not-found-after-a-failed-read.md) | A look-up says `not_found` when its block cannot be read | Fixed |
| [B520](B520-overload-that-is-not-crowded.md) | An overloaded chain does not count as crowded, so each leader is sent the whole backlog | In part |
| [B510](B510-a-fork-that-the-cursor-forgot.md) | A feed that had seen a fork credited again after a restart | Fixed |
| [B511](B511-reconciling-one-by-one.md) | `reconcile` looked up and saved each lost transfer by itself | In part |
| [B512](B512-a-thread-for-each-read.md) | Each read of an old body started a thread | Fixed |
| [B455](B455-a-body-that-was-never-fetched.md) | A miscoded part, or a false outline, barred fetching the body | Fixed |
| [B420](B420-abandoned-parts-counted-as-slowness.md) | Parts that a leader gave up made validators propose smaller blocks | Fixed |
| [B421](B421-the-last-collector-was-believed.md) | One hostile collector could send everyone to colluders for a withheld block | Fixed |
| [B400](B400-rival-orders-among-followers.md) | Followers of each other passed rival orders around without end | Fixed |
| [B490](B490-a-stranger-on-the-other-branch.md) | A newcomer on one branch never learned of a fork, and a follower learned late | Fixed, but for a node that is many epochs behind (B492) |
| [B492](B490-a-stranger-on-the-other-branch.md) | A node that is dozens of epochs behind learns of a fork late | In part |
| [B540](B540-catching-up-on-a-full-core.md) | A node that was behind drowned in the answers that it had asked for | Fixed |
| [B550](B550-an-allowance-spent-on-peers.md) | A former leader spent its allowance on its peers' transfers, so a busy wallet's backlog drained slowly | Fixed |
| [B600](B600-rows-that-were-commented-out.md) | Rows that were commented out were paid | Fixed |
| [B601](B601-hurried-and-paid-twice.md) | Hurrying a waiting payment paid it twice | Fixed |
| [B602](B602-an-address-as-a-file.md) | An address was taken for a file's name | Fixed |
| [B603](B603-a-try-in-one-place.md) | A try that only one place had was sent | Fixed |
| [B604](B604-advice-that-paid-again.md) | An error's advice paid every id again | Fixed |
| [B605](B605-a-mounted-key.md) | A key that was mounted into a container paid its id at every run | Fixed |
| [B606](B606-a-home-that-was-away.md) | With the home away, a payroll was paid again | Fixed |
| [B607](B607-a-name-that-was-not-synced.md) | A kill and then a power cut paid a batch twice | Fixed |
| [B608](B608-borrowed-receipts.md) | Rows were called paid by another file's receipts | Fixed |
| [B609](B609-send-after-a-payroll.md) | `send` did not see a payroll's undecided rows | Fixed |
| [B610](B610-files-that-were-misread.md) | Cut files, commas and rounded tags paid other sums | Fixed |
| [B611](B611-a-receipt-that-the-journal-missed.md) | After `tessel receipt`, the next equal order was not paid | Fixed |
| [B613](B613-a-check-that-cost-nothing.md) | `pay --check` said that an unpaid file cost 0 | Fixed |
| [B615](B615-vouchers-that-outlived-their-watchers.md) | `bridge check` passed a contract that minted without the checked watchers | Fixed |
| [B616](B616-a-wrong-list-of-refunds.md) | `bridge refunds` exited 0 with a wrong list | Fixed |
| [B617](B617-fees-without-bound.md) | The relayer's fees rose without bound | Fixed |
| [B618](B618-a-holder-who-stopped-the-relayer.md) | One token holder stopped a relayer, and burned its gas | Fixed |
| [B619](B619-a-relayer-that-gave-up.md) | A reorganization or an outage ended the relayer | Fixed |
| [B620](B620-one-refused-order.md) | One order that a remote signer refused held up all later ones | Fixed |
| [B621](B621-a-seal-that-could-not-rise.md) | A rise of the least fee locked a queue | Fixed |
| [B622](B622-a-stale-fee-in-the-sdk.md) | The SDK took its fees from a first node that was behind | Fixed |
| [B625](B625-an-id-stuck-behind-a-payroll.md) | A refused id was stuck after a payroll | Fixed |
| [B626](B626-calls-of-the-sdk-that-waited-in-silence.md) | Calls of the SDK waited in silence | Fixed |
| [B627](B627-signers-who-had-both-ended.md) | Two signers ended, and left no signed transfer | Fixed |
| [B628](B628-a-watcher-without-an-alarm.md) | A watcher whose nodes differed raised no alarm | Fixed |
| [B629](B629-a-proxy-and-a-leak-in-the-sdk.md) | The SDK obeyed `HTTP_PROXY`, and its feed leaked | Fixed |
| [B629](B629-small-faults-of-the-command-line.md) | Four small faults of the command line | Fixed |
| [B630](B630-a-look-that-emptied-a-backup.md) | Looking at a backup took its old blocks out | Fixed |
| [B631](B631-a-copy-that-deleted-the-original.md) | A copy of a store deleted the original's eras | Fixed |
| [B635](B635-a-short-backup.md) | A backup that lacked a file passed the runbook's test | Fixed |
| [B638](B638-an-import-that-was-pruned.md) | The next start undid an import | Fixed |
| [B640](B640-forgetting-on-a-full-disk.md) | `history forget` freed nothing on a full disk | Fixed |
| [B641](B641-one-bad-byte-in-an-export.md) | One bad byte kept an era from being exported | Fixed |
| [B642](B642-tools-on-a-bad-disk.md) | No tool ran on a disk that was full or read-only | Fixed |
| [B643](B643-a-failed-move.md) | A failed move of the eras spoilt later backups | Fixed |
| [B644](B644-two-scrapes.md) | Two scrapes stopped the API while the disk of eras hung | Fixed |
| [B645](B645-a-stale-count-of-copies.md) | `TesselFewCopies` stayed on over a healthy chain | Fixed |
| [B650](B650-evidence-that-the-sdk-could-not-read.md) | On an old chain the SDK could not read a fork's proof, and credited the forked branch | Fixed |
| [B652](B652-deposits-after-a-fork.md) | A chain that was founded after a fork stranded every deposit | Fixed |
| [B653](B653-a-restore-that-erased-evidence.md) | A restore erased evidence | Fixed |
| [B659](B659-a-paid-order-that-never-returned.md) | An order was paid, and `pay` never returned | Fixed |
| [B660](B660-a-feed-stuck-at-a-handover.md) | One bad answer stopped a feed until its program was restarted | Fixed |
| [B670](B670-old-votes-before-a-checkpoint.md) | A validator that started from a checkpoint took every honest peer for a liar | Fixed |
| [B671](B671-a-witness-before-the-checkpoint.md) | A start from a checkpoint discarded a good signing record | Fixed |
| [B674](B674-old-balances-across-epochs.md) | A validator that was epochs behind gave old balances | Fixed |
| [B675](B675-a-second-export.md) | `signer export`, run twice, spoiled the history | Fixed |
| [B676](B676-a-store-behind-a-handover.md) | A store that was behind a handover was reported as a missing signing record | Fixed |
| [B677](B677-a-lost-block-and-no-advice.md) | A stall on a lost block gave no sign of what to do | Fixed |
| [B678](B678-a-devnet-with-a-leaver.md) | A devnet never resumed once a validator had left | Fixed |
| [B683](B683-a-page-that-advised-paying-twice.md) | A page advised sending a paid transfer again | Fixed |
| [B684](B684-final-rounds-shown-as-missed.md) | Final rounds were shown as missed after a restart | Fixed |
| [B685](B685-a-link-to-the-wrong-validator.md) | An old block's proposer led to another validator | Fixed |
| [B686](B686-a-tag-that-was-cut.md) | A phone showed part of a tag | Fixed |
| [B687](B687-a-pause-blamed-on-the-chain.md) | A node's own pause was shown as the chain's delay | Fixed |
| [B700](B700-ids-that-look-alike.md) | An id that changed unnoticed was paid again | In part |
| [B701](B701-a-comma-settled-by-another-row.md) | Another row settled what a comma meant | Fixed |
| [B702](B702-a-first-balance-with-a-comma.md) | A first balance of `1,000` was read as 1 | Fixed |
| [B703](B703-a-genesis-that-funds-a-public-key.md) | A real chain could fund a development wallet | In part |
| [B704](B704-again-paid-two.md) | `send --again` paid a refused try as well | Fixed |
| [B705](B705-an-end-that-was-learnt-elsewhere.md) | Without an id, an equal order is taken for a repeat | Fixed |
| [B706](B706-one-transfer-from-two-machines.md) | Commands that share nothing can sign one transfer | In part |
| [B707](B707-locks-on-nfs.md) | No payment could be made from NFS | Fixed |
| [B708](B708-ids-after-a-fork.md) | On the chain that follows a fork, every id was paid again | Fixed |
| [B709](B709-a-stale-node-and-a-lost-journal.md) | A stale node hid what a lost journal had paid | Fixed |
| [B720](B720-a-slow-nodes-proof.md) | The SDK's feed credited after a slow node had proof of a fork | In part |
| [B721](B721-a-fork-forgotten-by-a-kill.md) | A program that was killed just after it saw a fork credited again | In part |
| [B722](B722-a-mint-that-was-dropped.md) | A mint that the EVM chain dropped was not repeated | Fixed |
| [B723](B723-ids-that-look-the-same-in-the-sdk.md) | The queue paid an id again if its spelling changed unseen | Fixed |
| [B724](B724-a-restore-behind-a-pruning.md) | A queue that slept through a restore and a pruning went on | Fixed |
| [B725](B725-a-signal-and-a-hung-journal.md) | `pay` and `cancel` ignored their signal while the journal hung | Fixed |
| [B726](B726-an-order-made-of-getters.md) | `verifyReceipt` checked nothing if the order's fields were getters | Fixed |
| [B727](B727-a-pasted-development-address-in-the-sdk.md) | The SDK paid a development wallet's pasted address on a real chain | In part |
| [B728](B728-a-private-branch-beside-an-honest-node.md) | The SDK's feed credited a private branch, though another of its nodes showed the other | Fixed |
| [B729](B729-a-relayer-that-never-froze.md) | A relayer that knew of a fork did not freeze the bridge | Fixed |
| [B730](B730-forgetting-after-null-days.md) | `forgetAfterDays: null` made the queue pay ids again | Fixed |
| [B731](B731-refunds-paid-again-after-a-fork.md) | After a fork, every earlier refund was listed and paid again | In part |
| [B732](B732-refunds-of-the-old-vault.md) | `bridge refunds` listed an earlier vault's deposits | Fixed |
| [B733](B733-another-chains-cursor-in-the-sdk.md) | One start against another network wrote a false fork into the SDK's cursor | Fixed |
| [B734](B734-deposits-unread-before-a-halt.md) | After a fork, a deposit that the relayer had not read is never listed for a refund | Fixed |
| [B735](B735-a-tag-from-a-frozen-bridge.md) | A frozen bridge handed out tags, and a closed one was called forked | Fixed |
| [B736](B736-refunds-after-anothers-freeze.md) | If somebody else froze the bridge, `refunds` repeated paid refunds, and exited 0 with a short list | Fixed |
| [B737](B737-a-cancellation-in-another-spelling.md) | After a lost journal, the queue paid a cancelled order in another spelling | In part |
| [B760](B760-eras-under-a-mount.md) | Eras that a disk was mounted over were called lost | In part |
| [B761](B761-an-export-that-trusted-a-name.md) | An export counted a file that was cut short as saved | Fixed |
| [B762](B762-bad-sectors.md) | Rot that the disk reports was never healed | Fixed |
| [B763](B763-trains-on-an-old-kernel.md) | A kernel before 4.18 lost every train | Fixed |
| [B764](B764-a-rename-that-did-nothing.md) | A segment that was set aside could stay in the log | Fixed |
| [B765](B765-a-second-store.md) | An old release made a second store in a migrated home | Fixed |
| [B766](B766-an-export-from-a-copy.md) | `signer export` worked on a copy of a running home | Fixed |
| [B767](B767-small-untruths-in-the-pages.md) | Four small untruths in the pages | Fixed |
| [B768](B768-a-bad-sector-in-the-log.md) | A bad sector in the log fails every start | Open |
| [B770](B770-an-import-without-empty-blocks.md) | An import left out lost blocks that were empty | Fixed |
| [B771](B771-a-refused-migration.md) | A refused migration had already rewritten the signing record | Fixed |
| [B772](B772-forgetting-on-the-next-chain.md) | A home that was used again gave up the next chain's eras | Fixed |
| [B773](B773-an-import-that-needed-its-own-blocks.md) | An import needed the very blocks that it was to put back | Fixed |
| [B774](B774-a-newcomer-without-upstreams.md) | A newcomer that loses its store needs an upstream | In part |
| [B775](B775-leaving-a-read-only-disk.md) | Moving the eras off a read-only disk left a node that did not start | Fixed |
| [B776](B776-an-init-that-failed-halfway.md) | A founder's `init` that failed halfway could not be run again | Fixed |
| [B800](B800-a-leaver-that-fetched-no-more.md) | A validator that became a follower could wait for one body for ever | Fixed |
| [B801](B801-catching-up-on-one-core.md) | Catching up on one core | In part |
| [B655](B655-a-halt-on-a-chain-that-has-grown.md) | On a chain that has grown, under a third can halt everyone | Fixed |
| [B656](B656-one-old-key-halts-the-chain.md) | One key that has left, with liars under a third, halts every node | In part |
| [B665](B665-longer-epochs-free-a-deposit.md) | A change to longer epochs frees a deposit early | In part |
| [B668](B668-evidence-without-bound.md) | Evidence grows at no cost to the offender | Fixed |
| [B669](B669-turns-won-by-rotating.md) | Colluders can win turns, and keep a stolen key seated | In part |
| [B679](B679-a-starved-lane.md) | One client stops a node from forwarding others' transfers | Fixed |
| [B680](B680-work-that-costs-no-points.md) | One client takes the API's threads for almost no points | Fixed |
| [B681](B681-stalled-readers.md) | Stalled readers hold the kernel's memory outside every limit | Fixed |
| [B682](B682-a-cancellation-that-stays-behind.md) | Cancelling a transfer that has waited four slots often fails | Fixed |
| [B710](B710-a-watch-that-trusted-its-first-answer.md) | A watch trusted its first answer | Fixed |
| [B711](B711-pending-at-a-node-that-has-left.md) | A validator that had left called transfers pending for ever | Fixed |
| [B712](B712-a-batch-with-too-long-an-answer.md) | A payroll was paid, and its receipts could not be fetched | Fixed |
| [B713](B713-final-transfers-called-refused.md) | At its rate limit, a pipeline called final transfers refused | Fixed |
| [B810](B810-pruning-on-the-keepers-word.md) | A node prunes an era on its keepers' unchecked word | In part |
| [B811](B811-a-young-chain-begins-anew.md) | A young chain could begin anew under the same id | In part |
| [B812](B812-an-account-that-is-denied.md) | A lying node can deny an account in a statement | Open |
| [B813](B813-fee-now-behind-slow-leaders.md) | `fee_now` is too low while slow leaders cut short blocks | In part |
| [B814](B814-a-fork-that-is-found-too-late.md) | A real fork halts nobody once its epoch is retired | In part |
| [B815](B815-branches-that-never-meet.md) | After changes of seat, two branches may never meet | Open |
| [B816](B816-a-fork-behind-a-checkpoint.md) | A node cannot prove a fork from before its checkpoint until it has those headers | Open |
| [B817](B817-a-name-that-is-taken-first.md) | A stranger can block a join or a rotation | In part |
| [B818](B818-two-proposals-and-no-offence.md) | Two proposals are no offence if one closes an epoch of version 3 | Open |
| [B819](B819-a-false-last-part.md) | A hostile leader can waste a whole body's execution | Fixed |
| [B820](B820-replays-just-after-a-start.md) | Recorded datagrams are taken once more just after a restart | Open |
| [B821](B821-no-place-for-an-honest-askers-state.md) | Colluders can take all the places for kept states | Fixed |
| [B822](B822-secrets-in-the-wrong-place.md) | A secret that is typed in the wrong place can be printed or sent | In part |
| [B823](B823-five-that-stayed-behind.md) | Five validators of 1,200 fell behind for good | Open |
| [B825](B825-two-starts-after-a-power-cut.md) | A power cut as an epoch closes costs two starts | Fixed |
| [B826](B826-late-recoveries-with-no-known-cause.md) | Some simulated recoveries with changes of seat are late | Fixed |
| [B827](B827-a-dead-third-on-slow-links.md) | With a third dead on slow links, payers wait for over three slots | Open |
| [B828](B828-starved-leaders-are-skipped.md) | On starved hosts, live leaders are skipped | Open |
| [B829](B829-no-upgrade-one-by-one.md) | Builds with a wire before version 5 cannot be upgraded one by one | Open |
| [B830](B830-the-pause-before-shorter-beats.md) | The pause before shorter beats has two gaps | In part |
| [B831](B831-a-transfer-over-the-limit.md) | Batches and streams take a transfer of over 2,000 bytes | Fixed |
| [B832](B832-a-cut-that-leaves-no-trace.md) | A file of payments that is cut short can still be paid | In part |
| [B833](B833-a-feed-that-paused.md) | At the peak load, a feed's stream brought nothing for 5 s | Open |
| [B840](B840-replay-and-the-code-disagree.md) | The replayed spec and the code disagree in six places | Fixed |
| [B841](B841-rules-with-no-spec.md) | Some rules are in no specification | In part |
| [B842](B842-fault-tests-that-were-weakened.md) | Some fault tests were made easier after they failed | In part |
| [B843](B843-what-the-checkers-cannot-see.md) | The checkers and adversaries leave some rules untried | In part |
| [B844](B844-runs-that-were-never-made.md) | The promises are not shown at full scale on the present rules | Open |
| [B632](B632-blocks-that-only-leavers-hold.md) | Final blocks that only leavers held were never fetched again | Fixed |
| [B633](B633-a-forgotten-loss.md) | An archive forgot part of a loss, and said that it was whole | Fixed |
| [B634](B634-short-statements.md) | Statements left out transfers after bodies were fetched again | Fixed |
| [B636](B636-a-loss-from-before-the-start.md) | A follower never fetched a body that it knew was lost when it started | Fixed |
| [B637](B637-silence-taken-for-denial.md) | An archive denied paid transfers after its upstream was down | Fixed |
| [B639](B639-stuck-at-65536.md) | One flipped bit in a snapshot stopped a chain of one validator | Fixed |
| [B661](B661-endless-proofs.md) | A node that joined late gave receipts of 12 MB | Fixed |
| [B662](B662-proofs-over-a-handover.md) | Proofs that end in trailing headers were never shortened | Fixed |
| [B740](B740-a-lost-block-is-passed-over.md) | A node denied a paid transfer whose block it had lost | Fixed |
| [B741](B741-a-stale-count.md) | `tessel_lacking_blocks` read 0 at a node that had just lost blocks | Fixed |
| [B742](B742-caught-up-during-a-look-up.md) | A node that caught up during a look-up denied a paid transfer | Fixed |
| [B743](B743-a-sound-pack-called-damaged.md) | One failed read made the log call a sound pack damaged | Fixed |
| [B744](B744-a-keeper-denies-its-own-eras.md) | A validator that was fetching its eras again denied their transfers | Fixed |
| [B745](B745-receipts-after-a-flipped-bit.md) | After a flipped bit in the log, some receipts got 503 | Open |
| [B746](B746-an-era-in-many-pieces.md) | Of an era in over 128 pieces, the rest was never fetched | Fixed |
| [B747](B747-a-rotten-registry.md) | One flipped bit in the registry of seats stopped a chain of one validator | Fixed |
| [B748](B748-the-window-after-a-snapshot.md) | A node that takes a snapshot does not fetch the rest of its `keep_hours` | Fixed |
| [B777](B777-an-undoing-that-lost-an-import.md) | Undoing a `forget` did not save imported eras | Fixed |
| [B778](B778-a-backup-with-a-short-log.md) | A backup whose log was cut short was listed as sound | Fixed |
| [B779](B779-eras-copied-into-themselves.md) | A copied store copied its eras into themselves | Fixed |
| [B612](B612-a-date-that-cut-a-statement.md) | A date cut a statement short, or let older transfers in | Fixed |
| [B614](B614-an-id-taken-for-a-key.md) | Anyone could make `tessel receipt` deny a paid transfer | Fixed |
| [B622](B622-a-stale-home-node.md) | The Rust client kept to a first node that was behind | Fixed |
| [B623](B623-a-late-handover-called-a-lie.md) | A node that lacked a handover was called a liar | Fixed |
| [B624](B624-a-proxy-that-refuses-streams.md) | `pay` paid nothing through the manual's nginx without TLS | Fixed |
| [B626](B626-timeouts-that-were-not-kept.md) | Commands overran `--timeout` | Fixed |
| [B651](B651-a-checkpoint-that-did-not-bind.md) | A checkpoint of another branch was ignored | Fixed |
| [B654](B654-evidence-from-a-later-epoch.md) | A node that was behind called true evidence false, or kept it from its followers | Fixed |
| [B657](B657-a-retired-fork-shown-in-replay.md) | A node that replayed a retired epoch made others halt | Fixed |
| [B658](B658-a-number-with-its-last-holders-window.md) | A key that had left could mute the next holder of its number | Fixed |
| [B663](B663-an-old-offence-told-once.md) | An offence of a closed epoch was passed on once, or never | Fixed |
| [B664](B664-a-second-offender-uncounted.md) | A second offender set off no alert | Fixed |
| [B666](B666-beats-that-ran-out.md) | A vote for more blocks in a slot could stop an old chain for good | Fixed |
| [B667](B667-an-order-that-named-a-bystander.md) | One order aimed every validator at a bystander | In part |
| [B672](B672-a-closing-block-left-undecided.md) | A node from a checkpoint called a final block `undecided` for good | Fixed |
| [B673](B673-a-stranded-founder.md) | A founder that was down while the others changed keys never came back | In part |
| [B780](B780-a-slow-nodes-proof.md) | The Rust feed did not wait for a node that took half a second | In part |
| [B781](B781-a-watch-blind-to-forks.md) | A watch never looked for forks | In part |
| [B782](B782-questions-to-the-first-node-only.md) | `balance`, `history` and `receipt` took their first node's word | Fixed |
| [B783](B783-one-bad-gateway.md) | One 502 ended a command before it had sent anything | Fixed |
| [B784](B784-a-pipeline-that-outlived-its-owner.md) | A dropped pipeline went on sending | Fixed |
| [B785](B785-pins-of-nodes-never-asked.md) | Nodes were pinned to a chain that they had never named | Fixed |
| [B786](B786-two-branches-unseen.md) | The Rust feed credited a private branch while another listed node showed the other | Fixed |
| [B787](B787-a-halted-node-passed-over.md) | `send` and `pay` passed over a halted node, and said "paid" | Fixed |
| [B788](B788-a-fork-at-a-closing-block.md) | A Rust feed whose cursor was at a closing block took a fork for a false proof | Fixed |
| [B789](B789-a-feed-under-a-timeout.md) | A Rust feed under a timeout stopped in silence | Fixed |
| [B790](B790-a-handover-that-could-convict.md) | The Rust feed did not use its own handover to name the culprits | Fixed |
| [B791](B791-a-leaver-deaf-to-a-fork.md) | A validator that had left was deaf to the other branch of a fork | Fixed |
| [B792](B792-a-cursor-of-another-chain.md) | One start against another chain wrote a false fork into a Rust cursor | Fixed |
| [B793](B793-a-checkpoint-passed-by-retiring-keys.md) | A branch got past a checkpoint by retiring the keys that signed both | Fixed |
| [B794](B794-handovers-only-in-the-file.md) | The handovers of a later epoch's fork are only in `data/evidence` | Fixed |
| [B714](B714-a-lost-journal-and-other-terms.md) | An id that a lost journal paid is paid again with other terms | In part |
| [B834](B834-lost-headers-and-upstreams.md) | A validator does not fetch lost headers from its upstreams | Fixed |
| [B715](B715-payments-written-off.md) | A failing node turned the comparison with the chain off for good | Fixed |
| [B716](B716-a-backup-made-while-paying.md) | A journal that was copied while it paid can pay again once restored | Fixed |
| [B717](B717-a-row-equal-to-a-held-back-one.md) | A held-back row let an equal row be paid again | Fixed |
| [B718](B718-a-month-rewritten.md) | An id that a spreadsheet rewrote as a month or a decimal is paid again | Fixed |
| [B719](B719-a-plus-before-a-split-amount.md) | A plus hid that a comma had split an amount | In part |
| [B850](B850-a-wait-for-witnesses.md) | After a wide reboot the chain waits while anyone stays away | Open |
| [B851](B851-an-old-block-before-the-closing-one.md) | A validator that was epochs behind answered between two old blocks | Fixed |
| [B852](B852-a-second-question-on-the-slowest-links.md) | A power cut from which all return can take over five slots on the slowest links | Open |
| [B853](B853-a-lost-disk-counted-for-everyone.md) | A validator that had lost its disk counted towards everyone | Fixed |
| [B854](B854-a-founders-home-that-was-copied-away.md) | A founder's home stayed sure after a copy of it had run elsewhere | Fixed |
| [B855](B855-a-standing-word-for-a-new-record.md) | `never_restored` vouched for a record that was made or imported | Fixed |
| [B856](B856-a-risk-advised-first.md) | A wiped validator advised a risk where starting a peer would do | Fixed |
| [B860](B860-a-hurried-command-that-waited-for-the-genesis.md) | Hurrying a `send` that still waited for its genesis paid twice | Fixed |
| [B861](B861-rewritten-ids-in-one-direction.md) | Rounded ids and dates were recognized in one direction only | Fixed |
| [B862](B862-again-hid-another-commands-try.md) | `--again` hid another command's try, whose repeat then paid anew | Fixed |
| [B863](B863-a-receipt-that-nobody-read.md) | A `send` whose caller had died counted its receipt as shown | Fixed |
| [B864](B864-two-forms-of-an-id-together.md) | Two forms of one id were both paid if they came together | In part |
| [B865](B865-a-repeat-that-waited-its-turn.md) | A repeated `send` that waited its turn paid anew once it was hurried | Fixed |
| [B866](B866-a-look-up-with-no-lasting-home.md) | With no lasting home, an order after `tessel receipt` was called paid and was not | Fixed |
| [B867](B867-a-key-that-a-gateway-repeats.md) | The Rust client showed a URL's key if a gateway repeated it | Fixed |
| [B868](B868-a-first-row-taken-for-a-title.md) | A broken first row was taken for a title, and left unpaid | Fixed |
| [B869](B869-an-id-with-a-nonce-not-hurried.md) | A waiting `send --id --nonce` could not be hurried | Fixed |
| [B880](B880-a-branch-that-ends-below-the-start.md) | A Rust feed or watch missed a branch that ended below its start | In part |
| [B881](B881-the-sdks-watch-and-two-branches.md) | The SDK's watch compared no branches | Fixed |
| [B882](B882-the-next-node-was-not-compared.md) | The SDK's feed did not compare a page with the node that it turned to | Fixed |
| [B883](B883-a-denied-account-from-another-branch.md) | A Rust watch took a new address's payments from any node's branch | Fixed |
| [B884](B884-a-branch-far-ahead.md) | A Rust feed or watch missed a branch that was over 256 blocks ahead | Fixed |
| [B885](B885-a-denied-account-and-a-restart.md) | A watch that resumed missed a first deposit that one node had denied | Fixed |
| [B920](B920-a-keeper-started-as-a-follower.md) | A keeper that was started as a follower pruned its eras | Fixed |
| [B921](B921-a-checkpoint-in-a-lost-pack.md) | A node whose checkpoint was in a lost pack claimed a fork | Fixed |
| [B922](B922-backups-that-passed.md) | `history list` passed backups from which a node did not come back | Fixed |
| [B923](B923-a-move-off-a-failing-disk.md) | One bad sector kept the eras from moving off a failing disk | Fixed |
| [B924](B924-a-gap-that-peers-offered.md) | The log said that no peer had bodies that were being fetched | Fixed |
| [B925](B925-room-for-a-migration.md) | A migration did not look at the room on the disk of eras | Fixed |
| [B940](B940-a-key-in-the-search-box.md) | The pages' search sent a pasted secret key to the node | Fixed |
| [B900](B900-a-deposit-for-a-void-order.md) | A signed order that had become void paid its deposit | Fixed |
| [B901](B901-two-leavers-that-never-spoke.md) | Two leavers on two branches never found the fork | Fixed |
| [B902](B902-a-candidate-that-moved.md) | A candidate that moved was seated and never heard | Fixed |
| [B903](B903-a-deposit-frozen-without-end.md) | Endless epochs froze a deposit without end | Fixed |
| [B904](B904-a-genesis-that-the-sdk-refused.md) | The SDK and the black box refused every new chain | Fixed |
| [B870](B870-a-hurry-that-took-the-earlier-order.md) | A hurry took the earlier of two equal orders, whose repeat then paid a third time | Fixed |
| [B871](B871-a-rounded-id-that-seemed-to-count-up.md) | A rounded id was paid again if the id before it was known | Fixed |
| [B857](B857-a-wiped-starter-counted-itself.md) | A wiped starter counted itself towards everyone | Fixed |
| [B858](B858-a-standing-word-for-a-late-founder.md) | `never_restored` vouched for a founder's home that had been copied away | Fixed |
| [B859](B859-an-image-that-was-found-out.md) | One image that was found out kept everyone waiting after a power cut | Fixed |
| [B926](B926-a-mended-pack-without-its-last-certificate.md) | A node that had mended a lost pack could lead nobody past that handover | Fixed |
| [B927](B927-a-wrong-digit-in-what-was-given-up.md) | One flipped bit in `forget-below` made an archive delete eras | Fixed |
| [B928](B928-a-backup-that-named-the-original.md) | The check of a backup read the original store | Fixed |
| [B929](B929-an-export-that-needed-the-last-state.md) | One damaged recent body kept `history export` from saving anything | Fixed |
| [B930](B930-bodies-whose-places-are-lost.md) | A lost file of headers costs bodies that are sound on the disk | Fixed |
| [B931](B931-a-second-restart-after-going-back.md) | A validator that has gone back can need a second restart | Fixed |
| [B932](B932-zeros-on-the-way-to-the-eras.md) | A read that failed for a moment put zeros on the disk of eras | Fixed |
| [B933](B933-a-disk-of-eras-that-hangs-and-is-then-gone.md) | A node runs on if its disk of eras hangs at a start and then proves unmounted | Fixed |
| [B872](B872-a-hurry-that-is-refused.md) | One of two equal orders cannot be hurried while its command runs | Now the rule |
| [B887](B887-a-hung-node-and-a-stale-answer.md) | One hung node made `balance` stale, and `receipt` deny a payment | Fixed |
| [B888](B888-a-watch-that-waited-for-a-hung-node.md) | With a hung node and an unpaid address, a watch fell ever further behind | Fixed |
| [B889](B889-a-hung-spare-node.md) | A hung spare node delays a new client's first proof by 8 s | Fixed |
| [B941](B941-a-slow-reader-is-reset.md) | A steady reader of under 8 kB a second is cut off | In part |
| [B942](B942-cheap-transfers-slow-a-payroll.md) | In full blocks, stuck cheap transfers slow a payroll that offers far more | Fixed |
| [B890](B890-a-cursor-with-a-wrong-height.md) | A cursor with a wrong height makes the SDK note a false fork | Fixed |
| [B891](B891-old-statements-from-several-nodes.md) | Statements of old epochs are slow with several nodes | Fixed |
| [B892](B892-a-bridge-that-stayed-behind.md) | In one long soak the bridge stayed behind | In part |
| [B1010](B1010-scrapes-over-the-limit.md) | A client over its limits could have `/metrics` made without end | Fixed |
| [B1011](B1011-a-followers-clients-lost-their-place.md) | In full blocks a follower's clients lost their place in the queue | Fixed |
| [B1050](B1050-images-of-a-smaller-set.md) | Images of the founders forked a chain that had outgrown them | Fixed |
| [B1051](B1051-no-change-without-epochs.md) | Under version 7, a chain with no timed epochs could change nothing else | Fixed |
| [B1052](B1052-an-image-found-out-at-a-handover.md) | An image that was found out as an epoch closed kept everyone waiting | Fixed |
| [B1053](B1053-a-lost-probe-put-off-the-next.md) | A lost probe put off the next one | Fixed |
| [B1054](B1054-a-deputy-that-never-began.md) | Validators kept to a deputy that never began | Fixed |
| [B1055](B1055-a-standing-word-after-a-handover.md) | `never_restored` vouched for a stale home once it had crossed a handover | Fixed |
| [B950](B950-zeros-from-a-failed-read-in-a-fold.md) | A read that failed for a moment during a fold put zeros in the era | Fixed |
| [B951](B951-an-export-with-no-state.md) | With no state, an export called sound bodies damaged | Fixed |
| [B952](B952-backups-that-had-only-a-link.md) | `history list` passed backups that had only a link | Fixed |
| [B953](B953-a-folder-in-use-called-unused.md) | The log called a folder unused that held all the eras | Fixed |
| [B954](B954-an-approval-with-no-seat.md) | A key with no seat was told that it approves a change | Fixed |
| [B955](B955-an-export-from-a-read-only-disk.md) | `signer export` on a read-only disk gave no way on | Fixed |
| [B956](B956-a-move-that-left-two-files.md) | The runbook's move of a validator left two files behind | Fixed |
| [B970](B970-an-answer-beside-a-halted-node.md) | Commands answered beside a node that had proved a fork | Fixed |
| [B971](B971-one-lost-request.md) | One lost request made `balance` and `history` answer from a stale node | Fixed |
| [B972](B972-the-wrong-one-of-two-equal-deposits.md) | After a fork, `bridge refunds` listed the refunded one of two equal deposits | Fixed |
| [B973](B973-a-watch-and-a-far-node.md) | One healthy node far away kept a Rust watch behind | Fixed |
| [B974](B974-true-proofs-of-retired-epochs.md) | Clients refused true proofs from retired epochs for good | Fixed |
| [B975](B975-a-dearer-first-mint.md) | A bridge's first mint took more gas than the manual had promised | Fixed |
| [B976](B976-a-node-that-fails-slowly.md) | A node that failed slowly delayed every proof, and one that had been silent was not waited for again | Fixed |
| [B977](B977-a-stale-node-and-a-slow-one.md) | Beside a stale node, the SDK's feed never got a page from a slow one | Fixed |
| [B978](B978-a-proof-link-from-before-a-handover.md) | An account's page could offer a proof that `tessel verify` refused | Fixed |
| [B990](B990-an-error-that-named-the-paid-row.md) | An error told its user to rename the row that was paid | Fixed |
| [B991](B991-a-fork-that-a-call-kept-to-itself.md) | The queue threw `Forked`, and told no other node | Fixed |
| [B992](B992-payments-of-a-retired-epoch.md) | Once keys had changed, a journal could never learn of older payments | Fixed |
| [B1056](B1056-headers-ahead-of-a-needed-vote.md) | A validator that presumed a block still put old headers ahead of its votes | Fixed |
| [B1057](B1057-another-chain-at-the-same-addresses.md) | Another chain that calls the same addresses keeps a power cut from ending | Fixed |
| [B1058](B1058-zeros-from-a-disk-that-dropped-out.md) | A disk that dropped out during a move of the eras was copied as zeros | Fixed |
| [B957](B957-old-bodies-behind-rot-in-the-log.md) | Rot in the log costs the old bodies that were written after it | Fixed |
| [B979](B979-a-page-across-a-handover.md) | A feed stood for good if a spare node was behind a handover with trailing blocks | Fixed |
| [B1030](B1030-a-long-hold-on-a-full-core.md) | On a full core, a node that is catching up holds a transfer for longer than a slot | Open |
| [B1059](B1059-a-payroll-that-outbid-itself.md) | A payroll outbid itself | Fixed |
| [B1060](B1060-a-payroll-shuts-others-out.md) | On small blocks, one payroll shuts out other payers at its fee | Fixed |
| [B1061](B1061-a-lone-founder-began-anew.md) | A lone founder that lost its disk began a second chain | Fixed |
| [B1062](B1062-a-checkpoint-that-was-passed-over.md) | A validator with no store passed over the checkpoint that would bring it back | Fixed |
| [B1063](B1063-two-ways-to-miss-a-successor.md) | Two more ways for an image to miss its successors | Fixed |
| [B1070](B1070-a-second-rot-replaced-the-first.md) | A second rot in the log could destroy what the first had set aside | Fixed |
| [B1071](B1071-zeros-in-a-fold-with-no-link.md) | Where no link reached the eras, a read that failed during a fold still cost a body | Fixed |
| [B1072](B1072-an-earlier-copy-in-the-era.md) | A body stayed lost though its era had an earlier copy of it | Fixed |
| [B1073](B1073-unhealthy-until-a-restart.md) | A node stayed unhealthy after its damage had gone | Fixed |
| [B1074](B1074-an-upstream-that-is-starting.md) | A follower's advice was wrong if its upstream was up, but not yet caught up | Fixed |
| [B1075](B1075-a-copied-store-was-not-synced.md) | A power cut just after a move or a restore destroyed the store under new receipts | Fixed |
| [B1090](B1090-a-payroll-that-trickled.md) | A payroll that others outbid never raised its fee | Fixed |
| [B1091](B1091-a-copied-try.md) | After a restore, a new order was shown an old receipt | Fixed |
| [B1092](B1092-a-payroll-by-a-stale-balance.md) | One lost request made `pay` go by a stale balance | Fixed |
| [B1110](B1110-liars-that-vouch-for-each-other.md) | A liar that was listed twice could settle a transfer with retired keys | Fixed |
| [B1111](B1111-a-stale-answer-that-stood.md) | A client believed a second past for an epoch after its honest node had caught up | Fixed |
| [B1112](B1112-a-history-from-a-lagging-follower.md) | `tessel history` failed beside a good node | Fixed |
| [B1113](B1113-a-watch-at-a-bad-first-node.md) | A watch stayed with a bad node for half a minute or more | Fixed |
| [B1130](B1130-a-refusal-that-was-read-late.md) | A drill blames a node for a refusal that its own client read late | Open |
| [B1093](B1093-a-seal-that-could-not-follow-a-crowd.md) | In a crowd, a queue with nothing to spare paid nothing | Fixed |
| [B1094](B1094-max-fee-by-the-genesis.md) | The queue demanded a `maxFee` by fees that had been lowered | Fixed |
| [B1095](B1095-an-earlier-build-paid-again.md) | An earlier build paid ids again that this one had paid | Fixed |
| [B1114](B1114-a-cursor-above-the-last-block.md) | A paged statement had a hole if its next page came from a node that was behind | Fixed |
| [B1064](B1064-an-earlier-holder-passes-for-a-later-one.md) | A forgotten validator passed for a successor | In part |
| [B1076](B1076-going-back-to-bf61214a.md) | bf61214a took a newer store back, and pruned its last copies | Fixed |
| [B1077](B1077-a-manifest-that-was-not-broken.md) | A manifest that could not be read was called broken | Fixed |
| [B1078](B1078-an-import-with-no-snapshot.md) | An import refused a whole history if the snapshots were lost too | Fixed |
| [B1079](B1079-a-rotation-that-ended-too-soon.md) | The manual let a rotated node go while it had the last copies of old blocks | Fixed |
| [B1080](B1080-unavailable-before-a-checkpoint.md) | A node that started from a checkpoint answered 410 for blocks that it was about to fetch | Fixed |
| [B1115](B1115-one-lost-request-in-the-sdk.md) | One lost request made the SDK go by a stale node | Fixed |
| [B1065](B1065-a-true-proof-after-a-rotation.md) | Just after a rotation, a true balance was called false | Fixed |
| [B1066](B1066-bodies-that-the-search-misses.md) | The search can miss a body that is still on the disk | In part |
| [B1067](B1067-an-exit-that-blames-itself.md) | Damage to a block that is just becoming final ends the node, with the wrong reason | Fixed |
| [B1068](B1068-two-stale-checks.md) | Two checks of the black box blame nodes that are right | Fixed |
| [B1150](B1150-an-image-at-an-old-address.md) | An image at a validator's old address forked the chain | Fixed |
| [B1151](B1151-a-new-record-behind-an-archive.md) | The last resort in a stall forked a chain whose archive had every block | Fixed |
| [B1152](B1152-an-expiry-by-the-wrong-calendar.md) | After a change to more beats, an expired transfer was called unprovable | Fixed |
| [B1153](B1153-a-founder-with-one-dead-fellow.md) | A founder with no store waited for a fellow founder that was down | Fixed |
| [B1154](B1154-a-halted-node-that-told-nobody.md) | A halted node did not show its fork, in four cases | Fixed |
| [B1160](B1160-a-tag-that-was-not-requested.md) | A tagged payment passed for a request with no tag | Fixed |
| [B1161](B1161-ids-in-another-code-page.md) | A payroll was paid again once it was saved in another code page | In part |
| [B1162](B1162-a-statement-paid-as-a-payroll.md) | A statement was paid as a payroll | Fixed |
| [B1163](B1163-a-look-up-that-never-ended.md) | With two nodes, a payroll of many new payees never began | Fixed |
| [B1164](B1164-the-same-day-a-year-later.md) | An id that is a date was refused a year after the same day | Fixed |
| [B1180](B1180-a-denial-while-a-last-copy-is-unreadable.md) | A node denied a paid transfer while its last copy could not be read | In part |
| [B1181](B1181-a-restore-that-keeps-equal-files.md) | A store that was restored over itself, file by file, was not synced | Fixed |
| [B1182](B1182-an-index-of-blocks-that-were-given-up.md) | After blocks were given up, the index hid the transfers of those that took their heights | Fixed |
| [B1183](B1183-a-lost-body-cannot-be-given-up.md) | Operators could not give up a block whose body alone is lost | In part |
| [B1184](B1184-advice-to-delete-the-only-copy.md) | After a move of the eras, the log's advice could delete the only copy of a block | Fixed |
| [B1200](B1200-operate-hid-the-release.md) | `cargo xtask operate` hid from a story which release it was leaving | Fixed |
| [B1155](B1155-a-fork-with-no-way-to-it.md) | A halted validator with no old headers could not lead a peer to its fork | In part |
| [B1156](B1156-a-move-that-was-repeated.md) | Repeating a move set a live signing record aside | Fixed |
| [B1165](B1165-a-tag-that-has-been-a-float.md) | A tag that had been rounded through a float was paid | In part |
| [B1185](B1185-a-copy-that-was-judged-by-its-size.md) | The sound copy of a recent file was deleted, since the era's had the same size | Fixed |
| [B1186](B1186-rot-in-one-of-two-copies.md) | One wrong bit in `store/outgoing` stopped a lone validator, though its era had a sound copy | Fixed |
| [B1187](B1187-a-move-that-blamed-the-empty-disk.md) | A move off a full disk blamed the empty one | Fixed |
| [B1166](B1166-a-url-refused-as-an-id.md) | A URL was refused as an id, and a half-paid file no longer finished | Fixed |
| [B1167](B1167-an-id-that-has-been-a-float.md) | A long id that had been through a float was paid again | Fixed |
| [B1168](B1168-an-id-that-was-saved-twice.md) | A file that was saved twice was paid again | Fixed |
| [B1157](B1157-a-checkpoint-past-the-first-epoch.md) | A node passed over its own checkpoint if its config named one from after the first epoch | Fixed |
| [B1158](B1158-two-fetches-of-tlc.md) | Two steps of CI fetched TLC at once, and one failed | Fixed |
| [B1320](B1320-a-generated-client-returned-nothing.md) | A generated client returned nothing for a paid transfer | Fixed |
| [B1321](B1321-pages-that-misled.md) | The pages called a payment unpaid, repeated an old answer, and mislabelled signers | Fixed |
| [B1322](B1322-one-url-for-several-nodes.md) | Commands failed behind a load balancer | In part |
| [B1323](B1323-a-far-node-with-two-addresses.md) | The SDK never reached a far node whose name had two addresses | Fixed |
| [B1340](455-names-upstreams-and-stopping.md) | As process 1, a node lost a signal during its start | Fixed |
| [B1341](455-names-upstreams-and-stopping.md) | A stop left waiting clients with no answer | Fixed |
| [B1342](455-names-upstreams-and-stopping.md) | Only the first address of a name was tried | Fixed |
| [B1343](455-names-upstreams-and-stopping.md) | A follower stayed with a stalled upstream whose name had moved | Fixed |
| [B1344](455-names-upstreams-and-stopping.md) | Followers that listed each other handed transfers round | Fixed |
| [B1300](B1300-a-risk-beside-a-follower.md) | `vouch --accept-risk` forked a chain whose follower had every block | Fixed |
| [B1301](B1301-no-seat-to-give-up-among-four.md) | The runbook advised unseating a dead validator, which four cannot do | Fixed |
| [B1302](B1302-a-standing-word-after-a-handover.md) | `never_restored` did not vouch just after a handover | Fixed |
| [B1303](B1303-a-displaced-validator-kept-running.md) | A displaced validator kept running | In part |
| [B1345](456-why-a-node-is-slow.md) | A rolling reboot that waited for `/ready` could stop the chain | Fixed |
| [B1400](B1400-a-packers-word.md) | A node takes a packer's word that its transfers are packed | Fixed |
| [B1401](B1401-lanes-full-of-later-nonces.md) | Under overload, lanes filled with nonces that could not run | Partly fixed |
| [B1410](405-lean-lanes-among-1200.md) | Among 1,200, the slowest hosts cannot follow the peak | Partly fixed |
| [B1402](460-liars-against-lanes.md) | Liars can make the lanes seem crowded, which turned blame off | Fixed |
| [B1403](460-liars-against-lanes.md) | A packer can have every honest leader's block fetched whole | Partly fixed |
| [B1404](B1404-a-cancellation-in-a-stall.md) | With lanes, a cancellation in a stall always loses | Fixed |
| [B1450](495-getting-back-under-load.md) | A validator that was behind at a handover fetched every body that it had yet to make | Fixed |
| [B1470](B1470-the-first-cursor-of-another-chain.md) | The first cursor of another chain blamed the nodes | Fixed |
| [B1430](475-one-rule-for-ids.md) | Ordinary ids and files were refused | Fixed |
| [B1431](561-cut-files-and-rounded-ids.md) | A rounded number that is the next of a count is paid again | In part |
| [B1432](476-paying-orders.md) | A payer gave up when a record and an account were both due | Fixed |
| [B1433](476-paying-orders.md) | Orders were only "not final" when the funds had run out | Fixed |
| [B1475](508-one-path.md) | An order that became payable was never released | Fixed |
| [B1476](508-one-path.md) | A follower paced itself as for crowded lanes | Fixed |
| [B1477](508-one-path.md) | A follower's backlog could not be passed by a higher fee | Fixed |
| [B1420](422-carrying-and-answering-orders.md) | A transfer that was signed again with a new spending key was dropped for its old signing | Fixed |
| [B1421](423-a-new-chains-rules.md) | An early handover and a hung node made a balance stale | Fixed |
| [B1460](B1460-a-risk-beside-a-frozen-follower.md) | `vouch --accept-risk` forked a chain whose follower was frozen | In part |
| [B1445](488-datagrams-for-tunnels.md) | Full datagrams were lost in tunnels that drop fragments | Fixed |
| [B1446](488-datagrams-for-tunnels.md) | The simulator still sends a body's shard in one datagram | Open |
| [B1447](489-a-share-of-the-lanes.md) | One peer could flood the receiving thread with lanes' messages | Fixed |
| [B1485](B1485-claims-in-crowded-lanes.md) | A run that one rival can void keeps others out of crowded lanes | Open |
| [B1486](513-what-the-whole-suite-found-in-lanes.md) | A needed newcomer could not vote for 3.8 s | Fixed |
| [B1487](513-what-the-whole-suite-found-in-lanes.md) | Greetings were answered without limit | Fixed |
| [B1488](513-what-the-whole-suite-found-in-lanes.md) | One payroll stopped itself on small blocks | Fixed |
| [B1489](513-what-the-whole-suite-found-in-lanes.md) | Slow leaders lost twelve rounds in a row after a partition | Fixed |
| [B1495](520-a-second-reading-of-the-lanes.md) | One packer could silence every complaint | Fixed |
| [B1496](520-a-second-reading-of-the-lanes.md) | A stranger's signing took an honest node's room in a lane | Fixed |
| [B1497](520-a-second-reading-of-the-lanes.md) | A transfer that was handed over twice went round until it was spent | Fixed |
| [B1498](520-a-second-reading-of-the-lanes.md) | One validator can have every transfer spread in every lane | Fixed |
| [B1499](520-a-second-reading-of-the-lanes.md) | Orders pass a strict lane without limit | Fixed |
| [B1530](545-a-validator-that-knows-it-is-slow.md) | A lagging validator checked the newest block's batches first, and never got to the next one's | Fixed |
| [B1531](546-late-because-the-chain-is.md) | On a slow chain, clients send each transfer to five nodes | Partly fixed |
| [B1490](513-what-the-whole-suite-found-in-lanes.md) | Lanes cannot do without repair | Open |
| [B1501](530-tests-that-failed-by-chance.md) | The checker blamed a refusal that rested on a block which a crash had kept from being reported | Fixed |
| [B1502](530-tests-that-failed-by-chance.md) | A question failed at a lone node that was catching up for a moment | Fixed |
| [B1540](550-judging-wallets-and-not-nodes.md) | An overload of wallets that call many nodes is not all paid | Fixed |
| [B1541](408-an-overload-that-feeds-itself.md) | Near the hosts' limit, an overload lowers what is paid | In part |
| [B1542](550-judging-wallets-and-not-nodes.md) | Junk fills a lane until that turns strict | Open |
| [B1822](408-an-overload-that-feeds-itself.md) | Old junk that was sent again passed a strict lane | Fixed |
| [B1823](408-an-overload-that-feeds-itself.md) | Copies that waited together at a packer were all spread | Fixed |
| [B1825](408-an-overload-that-feeds-itself.md) | Forged transfers that were withdrawn used up a wallet's credit | In part |
| [B1826](408-an-overload-that-feeds-itself.md) | Packers that made the lanes seem busy detained parcels for over 10 s | In part |
| [B1840](409-the-final-runs-among-1200.md) | Honest blocks become valid late in one random scenario of 320 | Open |
| [B1841](409-the-final-runs-among-1200.md) | A handover can remove an honest validator that is present | Open |
| [B1560](560-a-strangers-trial-of-orders.md) | Orders that had lost their header were paid again as ids | Fixed |
| [B1561](560-a-strangers-trial-of-orders.md) | The SDK stayed with a balancer's node that lags | In part |
| [B1562](560-a-strangers-trial-of-orders.md) | The SDK gave a receipt for a change that named no setting | Fixed |
| [B1563](616-two-more-ways-to-pay-an-order-again.md) | A chain that is founded after a fork pays orders again | In part |
| [B1770](616-two-more-ways-to-pay-an-order-again.md) | One payment is made both as an order and by an id | In part |
| [B1790](620-what-one-node-serves-in-the-end.md) | Among 100 million accounts at the peak, waits rose to 17 s in the fifth minute | Open |
| [B1564](563-slow-failovers.md) | A node that has just taken a seat over drops a deputy's block | Open |
| [B1565](563-slow-failovers.md) | A needed voter that cannot get a cited batch loses round after round | In part |
| [B1550](557-joining-under-load.md) | A follower paced a large snapshot as if its stream were a slow link | Fixed |
| [B1580](565-terms-as-built.md) | A dragging incumbent keeps some transfers waiting for 10 s | Open |
| [B1581](565-terms-as-built.md) | Hostile lanes keep some transfers from an honest incumbent for 20 s | Open |
| [B1582](565-terms-as-built.md) | A packer can still frame an incumbent | Open |
| [B1590](570-attacks-on-terms-as-built.md) | A successor that sends no body gets opening after opening | Fixed |
| [B1591](570-attacks-on-terms-as-built.md) | A successor's debts outlive its skipped opening | Fixed |
| [B1592](570-attacks-on-terms-as-built.md) | Leaders that withheld their blocks made honest validators slow | Fixed |
| [B1593](570-attacks-on-terms-as-built.md) | A packer can use up an incumbent's tries for a batch | Fixed |
| [B1594](570-attacks-on-terms-as-built.md) | Any validator can make a leader ask for batches that do not exist | Fixed |
| [B1595](570-attacks-on-terms-as-built.md) | An incumbent can hold a wallet to one transfer at a time | Open |
| [B1810](626-recovery-with-lanes.md) | Accepted transfers are lost beside saboteurs on slow links | Fixed |
| [B1600](changed-tests/after-slow-validators.md) | The simulator's nameless validators all stopped when one was ejected | Fixed |
| [B1750](610-an-operators-first-day.md) | A standby refused to approve a change | Fixed |
| [B1751](610-an-operators-first-day.md) | A node blamed its network after its signer had been away | Fixed |
| [B1752](610-an-operators-first-day.md) | A slow remote signer was no cause of slowness | Fixed |
| [B1700](600-the-release-checked.md) | `upgrade_halted` could not fork a chain of 71f73975 | Fixed |
| [B1701](600-the-release-checked.md) | A file of ids like dates took a millisecond a row, outside `--timeout` | In part |
| [B1702](600-the-release-checked.md) | The siege's `crowding` overlooks answers that come in fragments | Open |
| [B1703](600-the-release-checked.md) | The SDK's feed began a long proof anew in each turn, if a handover came just before it | In part |
| [B1820](628-a-second-reading-of-the-checker.md) | The checker believed a false refusal for a setting, and a false repeat | Fixed |
| [B1821](628-a-second-reading-of-the-checker.md) | The checker took any term in a header | Fixed |
| [B1824](628-a-second-reading-of-the-checker.md) | A packer can turn each transfer back once, and is never avoided | Open |
| [B1850](605-every-promise-and-its-check.md#the-final-code) | A transfer was paid though every validator held its dearer cancellation | Fixed, as B2033 |
| [B1827](B1827-a-false-signature-costs-a-parcels-honest-copies.md) | A false signature costs a parcel's honest copies | Open |
| [B2000](B2000-forked-workers-made-one-key.md) | Forked Python workers all made the same secret key | Fixed |
| [B2001](B2001-a-column-that-turned-orders-off.md) | A column `ID` turned a file's orders off | Fixed |
| [B2002](B2002-an-id-paid-again-as-an-order.md) | An id was paid again as an order, with its journal there | In part |
| [B2003](B2003-a-slow-clock-blinded-the-sdk.md) | A clock that was 10 ms slow blinded the SDK, and its feed credited a forked deposit | Fixed |
| [B2004](B2004-a-null-tag-proved-a-paid-order-failed.md) | The SDK took a proof of failure for an order that was paid | Fixed |
| [B2005](B2005-a-signal-cost-python-a-block.md) | Python's `deposits` skipped a block when a signal's handler raised | In part |
| [B2006](B2006-false-passed-for-a-tag.md) | Python paid `tag=False` under the tag 0 | Fixed |
| [B2008](B2008-judged-by-an-old-state.md) | A node that had just restarted took what the final state forbade | Fixed |
| [B2009](B2009-a-page-passed-a-checkpoint.md) | A page of the feed from another past passed a checkpoint | In part |
| [B2010](B2010-a-check-that-passed-short-funds.md) | `pay --check` passed orders that the wallet could not cover | In part |
| [B2011](B2011-two-runs-that-were-both-first.md) | Two runs of one order both said that they were first | In part |
| [B2012](B2012-an-approval-outlived-a-change.md) | A void approval completed a later change of fees | In part |
| [B2013](B2013-the-pages-showed-a-cancellation-as-paid.md) | The pages showed a cancelled order as paid, and gave a wage an order's number | In part |
| [B2014](B2014-one-payee-stopped-the-sdks-queue.md) | One payee that required tags stopped the SDK's whole queue | In part |
| [B2014](B2014-one-row-held-up-a-file-of-ids.md) | One payee that requires tags held up a file of ids | In part |
| [B2015](B2015-a-first-file-paid-nothing.md) | An account's first file of orders paid nothing at a distance | Fixed |
| [B2016](B2016-an-expired-order-was-waited-for.md) | An expired order was waited for, with wrong advice | Fixed |
| [B2016](B2016-the-sdk-waited-for-an-expired-order.md) | The SDK waited for an order that had expired | Fixed |
| [B2017](B2017-a-payer-flooded-a-proxy.md) | A payer flooded a proxy that limits its rate | Fixed |
| [B2018](B2018-a-call-stopped-every-greenlet.md) | One Python call stopped a whole gevent worker | In part |
| [B2019](B2019-a-tagged-address-was-called-a-typo.md) | A good address with a tag was called a typing mistake | Fixed |
| [B2020](B2020-cancelled-requests-ended-a-proxys-connection.md) | 21 cancelled requests ended a proxy's whole HTTP/2 connection | Fixed |
| [B2021](B2021-readers-of-full-blocks-evict-each-other.md) | Readers of full blocks evict each other | Open |
| [B2022](B2022-a-follower-that-starts-far-behind-holds.md) | A follower that starts far behind holds a transfer for two slots | Open |
| [B2023](B2023-a-dropped-transfer-with-no-sender.md) | A dropped transfer's look-up lacked its `sender` | Fixed |
| [B2024](B2024-one-node-drained-the-relayer.md) | One lying node made a deposit cost the relayer 22 times the gas | Fixed |
| [B2025](B2025-a-hung-watcher-stopped-mints.md) | One hung watcher, or one pause, stopped all mints for seven times as long | Fixed |
| [B2026](B2026-a-minting-relayer-saw-no-fork.md) | The relayer did not see a fork while it had deposits to mint | Fixed |
| [B2027](B2027-redeem-refused-a-small-receipt.md) | `bridge redeem` refused a small receipt | Fixed |
| [B2028](B2028-a-wage-spoiled-the-refunds.md) | A wage to the vault made the file of refunds unpayable | Fixed |
| [B2030](B2030-orders-held-for-good.md) | A node said `pending` to funded orders, and never paid them | Fixed |
| [B2031](B2031-an-unfunded-order-held-up-the-rest.md) | One unfunded order held up its account's later ones, and its own cancellation | Fixed |
| [B2032](B2032-a-replaced-key-blocked-orders.md) | A spending key that had been replaced still blocked its account's orders | Fixed |
| [B2033](B2033-cancelled-payments-were-paid.md) | Cancelled payments were paid | In part |
| [B2034](B2034-empty-blocks-beside-a-backlog.md) | Beside a lying third, honest leaders cut empty blocks while thousands of transfers waited | In part |
| [B2035](B2035-after-a-stall-the-backlog-drains-slowly.md) | After a stall the backlog drains slowly | Open |
| [B2036](B2036-a-wallet-that-uses-several-nodes-waits-long.md) | A wallet that uses several nodes waits long after each gap | Open |
| [B2040](B2040-a-risk-at-a-signer.md) | At a signer, `--accept-risk` skipped its guard | Fixed |
| [B2041](B2041-a-standby-lacked-nothing.md) | A standby said that it lacked nothing, and replacing disks by the manual lost old blocks | Fixed |
| [B2042](B2042-the-kept-block-stayed-on-the-standbys.md) | Kills alone stopped the chain for good, since the kept block stayed on the standbys | Fixed |
| [B2043](B2043-a-new-record-with-blank-marks.md) | A signer that had lost its record in a stall could not be given a new one | Fixed |
| [B2044](B2044-a-signer-an-epoch-ahead-of-its-node.md) | A brief cut at a handover left the signer an epoch ahead of its active node | In part |
| [B2045](B2045-a-hung-disk-kept-the-seat.md) | An active node whose disk hung kept the seat | Fixed |
| [B2047](B2047-ready-without-its-signer.md) | `/ready` was 200 while the seat's signer was down | Fixed |
| [B2048](B2048-an-intact-signer-called-old.md) | `vouch` called an intact signer's disk old | Fixed |
| [B2049](B2049-founders-behind-signers.md) | A chain whose founders began behind signers stayed on the old rules | In part |
| [B2050](B2050-a-standby-never-pruned.md) | A standby never pruned | Fixed |
| [B2051](B2051-a-late-takeover-after-an-outage.md) | After an outage of both nodes, a takeover waited up to a minute | Fixed |
| [B2052](B2052-a-distant-standby-suspected-a-leak.md) | A distant standby said that the key may have leaked | Fixed |
| [B2060](B2060-a-state-with-orders-never-came.md) | Once many wallets had paid an order, a node never got the state | In part |
| [B2062](B2062-validators-that-return-together-vote-long-after-they.md) | Validators that return together vote long after they are level | Open |
| [B2063](B2063-rounds-are-lost-after-an-epoch-ends.md) | Rounds are lost after an epoch ends in a partition | Open |
| [B2064](B2064-a-brief-full-disk.md) | A disk that was nearly full for seconds cost a node the day's blocks | Fixed |
| [B2065](B2065-a-rewound-store-forgot.md) | A rewound store forgot what it must keep | Fixed |
| [B2066](B2066-upgraded-validators-paid-nothing.md) | An upgraded validator paid nothing while few others had upgraded | In part |
| [B2067](B2067-the-last-old-leader-lost-its-blocks.md) | The last validator on 0.3.0 lost the blocks that it led | Fixed |
| [B2068](B2068-going-back-destroyed-the-state.md) | One start of 0.3.0 destroyed a node's state, and only then was refused | In part |
| [B2069](B2069-one-payees-settings-stop-a-payer-of-030.md) | One payee's settings stop a payer of 0.3.0 | Open |
| [B2070](B2070-release-030-can-give-no-seat-order-under.md) | Release 0.3.0 can give no seat order under version 9 | Open |
| [B2100](B2100-a-changed-id-with-another-amount.md) | A changed id with a corrected amount was paid a second time | Fixed |
| [B2101](B2101-a-tag-under-another-name.md) | A tag under another name was dropped | Fixed |
| [B2102](B2102-stale-answers-taken-as-current.md) | A node that was cut off was believed about the present | In part |
| [B2120](B2120-pythons-balance-gave-up-at-once.md) | Python's `balance` gave up after 0.3 s, whatever its timeout | Fixed |
| [B2140](B2140-a-standby-knew-nothing-of-a-fork.md) | A standby did not learn that its active node had halted on a fork | In part |
| [B2141](B2141-needless-changes-of-node-on-slow-links.md) | On slow links the signer changed nodes for nothing | Fixed |
| [B2200](B2200-a-clock-set-back-froze-a-validator.md) | A validator whose clock was put right stood still for the size of the step | Fixed |
| [B2201](B2201-a-standby-believed-a-jumped-clock.md) | Seats behind remote signers believed a clock that had jumped | Fixed |
| [B2202](B2202-stale-for-ten-slots.md) | On a quiet chain, a node answered for ten slots after it knew that it was behind | Fixed |
| [B2203](B2203-a-busy-chain-that-is-ahead.md) | A busy chain that is ahead of its clocks runs at a quarter of its pace | Open |
| [B2300](B2300-an-image-of-a-remote-signer-can-sign.md) | An image of a remote signer can sign a conflict | Open |
| [B2301](B2301-a-higher-fee-does-not-always-go-first.md) | A higher fee does not always go first in lanes | Open |
| [B2302](B2302-a-repeat-of-an-old-order-can-fail.md) | A repeat of an old order can fail to get its receipt | Open |
| [B2303](B2303-the-sdk-has-no-brake-on-repeats.md) | The SDK has no brake on repeats of paid orders | Open |
| [B2304](B2304-orders-were-slow-to-get-receipts-while.md) | Orders were slow to get receipts while a key was replaced | Open |
| [B2305](B2305-going-back-to-030-loses-old-balances.md) | Going back to 0.3.0 loses old balances from before a gap | Open |
| [B2306](B2306-two-takeovers-stalled-for-a-minute.md) | Two takeovers stalled for a minute | Open |
| [B2307](B2307-a-disk-can-still-fill.md) | A disk can still fill | Open |
| [B2308](B2308-an-honest-validator-is-not-voting.md) | An honest validator is not voting at the end of a simulation | Open |
| [B2310](B2310-a-chain-paid-nothing-after-a-client-fell.md) | A chain paid nothing after a client fell behind | Open |
| [B2311](B2311-transfers-wait-longer-while-releases-are-mixed.md) | Transfers wait longer while releases are mixed | Open |
| [B2312](B2312-past-its-limit-of-connections-a-node-serves.md) | Past its limit of connections a node serves much less | Open |
| [B2313](B2313-a-node-can-misjudge-why-it-is-slow.md) | A node can misjudge why it is slow | Open |
| [B2314](B2314-a-path-that-narrows-loses-wide-shards.md) | A path that narrows loses wide shards | Open |
| [B2315](B2315-the-units-do-not-wait-for-a-right.md) | The units do not wait for a right clock | Open |
| [B2316](B2316-strangers-can-keep-a-node-from-its-signer.md) | Strangers can keep a node from its signer | Open |
| [B2317](B2317-a-signers-hostile-node-can-approve-changes.md) | A signer's hostile node can approve changes | Open |
| [B2318](B2318-a-validator-that-never-votes-is-paid.md) | A validator that never votes is paid | Open |
| [B2319](B2319-a-burst-waits-for-over-three-slots.md) | A burst waits for over three slots | Open |
| [B2320](B2320-an-accepted-transfer-is-unpaid-for-15-slots.md) | An accepted transfer is unpaid for 15 slots at a light load | Open |
| [B2321](B2321-junk-can-be-aimed-at-one-wallets-lane.md) | Junk can be aimed at one wallet's lane | Open |
| [B2322](B2322-a-leader-and-a-packer-can-pass.md) | A leader and a packer can pass a lane's limits | Open |
| [B2323](B2323-an-incumbent-can-censor-in-blocks-that-are.md) | An incumbent can censor in blocks that are a fifth full | Open |
| [B2046](B2046-a-standby-found-no-peer.md) | A standby knew only the first addresses, and found no peer | Fixed |
| [B2061](B2061-statements-repeated-every-order.md) | Scattered order numbers slowed every old balance, and were saved again and again | In part |
| [B2205](B2205-one-slow-clock-all-but-stops-a-chain.md) | One slow clock all but stops a chain that needs it | Open |
| [B2204](B2204-among-four-a-stolen-key-keeps-its-seat.md) | Among four a stolen key keeps its seat by convicting itself | Open |
| [B2255](B2255-a-founder-that-leaves-never-forwards-its-pending.md) | A founder that leaves never forwards its pending transfers | Open |
| [B2256](B2256-a-withdrawn-approval-is-used-after-a-takeover.md) | A withdrawn approval is used after a takeover | Open |
| [B2325](B2325-a-node-that-lies-to-its-signer-costs.md) | A node that lies to its signer costs the seat its votes | Open |
| [B2326](B2326-small-faults-of-the-status.md) | Small faults of the status | Open |
| [B2121](B2121-a-paused-reader-missed-a-fork.md) | A pause of the reader made its feed credit a deposit after a fork | Fixed |
| [B2122](B2122-the-guard-against-old-orders-failed-open.md) | The SDK's guard against old orders failed open | In part |
| [B2123](B2123-pythons-balance-came-from-a-stale-node.md) | Python's `balance` gave a stale node's answer, after it had verified a later one | In part |
| [B2124](B2124-made-up-tags-stopped-the-relayer.md) | Deposits with made-up tags stopped the relayer | Fixed |
| [B2206](B2206-a-change-of-settings-was-made-twice.md) | A change of settings was made twice | Fixed |
| [B2207](B2207-a-payroll-crawled-at-an-upgraded-validator.md) | A payroll crawled at an upgraded validator | In part |
| [B2208](B2208-a-node-that-wakes-answers-from-its-old-state.md) | A node that wakes from a pause answers from its old state | Open |
| [B2210](B2210-a-private-receipt-was-taken-for-the-first-place.md) | The checker took a liar's receipt for a transfer's true place | Fixed |
| [B2211](B2211-simulated-stores-forgot-the-way-to-a-fork.md) | Simulated nodes forgot the way to a fork, and the checker missed their halt | Fixed |
| [B2212](B2212-a-node-passed-a-fork-that-it-held.md) | A node could come to a fork whose proof it held, and go on | In part |
| [B2230](B2230-an-order-paid-again-at-a-lagging-node.md) | A final order was paid again as an id if the first node lagged | In part |
| [B2231](B2231-a-retried-id-beside-an-order.md) | An id whose first try had failed was paid beside a final order | Fixed |
| [B2232](B2232-an-unseen-send-paid-again-as-an-order.md) | A `send` whose end nobody saw was paid again as an order | Fixed |
| [B2233](B2233-an-id-of-a-spending-key-after-a-fork.md) | After a fork, an id that a spending key had paid was paid again | In part |
| [B2234](B2234-send-with-an-orders-nonce.md) | `send --nonce` signed orders and changes of settings | Fixed |
| [B2235](B2235-the-latest-proof-was-thrown-away.md) | The latest proof was found, and then thrown away | Fixed |
| [B2236](B2236-one-unpaid-order-of-eighty.md) | `pay --json` listed one unpaid order of eighty | Fixed |
| [B2237](B2237-a-check-that-ignored-the-reserve.md) | `pay --check` ignored a spending key's reserve | Fixed |
| [B2238](B2238-an-old-refusal-ended-a-wait.md) | A look-up with `wait_ms` gave an old refusal at once | Fixed |
| [B2239](B2239-a-fast-clock-hid-refusals.md) | A client whose clock was fast got no true refusal | Fixed |
| [B2240](B2240-a-cold-order-that-moved-nothing.md) | `transfer submit` did not say that an order was paid earlier, or ended late | Fixed |
| [B2250](B2250-a-rewound-node-showed-the-handover.md) | A rewound node showed the handover that was given up | In part |
| [B2251](B2251-a-node-far-from-its-signer-quit.md) | A node that was far from its signer quit its session again and again | In part |
| [B2252](B2252-a-backup-strands-a-founder.md) | A backup strands a founder that an empty store would not | Open |
| [B2253](B2253-a-signers-restart-grew-with-the-chain.md) | A signer's restart took a round trip for each epoch of the chain | In part |
| [B2007](B2007-a-validator-can-spend-its-deposit.md) | A validator can spend its deposit as a fee | Open |
| [B2327](B2327-small-faults-of-the-clients.md) | Small faults of the clients | Open |
| [B2260](B2260-a-tag-in-camel-case-was-dropped.md) | A tag under `destTagId` was dropped | Fixed |
| [B2261](B2261-an-old-proof-passed-short-funds.md) | An old proof passed short funds | In part |
| [B2262](B2262-a-rerun-behind-a-limit-took-minutes.md) | A rerun behind a limit took minutes | In part |
| [B2263](B2263-pay-gave-up-at-a-restart.md) | `pay` of orders gave up at a node's restart | Fixed |
| [B2264](B2264-check-passed-rows-that-are-refused.md) | `pay --check` passed rows that are refused | In part |
| [B2265](B2265-a-cancelled-row-stopped-the-file.md) | A cancelled row stopped the whole file | Fixed |
| [B2266](B2266-no-fork-seen-among-made-up-tags.md) | The relayer did not see a fork while it looked tags up | Fixed |
| [B2267](B2267-refused-rows-make-good-ones-buy-records.md) | A run of refused rows makes the good ones each buy a record (open) | Open |
| [B2270](B2270-vouch-ignored-the-standbys-store.md) | A plain `vouch` at a signer ignored the stores of the seat's own nodes | Fixed |
| [B2271](B2271-the-closing-certificate-died-with-the-signer.md) | The closing certificate is lost when the signer restarts | Open |
| [B2272](B2272-an-override-ignores-a-later-standby.md) | An override ignores a standby that was admitted after the signer's image | Open |
| [B2280](B2280-a-fork-hung-a-greenlets-call.md) | A fork hung a greenlet's call in the parent | Fixed |
| [B2281](B2281-a-node-in-maintenance-slowed-every-command.md) | One node in maintenance slowed every command | In part |
| [B2282](B2282-the-queue-blames-the-present-key.md) | The SDK's queue blames the present spending key, and then pays | Open |
| [B2290](B2290-a-paid-file-is-called-unpaid.md) | With a node that lags by a moment, a paid file is called unpaid | Open |
| [B2291](B2291-a-stall-hides-a-paid-files-receipts.md) | A stall hides a paid file's receipts, and a frozen node fails a short timeout | Open |
