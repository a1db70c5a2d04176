# The journal by subject

[The front page](README.md#start-here) has the main decisions, and [its index by number](README.md#decisions) sums each entry up, and says whether it still holds.

## Safety, forks and evidence

- [What Tessel takes from the papers](01-what-we-take-from-the-papers.md) (1)
- [Finding a fork without searching for it](02-finding-forks.md) (2)
- [Forks and kills on real processes](19-fork-and-crash-drills.md) (19)
- [Validity, and what an uncertified block may cost](33-validity.md) (33)
- [What can be held against a steward](47-old-news.md) (47)
- [A fork that only a client sees](50-a-fork-that-only-a-client-sees.md) (50)
- [What a Rust feed asks its other nodes, and how long it waits](320-asking-the-other-nodes.md) (320)
- [Which handovers beside the evidence count](721-handovers-beside-evidence.md) (721)

Bugs: [B7](B07-a-halt-is-forgotten.md), [B20](B20-a-stray-block-hides-a-fork.md), [B132](B132-evidence-denied-after-a-restart.md),
[B156](B156-true-blocks-hid-a-forked-one.md), [B160](B160-an-offence-that-stopped-spreading.md), [B241](B241-evidence-without-its-handovers.md),
[B260](B260-a-block-after-a-known-fork.md),
[B653](B653-a-restore-that-erased-evidence.md), [B668](B668-evidence-without-bound.md), [B814](B814-a-fork-that-is-found-too-late.md),
[B815](B815-branches-that-never-meet.md), [B816](B816-a-fork-behind-a-checkpoint.md), [B818](B818-two-proposals-and-no-offence.md),
[B651](B651-a-checkpoint-that-did-not-bind.md), [B654](B654-evidence-from-a-later-epoch.md), [B657](B657-a-retired-fork-shown-in-replay.md),
[B663](B663-an-old-offence-told-once.md), [B664](B664-a-second-offender-uncounted.md), [B791](B791-a-leaver-deaf-to-a-fork.md),
[B793](B793-a-checkpoint-passed-by-retiring-keys.md),
[B794](B794-handovers-only-in-the-file.md), [B1154](B1154-a-halted-node-that-told-nobody.md), [B1155](B1155-a-fork-with-no-way-to-it.md).

## Rounds, votes and timers

- [Paired slots](23-paired-slots.md) (23)
- [Recovery with lanes](626-recovery-with-lanes.md) (626)
- [Late without an adversary](28-late-without-an-adversary.md) (28)
- [Forgetting, and clocks](40-forgetting-and-clocks.md) (40)
- [Rounds, or windows](52-rounds-or-windows.md) (52)
- [Timers that a third cannot turn](55-timers.md) (55)
- [Attacking the rounds](64-attacking-the-rounds.md) (64)
- [The round that a resumer finds](78-the-round-that-a-resumer-finds.md) (78)
- [Room under attack, and a third that is slow](79-room-under-attack.md) (79)
- [Each clause switched off](80-each-clause-switched-off.md) (80)
- [Dead leaders: deputies, and no list of who is up](119-deputies.md) (119)
- [Collectors near a quorum, whose claims cannot be checked](120-hubs.md) (120)
- [Taking the body out of the round](121-taking-the-body-out-of-the-round.md) (121)
- [Twenty beats and 8 MB for new chains](125-twenty-beats.md) (125)
- [attacking the deputies and the hubs](160-attacking-deputies-and-hubs.md) (160)
- [recovery with twenty beats](161-recovery-with-twenty-beats.md) (161)
- [Lean deadlines](163-lean-deadlines.md) (163)
- [Among 1,200, with bodies in parts](165-among-1200-with-parts.md) (165)
- [The final rules among 1,200](166-the-final-rules-among-1200.md) (166)
- [Forty thousand fresh scenarios](167-forty-thousand-scenarios.md) (167), and [the blocks that no store held](250-the-blocks-that-no-store-held.md) (250)
- [Three hundred on crowded hosts](283-three-hundred-on-crowded-hosts.md) (283)
- [Runs of bad leaders](284-runs-of-bad-leaders.md) (284)
- [Hops that were wasted, and two ideas against saboteurs](385-hops-that-were-wasted.md) (385)
- [Terms: one leader until enough validators complain](425-terms.md) (425)
- [Attacks on terms](426-attacks-on-terms.md) (426)
- [Terms as built, and measured beside a leader in each round](565-terms-as-built.md) (565), with B1580 to B1582
- [Attacks on terms as built, and on declining](570-attacks-on-terms-as-built.md) (570), with B1590 to B1595

Bugs: [B31](B31-a-lost-block-after-eight-skips.md), [B53](B53-old-strikes.md), [B54](B54-late-with-nobody-byzantine.md),
[B55](B55-one-restart-on-slow-links.md), [B56](B56-over-three-slots.md), [B61](B61-colluders-on-slow-links.md),
[B78](B78-a-leader-that-restarts-in-its-round.md), [B79](B79-a-quick-reboot-on-slow-links.md), [B80](B80-needed-while-sitting-out.md),
[B81](B81-a-keep-certificate-for-one.md), [B82](B82-a-plea-to-half.md), [B83](B83-restarts-in-a-skip-out.md),
[B85](B85-overload-sets-off-the-hurry.md), [B100](B100-a-lost-entry-vote.md), [B102](B102-behind-by-turns.md),
[B103](B103-only-colluders-lead.md), [B134](B134-a-slow-uplink.md), [B162](B162-a-finalize-vote-barred-by-a-skip.md),
[B187](B187-saboteurs-among-1200.md), [B290](B290-a-hub-in-debt.md), [B291](B291-a-roll-call-on-two-clocks.md),
[B420](B420-abandoned-parts-counted-as-slowness.md) and [B421](B421-the-last-collector-was-believed.md) from [the attack on lean timers](212-the-worst-attack-on-lean-timers.md) (212),
[B320](B320-past-leaders-were-kept.md), [B321](B321-hubs-that-please-a-few.md), [B323](B323-a-roll-call-by-two-clocks.md),
[B324](B324-a-few-needed-askers.md), [B325](B325-a-returning-leader-and-its-deputy.md),
[B826](B826-late-recoveries-with-no-known-cause.md), [B827](B827-a-dead-third-on-slow-links.md), [B828](B828-starved-leaders-are-skipped.md),
[B1053](B1053-a-lost-probe-put-off-the-next.md), [B1054](B1054-a-deputy-that-never-began.md).

## Signing, starting and old disks

- [A signing record that tells a torn write from rot](07-signing-record.md) (7)
- [Room without a timetable, and starting without a clock](56-room-and-starting.md) (56)
- [Keys at rest: cold wallets, and keystores](61-keys-at-rest.md) (61)
- [Passwords for wallets](209-passwords-for-wallets.md) (209)
- [Wallets with several holders](210-shared-keys.md) (210)
- [The keep vote, sitting out, and the hurry](84-the-keep-vote.md) (84)
- [The entry vote](85-the-entry-vote.md) (85)
- [Listening after a reboot](86-listening-after-a-reboot.md) (86)
- [Waiting for witnesses](330-waiting-for-witnesses.md) (330)
- [One check before every word of an operator](410-one-check-before-every-override.md) (410)
- [Which node the signer serves](720-which-node-the-signer-serves.md) (720)
- [A signer's commands ask its nodes](730-a-signers-commands-ask-its-nodes.md) (730)

Bugs: [B1](B01-a-third-of-old-disks.md), [B2](B02-one-old-disk.md), [B3](B03-skip-votes-leave-no-mark.md),
[B4](B04-a-move-leaves-a-record.md), [B5](B05-killed-as-it-retires.md), [B18](B18-nodes-without-stores.md),
[B19](B19-a-follower-in-the-past.md), [B32](B32-a-starter-lacks-its-peers-head.md), [B41](B41-a-lock-without-its-certificate.md),
[B62](B62-a-third-of-empty-disks.md), [B71](B71-an-old-backup-with-no-vote.md), [B101](B101-a-repeated-vote-raises-no-doubt.md),
[B108](B108-a-far-validator-is-not-ready.md), [B109](B109-a-full-room-for-challenges.md), [B122](B122-a-lost-store-and-restarted-peers.md),
[B152](B152-locked-on-a-head-that-it-alone-had.md), [B169](B169-raised-marks-taken-for-a-vote.md), [B174](B174-a-lost-store-and-a-restart.md),
[B183](B183-repeats-after-an-import.md), [B193](B193-late-founders.md),
[B670](B670-old-votes-before-a-checkpoint.md), [B671](B671-a-witness-before-the-checkpoint.md), [B675](B675-a-second-export.md),
[B676](B676-a-store-behind-a-handover.md), [B677](B677-a-lost-block-and-no-advice.md), [B766](B766-an-export-from-a-copy.md),
[B771](B771-a-refused-migration.md), [B776](B776-an-init-that-failed-halfway.md), [B811](B811-a-young-chain-begins-anew.md),
[B825](B825-two-starts-after-a-power-cut.md), [B850](B850-a-wait-for-witnesses.md), [B851](B851-an-old-block-before-the-closing-one.md),
[B852](B852-a-second-question-on-the-slowest-links.md), [B853](B853-a-lost-disk-counted-for-everyone.md), [B854](B854-a-founders-home-that-was-copied-away.md),
[B855](B855-a-standing-word-for-a-new-record.md), [B856](B856-a-risk-advised-first.md), [B857](B857-a-wiped-starter-counted-itself.md),
[B858](B858-a-standing-word-for-a-late-founder.md), [B859](B859-an-image-that-was-found-out.md), [B1050](B1050-images-of-a-smaller-set.md),
[B1052](B1052-an-image-found-out-at-a-handover.md), [B1055](B1055-a-standing-word-after-a-handover.md), [B1057](B1057-another-chain-at-the-same-addresses.md),
[B1061](B1061-a-lone-founder-began-anew.md), [B1063](B1063-two-ways-to-miss-a-successor.md), [B1064](B1064-an-earlier-holder-passes-for-a-later-one.md),
[B1150](B1150-an-image-at-an-old-address.md), [B1151](B1151-a-new-record-behind-an-archive.md), [B1156](B1156-a-move-that-was-repeated.md),
[B1300](B1300-a-risk-beside-a-follower.md), [B1301](B1301-no-seat-to-give-up-among-four.md), [B1302](B1302-a-standing-word-after-a-handover.md), [B1303](B1303-a-displaced-validator-kept-running.md).

## Clocks

- [Forgetting, and clocks](40-forgetting-and-clocks.md) (40)
- [Clocks that go back](43-clocks-that-go-back.md) (43)

Bugs: [B28](B28-ready-with-a-slow-clock.md), [B40](B40-clocks-a-day-ahead.md), [B76](B76-booting-under-a-wrong-clock.md),
[B77](B77-a-follower-that-sleeps.md), [B84](B84-slow-clocks-that-are-put-right.md), [B88](B88-a-jump-on-a-chain-that-is-ahead.md),
[B104](B104-clocks-that-flap.md), [B107](B107-nobody-is-told-of-a-chain-ahead.md), [B123](B123-a-clock-before-the-genesis.md),
[B124](B124-a-transfer-dated-by-a-starting-node.md), [B172](B172-two-more-transfers-dated-by-the-clock.md).

## Epochs and upgrades

- [Versions on the wire, and validators that move](69-versions-and-moves.md) (69)
- [Version 4 of the formats](110-version-4.md) (110)
- [Verifying handovers](111-verifying-handovers.md) (111)
- [What nodes still need for epochs](112-what-nodes-still-need-for-epochs.md) (112)
- [Handing over](113-handing-over.md) (113)
- [What epochs still need](114-what-epochs-still-need.md) (114)
- [Testing handovers](115-testing-handovers.md) (115)
- [Changes without a registry](145-changes-without-a-registry.md) (145)
- [What had copied the parameters](146-what-copied-the-parameters.md) (146)
- [Testing changes](147-testing-changes.md) (147)
- [What seats still need](148-what-seats-still-need.md) (148)
- [Deposits as transfers, and a registry beside the state](190-deposits-as-transfers.md) (190)
- [Taking and leaving a seat](191-taking-and-leaving-a-seat.md) (191)
- Late at a handover: [B500](B500-a-storm-of-polls.md), [B501](B501-three-slots-for-peers-who-left.md), [B502](B502-a-newcomers-first-block.md), [B503](B503-many-epochs-behind.md) and [B504](B504-an-announcement-out-of-turn.md)
- [Retired keys](192-retired-keys.md) (192), [B390](B390-a-second-past.md), [B490](B490-a-stranger-on-the-other-branch.md) and [B391](B391-a-body-lost-to-a-trailing-block.md)
- [A thousand random changes of seat](193-random-changes-of-seat.md) (193) and [B392](B392-a-disk-from-before-the-seat.md)
- [Testing seats](195-testing-seats.md) (195), [replay across handovers](196-replay-across-handovers.md) (196), [an owner's commands](197-an-owners-commands.md) (197) and [B400](B400-rival-orders-among-followers.md)
- [Spent forks](345-spent-forks.md) (345)

Bugs: [B240](B240-what-cannot-follow-a-handover.md), [B241](B241-evidence-without-its-handovers.md), [B242](B242-a-record-with-no-witness.md),
[B243](B243-two-starts-across-a-handover.md), [B333](B333-an-approval-that-came-back.md), [B334](B334-a-fee-capped-by-the-genesis.md),
[B335](B335-old-fees-just-after-a-handover.md),
[B652](B652-deposits-after-a-fork.md), [B655](B655-a-halt-on-a-chain-that-has-grown.md), [B656](B656-one-old-key-halts-the-chain.md),
[B665](B665-longer-epochs-free-a-deposit.md), [B669](B669-turns-won-by-rotating.md), [B774](B774-a-newcomer-without-upstreams.md),
[B817](B817-a-name-that-is-taken-first.md), [B829](B829-no-upgrade-one-by-one.md), [B830](B830-the-pause-before-shorter-beats.md),
[B658](B658-a-number-with-its-last-holders-window.md), [B666](B666-beats-that-ran-out.md), [B673](B673-a-stranded-founder.md),
[B900](B900-a-deposit-for-a-void-order.md), [B901](B901-two-leavers-that-never-spoke.md), [B902](B902-a-candidate-that-moved.md),
[B903](B903-a-deposit-frozen-without-end.md), [B904](B904-a-genesis-that-the-sdk-refused.md), [B1051](B1051-no-change-without-epochs.md).

## Spreading blocks, and the transport

- [Lanes](401-lanes.md) (401), and [what a lying third can do to them](460-liars-against-lanes.md) (460), and [the defences](404-defending-the-lanes.md) (404)
- [A second reading of the lanes](520-a-second-reading-of-the-lanes.md) (520), and [judging wallets and not nodes](550-judging-wallets-and-not-nodes.md) (550)
- [A second reading of the lab's checker, and three attacks on strict lanes](628-a-second-reading-of-the-checker.md) (628), with B1820 to B1824
- [Fewer wake-ups](487-fewer-wake-ups.md) (487), [datagrams for tunnels](488-datagrams-for-tunnels.md) (488), [a leaner wire](535-a-leaner-wire.md) (535), and [a share of the lanes for each peer](489-a-share-of-the-lanes.md) (489)
- [Long messages instead of a second transport](09-long-messages.md) (9)
- [Sealing datagrams with no handshake](10-sealed-datagrams.md) (10)
- [How a part is cut into shards, and who relays them](11-shard-layout.md) (11)
- [One validator's flood](17-floods.md) (17)
- [Spreading a body ahead of its slot](25-spreading-ahead.md) (25)
- [From the last cut to the vote](26-the-last-part.md) (26)
- [Relays that share a link](29-pacing.md) (29)
- [Testing the replica's parts alone, and keeping the simulator out of them](44-parts-alone.md) (44)
- [A key that runs twice, and a thin link](70-doubled-keys-and-thin-links.md) (70)
- [Who relays a body, and how fast](137-dealing-shards.md) (137)
- [A body in parts](170-a-body-in-parts.md) (170)
- [Where a round goes](220-where-a-round-goes.md) (220), [what a lost region costs](270-what-a-lost-region-costs.md) (270) and [small savings](271-small-savings-on-a-blocks-path.md) (271)
- [The cost of a datagram](138-the-cost-of-a-datagram.md) (138)
- [Wake-ups, page faults and new threads](448-wake-ups-and-page-faults.md) (448)
- [A leaner code, and voters who relay](139-a-leaner-code.md) (139)
- [What larger slots let a leader or a peer cost](140-what-larger-slots-let-a-peer-cost.md) (140)

Bugs: [B35](B35-old-certificates-for-free.md), [B38](B38-dead-neighbours.md), [B39](B39-a-silent-name.md),
[B49](B49-replays-after-a-restart.md), [B60](B60-honest-peers-in-debt.md), [B72](B72-a-slow-link-that-is-not-waited-for.md),
[B74](B74-pings-behind-shards.md), [B166](B166-a-name-with-both-kinds-of-address.md), [B167](B167-a-look-up-that-failed-once.md),
[B185](B185-parity-that-nobody-promised.md), [B268](B268-collapse-on-thin-uplinks.md),
[B763](B763-trains-on-an-old-kernel.md), [B819](B819-a-false-last-part.md), [B820](B820-replays-just-after-a-start.md),
[B667](B667-an-order-that-named-a-bystander.md).

## The pool, fees and forwarding

- [A pool for transfers that arrive in any order](05-pool.md) (5)
- [When processors are short](16-overload.md) (16)
- [What a proposer checks first](31-checking-by-turn.md) (31)
- [Fees in the genesis, and keys that anyone can sign for](34-fees.md) (34)
- [Transfers go by fee, and then by age](57-by-fee-and-age.md) (57)
- [Why a busy wallet fell behind among 1,200 validators](58-a-busy-wallet-among-1200.md) (58)
- [Why some blocks are thin while transfers wait](72-thin-blocks-in-a-backlog.md) (72)
- [A fee is believed as far as its wallet has lately paid](81-fees-that-are-never-paid.md) (81)
- [Which leaders should get a transfer, and when?](133-forwarding-by-timetable.md) (133)
- [What mends a lost datagram, if none is acknowledged?](134-lost-datagrams-of-transfers.md) (134)
- [What does the pool cost the core thread?](135-the-pool-on-the-core-thread.md) (135)
- [Who waits when blocks are full?](136-payrolls-and-overload.md) (136)
- [Why does a busy wallet miss five blocks?](175-busy-wallets-on-lossy-links.md) (175)
- [How much of a backlog is a leader sent?](176-how-much-of-a-backlog-a-leader-is-sent.md) (176)
- [Whose transfers are the tail among 1,200?](215-whose-transfers-are-the-tail.md) (215)
- [Why does a backlog make blocks short?](265-a-swamped-leader.md) (265), [B520](B520-overload-that-is-not-crowded.md) and [B550](B550-an-allowance-spent-on-peers.md)
- [When does a node refuse a transfer that it has room for?](375-refusing-early.md) (375)
- [An outbox for each wallet](750-an-outbox-for-each-wallet.md) (750)
- [A block takes the dearest rival](751-the-dearest-rival.md) (751)

Bugs: [B50](B50-transfers-make-leaders-deaf.md), [B51](B51-forwarding-in-a-stall.md), [B73](B73-repeats-for-a-busy-leader.md),
[B115](B115-transfers-at-a-far-validator.md), [B116](B116-a-busy-wallet-at-a-far-validator.md), [B118](B118-full-blocks-of-long-transfers.md),
[B119](B119-a-far-follower-that-dropped-transfers.md), [B138](B138-outbid-named-a-fee-that-did-not-do.md), [B151](B151-a-burst-stopped-a-slow-follower.md),
[B191](B191-wallets-that-wander.md), [B267](B267-a-backlog-after-a-long-stretch.md),
[B679](B679-a-starved-lane.md), [B682](B682-a-cancellation-that-stays-behind.md), [B813](B813-fee-now-behind-slow-leaders.md),
[B942](B942-cheap-transfers-slow-a-payroll.md), [B1011](B1011-a-followers-clients-lost-their-place.md), [B1060](B1060-a-payroll-shuts-others-out.md),
[B1130](B1130-a-refusal-that-was-read-late.md).

## Execution and the state

- [75 bytes a transfer, and proofs that need no search](04-body-format.md) (4)
- [A state that can be kept many times](06-state-tree.md) (6)
- [The allocator](08-allocator.md) (8)
- [The checker executes every final block again](32-executing-again.md) (32)
- [Room for millions of accounts](71-room-to-grow.md) (71)
- [Wallets' signatures in eight lanes](141-signatures-in-eight-lanes.md) (141)
- [A block on several threads, and no signature twice](142-a-block-on-several-threads.md) (142)
- [A state in wide nodes](157-a-state-in-wide-nodes.md) (157)
- [Hashing the state in sixteen lanes](158-hashing-in-sixteen-lanes.md) (158)
- [Every node did its upkeep in the same second](185-upkeep-in-lockstep.md) (185)
- [Starting with a hundred million accounts, and joining them](186-a-hundred-million-accounts.md) (186)
- [What a transfer costs a node](187-waiting-for-memory.md) (187)
- [A block after its signatures](445-a-block-after-its-signatures.md) (445)
- [A block from its batches](480-a-block-from-batches.md) (480)
- [Slabs for the tree, and a hundred million accounts](481-slabs-for-the-tree.md) (481)
- [From the cut to a header](540-from-the-cut-to-a-header.md) (540)
- [Signatures and hashes without AVX-512](541-without-avx-512.md) (541)
- [Wallets' signatures, with lazy scalars](446-signatures-with-lazy-scalars.md) (446)
- [One hash for a vote and its certificate](447-one-hash-for-a-vote-and-its-certificate.md) (447)
- [Orders, accounts' settings and validators' pay](420-orders-settings-and-pay.md) (420)
- [Building orders, settings and wages](421-building-settings.md) (421)
- [Carrying orders, and answering for them](422-carrying-and-answering-orders.md) (422)
- [How a new chain gets the newest rules](423-a-new-chains-rules.md) (423)

Bugs: [B42](B42-a-header-that-claims-accounts.md), [B59](B59-blocks-too-large-for-their-leader.md), [B69](B69-a-format-that-is-too-small.md).

## Catching up

- [Catching up](30-catching-up.md) (30)
- [A validator that knows that it is slow](545-a-validator-that-knows-it-is-slow.md) (545), with B1530, and [clients on a slow chain](546-late-because-the-chain-is.md) (546), with B1531
- [Getting back under load](495-getting-back-under-load.md) (495), with B1450, and [followers that feed followers](496-followers-that-feed-followers.md) (496)
- [Joining under load](557-joining-under-load.md) (557), with B1550, and [what one node serves](558-what-one-node-serves.md) (558)
- [What it serves in the end, and 500 million accounts](620-what-one-node-serves-in-the-end.md) (620), and [a compact form for bulk](621-a-compact-form.md) (621)
- [Getting unstuck](35-getting-unstuck.md) (35)
- [Fetching among colluders](42-fetching-among-colluders.md) (42)
- [Pulling small pieces from many peers](53-pulling-pieces.md) (53)
- [A junk vote, pooled credit, silent names, and a bystander](54-three-small-mends.md) (54)
- [An hour without finality, and a year of disk](73-an-hour-without-finality.md) (73)
- [Trusted checkpoints, and two round trips fewer](74-trusted-checkpoints.md) (74)
- [Small receipts for a wallet that keeps a checkpoint](556-small-receipts.md) (556)
- [Congestion control for catching up](98-congestion-control.md) (98)
- [What a restart keeps, and what a returning validator skips](99-what-a-restart-keeps.md) (99)
- [Returning by balances](180-returning-by-balances.md) (180)
- [Voting before the headers are checked](181-presuming.md) (181)
- [A third that limps](182-a-third-that-limps.md) (182)
- [The numbers of orders come in bundles](740-bundles-of-orders.md) (740)

Bugs: [B37](B37-a-slow-start-after-a-stretch.md), [B52](B52-seven-minutes-behind.md), [B57](B57-a-snapshot-thrown-away.md),
[B58](B58-twenty-minutes-behind.md), [B63](B63-a-crowded-return.md), [B89](B89-a-stretch-read-backwards.md),
[B90](B90-a-long-wait-for-the-last-state.md), [B135](B135-a-few-blocks-that-nobody-has.md), [B165](B165-blocks-that-only-a-follower-had.md),
[B188](B188-a-ration-spent-on-repeats.md), [B190](B190-slow-returns-among-1200.md), [B530](B530-no-place-for-a-ninth-state.md), [B192](B192-a-search-from-height-one.md),
[B245](B245-a-thin-link-after-a-stall.md), [B275](B275-thousands-of-blocks-behind.md),
[B674](B674-old-balances-across-epochs.md), [B800](B800-a-leaver-that-fetched-no-more.md), [B801](B801-catching-up-on-one-core.md),
[B821](B821-no-place-for-an-honest-askers-state.md), [B823](B823-five-that-stayed-behind.md),
[B672](B672-a-closing-block-left-undecided.md), [B1056](B1056-headers-ahead-of-a-needed-vote.md), [B1030](B1030-a-long-hold-on-a-full-core.md),
[B1062](B1062-a-checkpoint-that-was-passed-over.md), [B1153](B1153-a-founder-with-one-dead-fellow.md), [B1157](B1157-a-checkpoint-past-the-first-epoch.md).

## The store

- [The storage engine, and the index of transfers](13-storage-engine.md) (13)
- [An append-only log in place of a database](89-an-append-only-log.md) (89)
- [Packs of headers](90-packs-of-headers.md) (90)
- [Snapshots in layers, and why blocks' changes are not logged](91-snapshots-in-layers.md) (91)
- [An index of sorted runs](92-an-index-of-sorted-runs.md) (92)
- [Migrating a store without parsing its engine's files](93-migrating-without-parsing.md) (93)
- [Libraries for the log and the index](94-libraries-for-the-log-and-the-index.md) (94)
- [Disks, as an operator meets them](116-disks-as-an-operator-meets-them.md) (116)
- [Looking without writing](315-looking-without-writing.md) (315)
- [Whose eras](316-whose-eras.md) (316)

Bugs: [B6](B06-a-failed-sync.md), [B12](B12-a-torn-write.md), [B13](B13-a-stuck-engine.md),
[B14](B14-half-a-write.md), [B15](B15-healthy-with-damage.md), [B16](B16-pruned-bodies-stay.md),
[B64](B64-two-syncs-on-slow-disks.md), [B68](B68-a-crowded-key-in-the-index.md), [B75](B75-rot-that-only-a-compaction-reads.md),
[B86](B86-a-failed-read-cuts-the-journal.md), [B87](B87-a-missing-lock-file.md), [B105](B105-a-cut-journal-before-a-sealed-one.md),
[B168](B168-a-restart-just-after-a-snapshot.md), [B186](B186-the-writer-slept-for-good.md), [B252](B252-a-deleted-pack.md),
[B253](B253-a-hung-disk-of-eras.md), [B276](B276-two-bodies-at-one-offset.md),
[B631](B631-a-copy-that-deleted-the-original.md), [B633](B633-a-forgotten-loss.md), [B639](B639-stuck-at-65536.md),
[B643](B643-a-failed-move.md), [B743](B743-a-sound-pack-called-damaged.md), [B745](B745-receipts-after-a-flipped-bit.md),
[B747](B747-a-rotten-registry.md), [B760](B760-eras-under-a-mount.md), [B762](B762-bad-sectors.md),
[B764](B764-a-rename-that-did-nothing.md), [B765](B765-a-second-store.md), [B768](B768-a-bad-sector-in-the-log.md),
[B775](B775-leaving-a-read-only-disk.md),
[B779](B779-eras-copied-into-themselves.md).

## Keeping history

- [No final block is lost](48-no-block-lost.md) (48)
- [Who keeps a final block?](95-keepers.md) (95)
- [How is history fetched, when peers may lie about what they have?](96-a-loop-that-liars-cannot-block.md) (96)
- [History for clients and operators](100-history-for-clients-and-operators.md) (100)
- [One record of what a node holds](310-one-record-of-what-is-held.md) (310)
- [Pruning on proof](350-pruning-on-proof.md) (350)
- [Recent bodies that fit the disk](555-bodies-that-fit-the-disk.md) (555)
- [Handing old blocks back](351-handing-old-blocks-back.md) (351)
- [Going back on trial](360-going-back-on-trial.md) (360)
- [One search for every body that peers do not give](390-searching-what-was-set-aside.md) (390)
- [Nothing keeps bf61214a from opening a newer store](391-going-back-to-bf61214a.md) (391)
- [A standby keeps its seat's eras](731-a-standby-keeps-its-seats-eras.md) (731)
- [Room that comes back](732-room-that-comes-back.md) (732)
- [Old balances know large sets of orders by their hashes](741-trails-of-large-sets.md) (741)

Bugs: [B9](B09-an-archive-forgets.md), [B10](B10-an-archive-passes-over-bodies.md), [B67](B67-an-archive-that-asks-for-too-much.md),
[B106](B106-passed-bodies-that-were-not-indexed.md), [B114](B114-an-archive-that-voted-first.md), [B129](B129-archives-that-wait-for-each-other.md),
[B130](B130-a-needed-archive-behind-a-pruned-body.md), [B137](B137-an-archive-that-passed-over-and-voted.md), [B163](B163-waiting-for-a-dead-giver.md),
[B250](B250-an-archive-that-finds-rot.md), [B251](B251-a-deleted-file-counts-as-held.md),
[B630](B630-a-look-that-emptied-a-backup.md), [B632](B632-blocks-that-only-leavers-hold.md), [B635](B635-a-short-backup.md),
[B636](B636-a-loss-from-before-the-start.md), [B637](B637-silence-taken-for-denial.md), [B638](B638-an-import-that-was-pruned.md),
[B640](B640-forgetting-on-a-full-disk.md), [B641](B641-one-bad-byte-in-an-export.md), [B642](B642-tools-on-a-bad-disk.md),
[B740](B740-a-lost-block-is-passed-over.md), [B741](B741-a-stale-count.md), [B744](B744-a-keeper-denies-its-own-eras.md),
[B746](B746-an-era-in-many-pieces.md), [B748](B748-the-window-after-a-snapshot.md), [B761](B761-an-export-that-trusted-a-name.md),
[B770](B770-an-import-without-empty-blocks.md), [B772](B772-forgetting-on-the-next-chain.md), [B773](B773-an-import-that-needed-its-own-blocks.md),
[B810](B810-pruning-on-the-keepers-word.md),
[B777](B777-an-undoing-that-lost-an-import.md), [B778](B778-a-backup-with-a-short-log.md),
[B834](B834-lost-headers-and-upstreams.md), [B920](B920-a-keeper-started-as-a-follower.md), [B921](B921-a-checkpoint-in-a-lost-pack.md),
[B922](B922-backups-that-passed.md), [B923](B923-a-move-off-a-failing-disk.md), [B924](B924-a-gap-that-peers-offered.md),
[B925](B925-room-for-a-migration.md), [B926](B926-a-mended-pack-without-its-last-certificate.md), [B927](B927-a-wrong-digit-in-what-was-given-up.md),
[B928](B928-a-backup-that-named-the-original.md), [B929](B929-an-export-that-needed-the-last-state.md), [B930](B930-bodies-whose-places-are-lost.md),
[B931](B931-a-second-restart-after-going-back.md), [B932](B932-zeros-on-the-way-to-the-eras.md), [B933](B933-a-disk-of-eras-that-hangs-and-is-then-gone.md),
[B950](B950-zeros-from-a-failed-read-in-a-fold.md), [B951](B951-an-export-with-no-state.md), [B952](B952-backups-that-had-only-a-link.md),
[B953](B953-a-folder-in-use-called-unused.md), [B1058](B1058-zeros-from-a-disk-that-dropped-out.md), [B957](B957-old-bodies-behind-rot-in-the-log.md),
[B1070](B1070-a-second-rot-replaced-the-first.md), [B1071](B1071-zeros-in-a-fold-with-no-link.md), [B1072](B1072-an-earlier-copy-in-the-era.md),
[B1073](B1073-unhealthy-until-a-restart.md), [B1074](B1074-an-upstream-that-is-starting.md), [B1075](B1075-a-copied-store-was-not-synced.md),
[B1076](B1076-going-back-to-bf61214a.md), [B1077](B1077-a-manifest-that-was-not-broken.md), [B1078](B1078-an-import-with-no-snapshot.md),
[B1079](B1079-a-rotation-that-ended-too-soon.md), [B1080](B1080-unavailable-before-a-checkpoint.md), [B1066](B1066-bodies-that-the-search-misses.md),
[B1067](B1067-an-exit-that-blames-itself.md), [B1180](B1180-a-denial-while-a-last-copy-is-unreadable.md), [B1181](B1181-a-restore-that-keeps-equal-files.md),
[B1182](B1182-an-index-of-blocks-that-were-given-up.md), [B1183](B1183-a-lost-body-cannot-be-given-up.md), [B1184](B1184-advice-to-delete-the-only-copy.md),
[B1185](B1185-a-copy-that-was-judged-by-its-size.md), [B1186](B1186-rot-in-one-of-two-copies.md), [B1187](B1187-a-move-that-blamed-the-empty-disk.md).

## The API and proofs

- [Getting receipts out, and keeping floods away from votes](12-api.md) (12)
- [One spelling, and a bound, for all that is read](36-one-spelling.md) (36)
- [Answers, and what a peer may cost](38-answers-and-their-cost.md) (38)
- [Whoever holds most gives way](60-whoever-holds-most.md) (60)
- [A transfer's way in, and its receipt's way out](143-the-way-in-and-out.md) (143)
- [Keeping each account's transfers](149-keeping-each-accounts-transfers.md) (149)
- [A statement that adds up](150-a-statement-that-adds-up.md) (150)
- [An old balance from one range of accounts](435-an-old-balance-from-one-range.md) (435)
- [A receipt from 64 transfers, and readers by kind](436-receipts-from-a-guide.md) (436)
- [A second reading of the speed work](462-a-second-reading-of-the-speed-work.md) (462)
- [Crowds at the API: watchers, wallets and forgers](437-crowds-at-the-api.md) (437)

Bugs: [B8](B08-paid-is-denied.md), [B34](B34-evidence-that-takes-memory.md), [B36](B36-a-long-stretch-without-finality.md),
[B65](B65-room-that-a-body-never-uses.md), [B95](B95-an-old-rival.md), [B99](B99-a-short-proof-that-is-abridged.md),
[B131](B131-a-look-up-that-denied-a-pending-transfer.md), [B139](B139-a-slow-reader-was-cut-off.md), [B141](B141-a-lagging-api-forgot-pending-transfers.md),
[B142](B142-an-old-refusal-ended-a-wait.md), [B153](B153-a-client-that-reads-last-was-cut-off.md), [B155](B155-a-stop-that-looked-like-a-failure.md),
[B173](B173-a-404-for-a-kept-transfer.md), [B254](B254-a-stream-that-waited-in-silence.md), [B330](B330-a-statement-that-ended-early.md),
[B634](B634-short-statements.md), [B661](B661-endless-proofs.md), [B662](B662-proofs-over-a-handover.md),
[B680](B680-work-that-costs-no-points.md), [B681](B681-stalled-readers.md), [B711](B711-pending-at-a-node-that-has-left.md),
[B742](B742-caught-up-during-a-look-up.md), [B812](B812-an-account-that-is-denied.md), [B831](B831-a-transfer-over-the-limit.md),
[B833](B833-a-feed-that-paused.md), [B941](B941-a-slow-reader-is-reset.md), [B1010](B1010-scrapes-over-the-limit.md),
[B1320](B1320-a-generated-client-returned-nothing.md), [B1321](B1321-pages-that-misled.md).

## The command line

- [One order, one transfer](37-paying-once.md) (37)
- [How does `tessel send` pay once?](104-paying-once.md) (104)
- [How does a command know which chain it is on?](105-which-chain.md) (105)
- [How are files, URLs and slips read?](106-what-people-hand-a-command.md) (106)
- [Paying a file once](151-paying-a-file-once.md) (151)
- [What if the journal lacks a payment?](300-the-journal-against-the-chain.md) (300)
- [Which files must a journal have, to pay no id twice?](335-one-record-for-each-nonce.md) (335)
- [Which payment does a `send` with no id mean?](336-which-payment-a-send-means.md) (336)
- [What does a `send` with no id do about an equal, earlier payment?](415-a-send-that-does-not-guess.md) (415)
- [Can ids that are alike have a simpler design?](370-one-rule-for-ids-that-are-alike.md) (370)
- [When is a new id refused for being like an old one?](475-one-rule-for-ids.md) (475)
- [How does a client pay orders, with no journal?](476-paying-orders.md) (476)
- [Do orders, spending keys and the remote signer work for a stranger?](560-a-strangers-trial-of-orders.md) (560)
- [Which cut files and rounded ids can be told from whole ones?](561-cut-files-and-rounded-ids.md) (561)
- [Can text ids have one payer, and one rule that a person can state?](562-still-three-payers.md) (562)
- [What has been shown of orders, tags and spending keys?](615-what-is-shown-of-orders.md) (615)
- [How is an order kept from being paid again after a fork, or by an id?](616-two-more-ways-to-pay-an-order-again.md) (616)
- [Why do some failovers of a needed seat take over 2 s?](563-slow-failovers.md) (563)
- [Does what is paid equal what was ordered, under faults?](371-what-was-paid-and-what-was-ordered.md) (371)
- [Which doubts stop a file of payments?](700-a-doubt-stops-a-file.md) (700)
- [What may hold a payer's orders back?](701-paying-orders-at-a-distance.md) (701)
- [Whose word counts about the present](702-whose-word-counts-about-the-present.md) (702)

Bugs: [B11](B11-saving-replaces-a-key.md), [B27](B27-a-wrong-url.md), [B43](B43-send-on-a-pruned-node.md),
[B45](B45-a-made-up-nonce.md), [B46](B46-send-spins.md), [B96](B96-a-deadline-before-the-first-word.md),
[B117](B117-two-copies-of-a-key.md), [B128](B128-a-key-as-its-own-password.md), [B140](B140-unwritten-output-exited-0.md),
[B159](B159-one-home-and-two-notebooks.md), [B175](B175-a-password-changed-in-silence.md), [B176](B176-a-failure-passed-for-a-receipt.md),
[B177](B177-a-mark-in-a-passphrase.md), [B178](B178-a-repeated-send-paid-twice.md), [B179](B179-any-chains-word.md),
[B180](B180-money-lost-with-no-question.md), [B181](B181-secrets-in-errors.md), [B261](B261-a-proxy-for-ones-own-machine.md),
[B262](B262-an-id-with-a-carriage-return.md), [B263](B263-a-development-wallet-by-its-address.md), [B264](B264-a-key-looked-up-as-a-transfer.md),
[B265](B265-a-login-taken-for-a-host.md), [B266](B266-accounts-lost-to-a-hash.md), [B331](B331-a-stray-comma-in-a-payroll.md),
[B332](B332-an-id-with-its-quotes.md),
[B600](B600-rows-that-were-commented-out.md), [B601](B601-hurried-and-paid-twice.md), [B602](B602-an-address-as-a-file.md),
[B603](B603-a-try-in-one-place.md), [B604](B604-advice-that-paid-again.md), [B605](B605-a-mounted-key.md),
[B606](B606-a-home-that-was-away.md), [B607](B607-a-name-that-was-not-synced.md), [B608](B608-borrowed-receipts.md),
[B609](B609-send-after-a-payroll.md), [B610](B610-files-that-were-misread.md), [B611](B611-a-receipt-that-the-journal-missed.md),
[B613](B613-a-check-that-cost-nothing.md), [B622](B622-a-stale-fee-in-the-sdk.md), [B625](B625-an-id-stuck-behind-a-payroll.md),
[B626](B626-calls-of-the-sdk-that-waited-in-silence.md), [B627](B627-signers-who-had-both-ended.md), [B629](B629-a-proxy-and-a-leak-in-the-sdk.md),
[B629](B629-small-faults-of-the-command-line.md), [B700](B700-ids-that-look-alike.md), [B701](B701-a-comma-settled-by-another-row.md),
[B702](B702-a-first-balance-with-a-comma.md), [B703](B703-a-genesis-that-funds-a-public-key.md), [B704](B704-again-paid-two.md),
[B705](B705-an-end-that-was-learnt-elsewhere.md), [B706](B706-one-transfer-from-two-machines.md), [B707](B707-locks-on-nfs.md),
[B708](B708-ids-after-a-fork.md), [B709](B709-a-stale-node-and-a-lost-journal.md), [B710](B710-a-watch-that-trusted-its-first-answer.md),
[B822](B822-secrets-in-the-wrong-place.md), [B832](B832-a-cut-that-leaves-no-trace.md),
[B612](B612-a-date-that-cut-a-statement.md), [B614](B614-an-id-taken-for-a-key.md), [B622](B622-a-stale-home-node.md),
[B624](B624-a-proxy-that-refuses-streams.md), [B626](B626-timeouts-that-were-not-kept.md), [B782](B782-questions-to-the-first-node-only.md),
[B785](B785-pins-of-nodes-never-asked.md),
[B714](B714-a-lost-journal-and-other-terms.md),
[B715](B715-payments-written-off.md), [B716](B716-a-backup-made-while-paying.md), [B717](B717-a-row-equal-to-a-held-back-one.md), [B718](B718-a-month-rewritten.md), [B719](B719-a-plus-before-a-split-amount.md),
[B860](B860-a-hurried-command-that-waited-for-the-genesis.md), [B861](B861-rewritten-ids-in-one-direction.md), [B862](B862-again-hid-another-commands-try.md),
[B863](B863-a-receipt-that-nobody-read.md), [B864](B864-two-forms-of-an-id-together.md), [B865](B865-a-repeat-that-waited-its-turn.md),
[B866](B866-a-look-up-with-no-lasting-home.md), [B867](B867-a-key-that-a-gateway-repeats.md), [B868](B868-a-first-row-taken-for-a-title.md),
[B869](B869-an-id-with-a-nonce-not-hurried.md), [B870](B870-a-hurry-that-took-the-earlier-order.md), [B871](B871-a-rounded-id-that-seemed-to-count-up.md),
[B872](B872-a-hurry-that-is-refused.md), [B990](B990-an-error-that-named-the-paid-row.md), [B991](B991-a-fork-that-a-call-kept-to-itself.md),
[B992](B992-payments-of-a-retired-epoch.md), [B1059](B1059-a-payroll-that-outbid-itself.md), [B1090](B1090-a-payroll-that-trickled.md),
[B1091](B1091-a-copied-try.md), [B1092](B1092-a-payroll-by-a-stale-balance.md), [B1093](B1093-a-seal-that-could-not-follow-a-crowd.md),
[B1094](B1094-max-fee-by-the-genesis.md), [B1095](B1095-an-earlier-build-paid-again.md), [B1160](B1160-a-tag-that-was-not-requested.md),
[B1161](B1161-ids-in-another-code-page.md), [B1162](B1162-a-statement-paid-as-a-payroll.md), [B1163](B1163-a-look-up-that-never-ended.md),
[B1164](B1164-the-same-day-a-year-later.md), [B1165](B1165-a-tag-that-has-been-a-float.md), [B1166](B1166-a-url-refused-as-an-id.md),
[B1167](B1167-an-id-that-has-been-a-float.md), [B1168](B1168-an-id-that-was-saved-twice.md).

## The clients and the withdrawal queue

- [When a client calls a second node](51-a-second-node.md) (51), and [when a node is behind](494-a-node-that-is-behind-and-its-clients.md) (494)
- [A withdrawal queue](66-a-withdrawal-queue.md) (66)
- [A Python client](504-a-python-client.md) (504)
- [Clients at the edges](67-clients-at-the-edges.md) (67)
- [An SDK that says why, and refuses what loses money](102-an-sdk-that-says-why.md) (102)
- [How long the SDK's and the bridge's tests take](103-the-typescript-suites.md) (103)
- [The SDK's speed](153-the-sdks-speed.md) (153)
- [A payroll through the SDK's queue](154-the-queues-payroll.md) (154)
- [The SDK across handovers, and its statements](155-the-sdk-across-handovers.md) (155)
- [Retired keys, and forks between handovers, in the SDK](201-retired-keys-in-the-sdk.md) (201)
- [A journal that stops growing](202-a-journal-that-stops-growing.md) (202)
- [The pages, at five blocks a second](203-the-pages.md) (203)
- [How long the SDK's feed waits for a node](305-how-long-a-feed-waits-for-a-node.md) (305)
- [How a client tells a second past from the true one](340-clients-and-a-second-past.md) (340)
- [A fork that rests on a cursor](365-a-fork-that-rests-on-a-cursor.md) (365)

Bugs: [B1322](B1322-one-url-for-several-nodes.md), [B1323](B1323-a-far-node-with-two-addresses.md),
[B17](B17-paid-twice-after-a-restore.md), [B25](B25-an-order-that-was-not-there.md), [B26](B26-not-paid-yet-after-paying.md),
[B33](B33-a-dripped-answer.md), [B44](B44-a-queue-that-waits-in-silence.md), [B66](B66-one-answer-ends-the-sdk.md),
[B91](B91-a-feed-leaves-a-checked-proof.md), [B510](B510-a-fork-that-the-cursor-forgot.md), [B511](B511-reconciling-one-by-one.md), [B512](B512-a-thread-for-each-read.md), [260](260-a-payment-companys-tasks-timed.md), [B92](B92-two-stretches-in-one-page.md), [B94](B94-a-silent-name-in-the-sdk.md),
[B98](B98-a-feed-behind-its-clock.md), [B110](B110-equal-orders-through-two-losses.md), [B111](B111-recover-cut-short.md),
[B112](B112-an-order-below-the-first-nonce.md), [B113](B113-seals-in-vain.md), [B125](B125-a-late-receipt-silenced-the-alarm.md),
[B133](B133-asking-again-ran-out-of-memory.md), [B144](B144-one-signal-slowed-the-queue.md), [B148](B148-a-backup-of-a-lost-history.md),
[B149](B149-cancel-before-pay.md), [B170](B170-thousands-of-cancels.md), [B182](B182-the-sdk-hung-in-silence.md),
[B620](B620-one-refused-order.md), [B621](B621-a-seal-that-could-not-rise.md), [B650](B650-evidence-that-the-sdk-could-not-read.md),
[B659](B659-a-paid-order-that-never-returned.md), [B660](B660-a-feed-stuck-at-a-handover.md), [B712](B712-a-batch-with-too-long-an-answer.md),
[B713](B713-final-transfers-called-refused.md), [B720](B720-a-slow-nodes-proof.md), [B721](B721-a-fork-forgotten-by-a-kill.md),
[B723](B723-ids-that-look-the-same-in-the-sdk.md), [B724](B724-a-restore-behind-a-pruning.md), [B725](B725-a-signal-and-a-hung-journal.md),
[B726](B726-an-order-made-of-getters.md), [B727](B727-a-pasted-development-address-in-the-sdk.md), [B728](B728-a-private-branch-beside-an-honest-node.md),
[B730](B730-forgetting-after-null-days.md), [B733](B733-another-chains-cursor-in-the-sdk.md), [B737](B737-a-cancellation-in-another-spelling.md),
[B623](B623-a-late-handover-called-a-lie.md), [B780](B780-a-slow-nodes-proof.md), [B781](B781-a-watch-blind-to-forks.md),
[B783](B783-one-bad-gateway.md), [B784](B784-a-pipeline-that-outlived-its-owner.md), [B786](B786-two-branches-unseen.md),
[B787](B787-a-halted-node-passed-over.md), [B788](B788-a-fork-at-a-closing-block.md), [B789](B789-a-feed-under-a-timeout.md),
[B790](B790-a-handover-that-could-convict.md), [B792](B792-a-cursor-of-another-chain.md), [B880](B880-a-branch-that-ends-below-the-start.md),
[B881](B881-the-sdks-watch-and-two-branches.md), [B882](B882-the-next-node-was-not-compared.md), [B883](B883-a-denied-account-from-another-branch.md),
[B884](B884-a-branch-far-ahead.md), [B885](B885-a-denied-account-and-a-restart.md), [B887](B887-a-hung-node-and-a-stale-answer.md),
[B888](B888-a-watch-that-waited-for-a-hung-node.md), [B889](B889-a-hung-spare-node.md), [B890](B890-a-cursor-with-a-wrong-height.md),
[B891](B891-old-statements-from-several-nodes.md), [B970](B970-an-answer-beside-a-halted-node.md), [B971](B971-one-lost-request.md),
[B973](B973-a-watch-and-a-far-node.md), [B974](B974-true-proofs-of-retired-epochs.md), [B976](B976-a-node-that-fails-slowly.md),
[B977](B977-a-stale-node-and-a-slow-one.md), [B978](B978-a-proof-link-from-before-a-handover.md), [B979](B979-a-page-across-a-handover.md),
[B1110](B1110-liars-that-vouch-for-each-other.md), [B1111](B1111-a-stale-answer-that-stood.md), [B1112](B1112-a-history-from-a-lagging-follower.md),
[B1113](B1113-a-watch-at-a-bad-first-node.md), [B1114](B1114-a-cursor-above-the-last-block.md), [B1115](B1115-one-lost-request-in-the-sdk.md),
[B1065](B1065-a-true-proof-after-a-rotation.md), [B1152](B1152-an-expiry-by-the-wrong-calendar.md).

## The bridge

- [A bridge to an EVM chain](65-a-bridge.md) (65)
- [A bridge that fails closed](101-a-bridge-that-fails-closed.md) (101)
- [A bridge across handovers](200-a-bridge-across-handovers.md) (200)

Bugs: [B21](B21-hostile-nodes-crash-the-watcher.md), [B22](B22-a-blind-watcher.md), [B23](B23-a-freeze-taken-back.md),
[B24](B24-check-of-another-contract.md), [B93](B93-a-padded-proof-holds-the-watcher.md), [B120](B120-one-lost-transaction-stopped-the-watcher.md),
[B121](B121-a-relayer-passed-over-deposits.md), [B143](B143-a-lagging-watcher-raised-no-alarm.md), [B145](B145-a-relayer-replaced-its-own-payment.md),
[B146](B146-a-lost-answer-sent-a-transaction-twice.md), [B147](B147-a-rate-limit-put-the-watcher-to-sleep.md), [B150](B150-unregistered-tags-held-up-the-relayer.md),
[B156](B156-true-blocks-hid-a-forked-one.md), [B157](B157-one-failed-request-ended-a-freeze.md), [B158](B158-a-watcher-started-blind-was-silent.md),
[B171](B171-a-node-behind-the-receipt.md),
[B615](B615-vouchers-that-outlived-their-watchers.md), [B616](B616-a-wrong-list-of-refunds.md), [B617](B617-fees-without-bound.md),
[B618](B618-a-holder-who-stopped-the-relayer.md), [B619](B619-a-relayer-that-gave-up.md), [B628](B628-a-watcher-without-an-alarm.md),
[B722](B722-a-mint-that-was-dropped.md), [B729](B729-a-relayer-that-never-froze.md), [B731](B731-refunds-paid-again-after-a-fork.md),
[B732](B732-refunds-of-the-old-vault.md), [B734](B734-deposits-unread-before-a-halt.md), [B735](B735-a-tag-from-a-frozen-bridge.md),
[B736](B736-refunds-after-anothers-freeze.md), [B892](B892-a-bridge-that-stayed-behind.md), [B972](B972-the-wrong-one-of-two-equal-deposits.md),
[B975](B975-a-dearer-first-mint.md).

## Operating a node

- [Who is alive, and testing what watches it](68-who-is-alive.md) (68)
- [Do the new defaults hold for someone who did not write them?](117-the-defaults-tried-by-a-stranger.md) (117)
- [The same program, however it is installed](156-installing.md) (156)
- [Names, upstreams and stopping in ordinary deployments](455-names-upstreams-and-stopping.md) (455)
- [A node says why it is slow](456-why-a-node-is-slow.md) (456)
- [A remote signer and a hot standby](459-a-remote-signer-and-a-standby.md) (459), and [building it](463-building-the-remote-signer.md) (463). [Taking over at once](464-taking-over-at-once.md) (464)
- [A signer that trusts no node](465-a-signer-that-trusts-no-node.md) (465), and [a failover in under a second](466-a-failover-in-under-a-second.md) (466)
- [What of the operator's tools has been shown, and what a first day finds](610-an-operators-first-day.md) (610)
- [Do the fixes since 71f73975 hold for someone who did not write them?](461-trying-the-fixes.md) (461)

Bugs: [B29](B29-founders-addresses.md), [B47](B47-after-a-fork.md), [B48](B48-a-move-to-ipv6.md),
[B70](B70-two-devnets-on-one-port.md), [B97](B97-status-with-damage.md), [B126](B126-a-move-among-those-who-have-moved.md),
[B127](B127-giving-blocks-up.md), [B136](B136-a-move-that-is-done-again.md), [B161](B161-a-move-taken-back-as-root.md),
[B164](B164-a-restore-that-raced-the-unit.md), [B184](B184-what-an-operator-was-not-told.md), [B189](B189-a-log-that-nobody-read.md),
[B644](B644-two-scrapes.md), [B645](B645-a-stale-count-of-copies.md), [B678](B678-a-devnet-with-a-leaver.md),
[B683](B683-a-page-that-advised-paying-twice.md), [B684](B684-final-rounds-shown-as-missed.md), [B685](B685-a-link-to-the-wrong-validator.md),
[B686](B686-a-tag-that-was-cut.md), [B687](B687-a-pause-blamed-on-the-chain.md), [B767](B767-small-untruths-in-the-pages.md),
[B940](B940-a-key-in-the-search-box.md), [B954](B954-an-approval-with-no-seat.md), [B955](B955-an-export-from-a-read-only-disk.md),
[B956](B956-a-move-that-left-two-files.md).

## Speed, as measured

- [The baseline](24-baseline.md) (24)
- [What only 1,200 validators showed](27-at-full-scale.md) (27)
- [Overloaded hosts](83-overloaded-hosts.md) (83)
- [Figures from an idle machine](118-figures-from-an-idle-machine.md) (118)
- [A drill that explains its wait](128-a-drill-that-explains-its-wait.md) (128)
- [A rig of stand-ins, and a cost model for shared hosts](129-a-rig-and-a-cost-model.md) (129)
- [What limits 10,000 a second among 1,200](130-what-limits-ten-thousand-a-second.md) (130)
- [The figures among 1,200](131-the-figures-among-1200.md) (131)
- [What did the fixes since bf61214a cost a transfer?](326-what-the-fixes-cost-a-transfer.md) (326)
- [Where the time goes among 1,200, before lanes](400-where-the-time-goes.md) (400), and [with them](402-lanes-among-1200.md) (402), and [once they were lean](405-lean-lanes-among-1200.md) (405)
- [Slow leaders decline](406-slow-leaders-decline.md) (406)
- [Terms, an overload and a lost region among 1,200](407-terms-and-a-lost-region-among-1200.md) (407)
- [An overload that feeds itself](408-an-overload-that-feeds-itself.md) (408)
- [The final runs among 1,200](409-the-final-runs-among-1200.md) (409)

## The specification

- [Making the model checks finish, and mean something](20-checking-the-spec.md) (20)
- [Replaying traces against the spec itself](21-replay.md) (21)
- [The rules as one function, in two languages](62-one-function.md) (62)
- [Model-checking the function itself](63-models-without-a-clock.md) (63)
- [A thousand mutants in one build](76-a-thousand-mutants.md) (76)
- [A model with a clock, and behaviours that drive the code](77-a-model-with-a-clock.md) (77)
- [Twenty bugs from someone who had not read the spec](82-twenty-bugs.md) (82)
- [A spec of seats](380-a-spec-of-seats.md) (380), and [of lanes](518-a-spec-of-lanes.md) (518)

Bugs: [B154](B154-a-torn-trace.md), [B300](B300-replay-checked-only-the-rules.md),
[B840](B840-replay-and-the-code-disagree.md), [B841](B841-rules-with-no-spec.md), [B1068](B1068-two-stale-checks.md),
[B1200](B1200-operate-hid-the-release.md), [B1158](B1158-two-fetches-of-tlc.md).

## Testing and audits

- [The independent check](14-independent-check.md) (14)
- [A drill with no controller, judged from outside](15-judging-from-outside.md) (15)
- [Fuzzing](18-fuzzing.md) (18)
- [The simulator, and what it found](22-simulator.md) (22)
- [Scripting the audits' attacks](39-scripting-the-audits.md) (39)
- [An adversary that nobody scripted](41-unscripted-adversary.md) (41)
- [The audits, and why the tests had missed what they found](46-audits.md) (46)
- [Tests that failed by chance](530-tests-that-failed-by-chance.md) (530), and [a cheaper simulator](531-a-cheaper-simulator.md) (531)
- [Followers and feeds in the simulator](49-exchanges-in-the-simulator.md) (49)
- [What two audits of the rounds found](59-auditing-the-rounds.md) (59)
- [A core thread that takes time](75-a-core-thread-that-takes-time.md) (75)
- [A CI that does not wait](107-a-quicker-ci.md) (107)
- [One black-box rig](108-one-rig.md) (108)
- [Why the black box's clients were late](275-why-the-clients-were-late.md) (275)
- [Stories that missed their faults](276-stories-that-missed-their-faults.md) (276)
- [The slow restarts, vote by vote](277-slow-restarts-vote-by-vote.md) (277)
- [Catching up on a full core](B540-catching-up-on-a-full-core.md) (B540)
- [The promises, run by run](109-the-promises-run-by-run.md) (109)
- [Upgrades and old bugs, checked for a release](600-the-release-checked.md) (600)
- [Every promise and its check](605-every-promise-and-its-check.md) (605)
- [Payrolls, statements and changes, amid faults](162-payrolls-and-statements-amid-faults.md) (162)
- [Payment requests](208-payment-requests.md) (208)
- [Making the known issues true](325-making-the-known-issues-true.md) (325)
- [Every drill writes its table, and can have slow hosts](430-a-table-from-every-drill.md) (430)
- [Records that come home in one piece](431-records-that-come-home.md) (431)
- [What the load's driver costs](432-a-leaner-driver.md) (432)
- [`explore` bounds what it excuses](433-bounding-the-excuses.md) (433)
- [The simulator charges for every step of a transfer](434-every-step-of-a-transfer.md) (434)

Bugs: [B30](B30-spellings-in-the-black-box.md), [B280](B280-a-drill-that-could-run-only-once.md),
[B842](B842-fault-tests-that-were-weakened.md), [B843](B843-what-the-checkers-cannot-see.md), [B844](B844-runs-that-were-never-made.md).

## The shape of the code and the manual

- [What the builds up to 71f73975 brought](403-what-earlier-builds-brought.md) (403)
- [One core for the node and the simulator](03-one-core-for-node-and-simulator.md) (3)
- [A replica made of parts](45-a-replica-of-parts.md) (45)
- [A short manual](205-a-short-manual.md) (205)
- [Making room in the manual](503-room-in-the-manual.md) (503)
- [A manual for a newcomer](625-a-manual-for-a-newcomer.md) (625)
- [Counting every word of the manual](280-counting-every-word.md) (280)
- [The small switches](281-the-small-switches.md) (281)
- [Details that left the manual](206-details-that-left-the-manual.md) (206)
- [What counts as a known issue?](760-what-counts-as-a-known-issue.md) (760)
