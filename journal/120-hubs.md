# 120. Collectors near a quorum, whose claims cannot be checked

2027-01-08.

**Problem.** A vote takes its collector's round trip to a quorum: 82 ms from New York, 148 from Frankfurt, and 274 from Sydney. The best of four drawn collectors is not in New York in two rounds of five, and a block
has three votes. Four collectors and the word to four leaders also make 29 deliveries in a round for each validator, which at twenty beats is over the 500,000 a slot that we allow.

| Option | Why not |
|---|---|
| Eight drawn collectors | Nearly as quick in the model (889 ms for 872), at twice the deliveries |
| Each voter keeps whoever delivered first | Europe would choose London and Asia Tokyo, and neither would get a quorum |
| The leader names the hubs by what it has seen | A leader in Frankfurt sees London 10 ms ahead of New York. To correct for its own place it needs round trips, which a hub can stretch |
| The two lowest claims of all (prototype) | Two liars hold both places for good, and two honest ones would carry 18,000 votes a second for good |
| Hubs, or else the four drawn | Voters must agree on when to switch, or neither gets a quorum |
| **The two lowest of the last 24 leaders, and the drawn as well when in doubt** | Chosen |

The next leader no longer collects. That costs about 10 ms by arithmetic, and spares it 3,600 votes and 1,200 words just as it cuts its block.

## Figures

Simulated, 40 validators on `world`, 300 a second, twenty beats. p50 / p99 in ms for seeds 11, 12 and 13, and deliveries in a slot.

| | Without hubs | With them |
|---|---|---|
| Healthy | 624 / 1,003; 616 / 977; 618 / 962, and 20,000 | 605 / 840; 599 / 835; 615 / 913, and **10,200** |
| 2% loss on every link | 659 / 1,058; 650 / 1,010; 650 / 1,006, and 19,100 | 639 / 949; 631 / 927; 647 / 979, and 10,100 to 14,700 |
| 13 run `sabotage`, claim 0 ms and deliver nothing: p99 | 11.9; 9.4; 11.3 s | 11.9; 9.5; 11.0 s |

Among 1,200 simulated at 3,000 a second, one run of 16 s with the new forwarding and shards gave 627 / 896, and 342,000 deliveries.

## Two smaller changes

- **Finality puts repeats off.** Rounds overlap, so some vote is nearly always unanswered, and we expected the half-second timer to fire all the time. It seldom did: the change saves only 1.5% of the deliveries.
  It stays because each needless repeat would now cost 96 rounds of doubt.
- **Askers in a hurry are heeded on quick links only if they are a third,** or a round has been held up. Among 40 under `sabotage` that saves 8% of the deliveries, and no wait. The cost that it removes grows with the square of the validators.

## What real hosts and an attack changed

- **The call follows the round.** Among 1,200 a call with its certificates takes 32 ms of the leader's uplink, by arithmetic, just ahead of its shards. On a steady chain the header now serves as the call.
- **The body's time is allowed.** In the first run among 1,200, blocks of 360 kB made two votes in five go to six collectors, though the hubs were sound.
- **One drawn collector always collects.** The figures above are from before that. We had argued that doubt could be private, since a doubter still sends to the hubs. But the drawn collectors need a *quorum* of doubters.
  Two colluding hubs kept one honest validator content, showed it alone each finalize certificate, and were never replaced: the p99 went from 0.82 to 2.66 s. The third collector costs six deliveries in a round for each validator.

## What is weak

Hubs that collude can dawdle by a hop and the strain in each block, and by half a second in one of 32, without being doubted. A block then takes about 400 ms from the vote to finality, where four drawn collectors take 330 on average and 450 when all are in Frankfurt.
The strain is allowed because more votes would only add to an overload.
