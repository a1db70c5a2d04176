# B63. With 1,200 processes on one crowded machine, finality takes 36 s to resume as a third return

**How it shows.** `tessel-lab drill scenarios/outages/crowded-stall-1200 --seed 7`, on 32 cores at 1f00fe2, resumed finality after 35.9 s. That is one run. The processors were full, at 0.025 core for each validator,
and those who returned took 28 s to vote at the median. Every transfer was paid. With 600 on 23 cores, `crowded-stall` took 12.6 s.

**Causes.** One real node of 1,200 was profiled alone.

- **A start took 1.16 s of a core,** nearly all for the proofs of possession and the other checks of the genesis's keys. For 409 who return that is 470 s of processor, or 15 s of all 32 cores, which were full already.
- **A starter asks all who have not answered, each second.** Sending 1,199 questions takes it about 10 ms, and each peer must read one and answer. If the answers are late, 409 starters so make a million datagrams a second, which keeps them late.
  [Entry 83](83-overloaded-hosts.md) suspected that.

**Fix, in part.** A node notes the id of the genesis that it has checked, in `data/checked-genesis`, and does not check that one's keys again. The id covers every key and proof. A start then took 0.10 s.
A note that is missing, torn or of another genesis costs only the check. `a_node_checks_the_keys_of_a_genesis_at_its_first_start_and_not_again`, in `node/tests/homes.rs`, shows that.

**Cost.** One more file. Whoever can write it and the genesis can have a rogue key accepted, and could as well name a genesis of its own keys.

**Left.** The questions. A node that returns with an empty disk still pays for the whole check.
The same outage with 150 processes, on four busy cores, resumed finality in 8.9 s and kept every promise.

**Run again,** twice, with seed 7. Other work shared the cores both times, and about a quarter of them the second time, so the two do not compare well.

| | Finality resumed after | Deliveries in a slot meanwhile | Once the links took 1.6 s more |
|---|---|---|---|
| fa403f5 | 45.9 s | 2.5 million: that is [B85](B85-overload-sets-off-the-hurry.md) | Blocks were final in 15 s |
| 29052ee and [B103](B103-only-colluders-lead.md)'s mend, so with B85's but for the repeats | 38.6 s | 0.6 million | **Nothing was final for 61 s,** and 904 of 3,000 transfers had no answer |

In the second, the coming leaders were 5 to 10 s behind the rest, and a hop took as long. Everyone's repeats go to them, so those now slow down under strain too. 

**Three runs each,** in turn, on an idle machine of 32 cores, with seed 7. All six broke promise 5.

| | Finality resumed after | The longest wait for a final block once the links were slow | Deliveries in a slot as the third returned |
|---|---|---|---|
| fa403f5 | 43.3, 19.9 and 19.6 s | 43.6, 41.4 and 31.5 s | 1.7, 2.5 and 1.2 million |
| 6168325 | 29.5, 30.5 and 28.7 s | 34.3 and 30.9 s, and under 20 s | 0.6 million |

So the return is steadier, and at the median slower. Those who return vote after 23 to 30 s at the median, for 16 to 20 s. A likely cause is that an overloaded starter now asks less often. That was not traced.

**Tried.** With [B54](B54-late-with-nobody-byzantine.md)'s trial rules, the 600 took 17.3 s.

**Test.** The simulator shares no processors, so only the drill shows the bug. `known_b63_a_third_that_returns_in_a_stall_asks_questions_by_the_square_of_the_size`, in `lab/tests/lateness.rs`, counts the questions:
360 questions in one slot among 30 validators, and 5,040 among 120.

**Attacked.** By reading only. The note is written only for a chain that has passed the whole check, and is compared with a hash of the whole genesis that was just read. So no other genesis passes by it.
A `data` folder from somebody else brings that person's note with it.

**Found by** the run of the trial fixes together, at 1f00fe2. Its authors had seen it in [entry 83](83-overloaded-hosts.md).
