# B187. A Byzantine third of 1,200 breaks promise 5

**Open.**

**How it showed.** `full-sabotage` at bc055182, once, with seed 112, on 60 shared hosts of 8 cores. The wait was 29 s at the median and 47 s at p99. For 24 s nothing became final, 174 transfers expired,
and a slot had 2.84 million deliveries of votes, for 139,000 on a healthy chain. At d2da58e, before the hurry and the keep vote, the same seed took 30 s at p99.

**Suspected cause.** The deliveries match 801 honest validators who each send nine votes a slot to 399 colluders that say they are in a hurry (L13). That is arithmetic, and was not traced.

**In the simulator,** on `world` at 2 transfers a second, with two seeds for the saboteurs:

| Validators | p99 wait, healthy | With a third of saboteurs | Deliveries a slot, healthy | With them |
|---|---|---|---|---|
| 31 | 1.3 s | 7.8 and 8.0 s | 3,200 | 8,400 and 8,700 |
| 91 | 1.2 s | 10.0 and 11.2 s | 10,100 | 36,500 and 41,300 |

So a good part of the wait needs no overloaded host, and can be worked on in the simulator. Nothing has been tried.

**Test.** `known_b187` expects a p99 wait of over a slot among 31.
