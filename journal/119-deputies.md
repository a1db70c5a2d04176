# 119. Dead leaders: deputies, and no list of who is up

2027-01-08.

**Problem.** With a third down, a third of the rounds are skipped. Each costs a skip vote, the leader's wait and an entry vote, and the first of a run costs 600 ms more until pings have shown it.
At twenty beats the p99 was 2.3 to 2.5 s, where the model's floor with live leaders is 1.4.

| Option | What it needs | Why not |
|---|---|---|
| Draw from the signers of final headers (prototype) | Agreement on what is final | The quickest 800 sign, so quick colluders lead half of the rounds and far regions none |
| Draw from a `heard` bitmap in final headers. **This was the plan,** and version 4 has the field | New rules, 150 bytes a header for ever, reading headers back at a start, and a fallback for those who differ on what is final | On paper only. The window must lag finality by a run or two, so it reacts after 24 rounds or more, which is 15 s of skips. A validator that returns is kept out for as long, so after a swap of thirds half of the leaders are dead, or colluders. Old chains would need a handover first |
| Skip dead leaders at once (prototype) | Pings all the time | A skip and an entry vote remain: 1.56 s for 1.37 |
| **Each validator lets the next leader stand in, by its own pings** | Nothing agreed, signed or stored | Chosen |

What decided it: the drawn leader never loses a turn that it can use, and after a skip the rules are exactly the old ones. So the argument for promise 5 did not have to change.

## Figures

Simulated, 40 validators on `world`, 300 a second, 13 killed at 15 s, measured from 28 s. p50 / p99 in ms, for seeds 11, 12 and 13.

| | Once they are down | The 14 s around the kill, p99 |
|---|---|---|
| Neither | 1,299 / 2,527; 1,259 / 2,295; 1,338 / 2,539 | 2,559; 2,321; 2,463 |
| **Deputies alone** | 1,268 / **2,997**; 1,235 / **3,351**; 1,277 / **2,706** | 2,144; 2,339; 2,475 |
| [Hubs](120-hubs.md) alone | 1,122 / 2,128; 1,149 / 1,976; 1,146 / 2,058 | 2,370; 2,267; 2,319 |
| Both | 1,078 / **1,458**; 1,080 / **1,429**; 1,086 / **1,507** | 2,322; 2,267; 2,319 |

**By themselves deputies make the p99 worse.** We had not expected that, and did not trace it. The likely cause is that the four drawn collectors are all dead in one round of 81, and each of that block's three votes then waits for a repeat.
Hubs have just led, so they are alive. On a healthy chain deputies change nothing, and cost two deliveries in a round for each validator, which hubs need anyway.

The first dead leader after a failure still costs its round, since it said that it was ready 11 rounds before.

## Slow leaders

At first any answer made a leader ready, however late. With a tenth of 200 on slow links (100 ms of jitter and 5% loss), each of their rounds then ran out. Now an answer counts only within four hops. Skips in a minute, for two seeds:

| Added delay | Any answer | A prompt one |
|---|---|---|
| 350 ms | 13, 14 | 8, 5 |
| 600 ms | 15, 14 | 3, 3 |

Among 40 it did not move the p99 of about 4 s. The lab's wallets there stay with their slow nodes, and the slowest hundredth take 3 s from the cut to the report.

## What the recovery table showed

One of twelve old seeds became late, and it looked like luck. A hundred fresh seeds of the rows in which a third returns as another dies showed that it was not. Runs over five slots, with four beats:

| | A third on slow links | All on slow links |
|---|---|---|
| Before deputies and hubs | 1 | 0 |
| As first landed | 14 | 7 |
| The same, but heeding every asker | 4 | 7 |
| With both mends | 1 | 4, by 0.4 s at most |

There were two causes. Validators that had appointed a deputy went on asking whether the *drawn* leader was absent. If that one was back and the deputy dead, they waited the whole round out.
And [heeding askers only if they are a third](120-hubs.md) left out the few slow validators that a bare quorum needs. They are now heeded once a round has lasted five seconds.
The last four were not traced. That row's longest run took 20.0 s before, so it had no margin, and a vote that went only to dead hubs is repeated half a second later.

## What is weak

- A voter that has lost all of a leader's word and its own pings, and whose next leader colludes, may take that one's block. The honest block then lacks its vote. Letting the leader take the round back would need a second body to be gathered in one round.
- Validators that differ on whether the chain is steady differ on deputies, and can lose a round.
- A deputy leads two rounds in a row, or more.
