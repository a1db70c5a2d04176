# 160: attacking the deputies and the hubs

By a tester who wrote none of the rules, and read the code before the reasons. All figures are simulated on `world` with twenty beats, on one seed unless more are named.

`sabotage` and `snare` abstain and spoil their own rounds, so under them the chain is seldom steady and the hubs are always doubted. The new rules are open only to colluders who keep the chain going.
So `usurp` votes and leads honestly, and games only these rules. [The manual](../crates/lab/src/scenario/tactics.rs) lists its tactics.

## Hubs

A claim of no time is found out at once. `usurp` claims 5 ms less than the best honest leader. The wait's p50 and p99 in ms, with 13 of 40 and 50 transfers a second:

| The 13 | First rules | With the call after the round | With one drawn collector | 48dd9897 |
|---|---|---|---|---|
| Are honest | 590 / 818 | | 562 / 795 | 600 / 949 |
| Only abstain, and collect nothing | 1,146 / 1,566 | | | 1,265 / 2,819 |
| Are `silent` hubs | 1,256 / 2,635 | 1,227 / 2,945 | 1,226 / 2,891 | |
| Are `confiding` hubs ([B321](B321-hubs-that-please-a-few.md)) | 563 / 1,440 | 979 / 2,655 | 857 / 1,655 | |
| Are `dawdling` hubs | | 888 / 1,296 | 851 / 1,196 | |

So the worst hubs cost about what silent drawn collectors did. Two dawdlers among 16 take the wait from 576 / 825 to 723 / 1,086, and an honest chain at 48dd9897 had 567 / 889.
The first column's adversary differed: it signed for all colluders at once. They then lost some of their own rounds, probably since a replica that finds an unknown vote of its own starts over.

## Deputies and relays

- No way to game readiness cost an honest leader a round or a turn, in 400 to 500 rounds each. Colluders lose or race their own: the p99 was 2.1 s with `unsaid` and `starting`, 1.5 with `declined` and 1.3 with `split`.
- Seven saboteurs beside six dead: 7.8 s, against 7.6 at 48dd9897. Using the rounds in which they stand in took a like mix from 5.6 to 5.7 s. `sabotage` now does that.
- Two saboteurs: 3.4 s against 3.6. A third dead, with 3% loss: 3.2 against 4.3. Four honest validators 300 ms away: 2.1 against 2.3, but of 284 rounds four were lost, and one of their turns went to a deputy.
- Relays that return their shards and pass none on, at 3,000 a second: 1.2 s, against 0.9 with honest ones.
- No run accused an honest validator. Reading found [B320](B320-past-leaders-were-kept.md) and [B323](B323-a-roll-call-by-two-clocks.md).

## The worst attack known is still `sabotage`

| Among 40, p99 in seconds | These rules | 48dd9897 |
|---|---|---|
| 3,000 a second for 100 s, two seeds | **20.3 and 36.5** | 15.8 and 20.2 |
| 50 a second | 14.3 | 10.1 |
| 10 a second, with empty blocks, two seeds | 11.3 and 9.9 | 13.1 and 10.5 |
| The same, but justified and dated ahead, to use the idle rest | 11.1 | 10.4 |
| 5 a second, and one honest validator a second away | 24.7, and 23.9 s with nothing final | 48.8 |

All were paid. At the peak the slowest hundredth missed 6 to 13 blocks, though many honest blocks were under half full. That points to forwarding, and was not traced. The target of 8 s is missed, and so is 12.
Gamed readiness added nothing to the mix with empty blocks: 10.6 and 9.7 s, against 9.9.

**Not attacked:** handovers, restarts and clock steps beyond what `explore` draws; leaders that lie about their distance to the timetable; and more than 150 validators.

The worse wait under `sabotage` at 3,000 a second was then traced to a smaller allowance for renewals. With that restored, the same two seeds gave 17.0 and 21.4 s.
