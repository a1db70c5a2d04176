# 476. How does a client pay orders, with no journal?

The chain pays each number once ([420](420-orders-settings-and-pay.md)), so to sign an order again is always safe. A `Payer` therefore has one loop: sign, give each node that is needed a turn, and look at the best answer. It takes 800 lines in Rust and 420 in the SDK, where paying text ids takes 5,700.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Which fee? | The least, and then what a node says is missing. One order pays for a new account or a page's record, and others that need it wait for two slots at most | Looking each payee up, as `pay` does for ids. That is a request for every hundred, and cannot tell whether a record is due |
| Which last valid slot? | A multiple of 32, so workers that get one order together sign one transfer, and nodes carry it once | A random one, by which text ids avoid twins. Here twins are wanted |
| When does a refusal stand? | After six rounds, a tenth of a slot apart, each over new connections in Rust | At once. Behind a balancer it may come from a node that has not seen a top-up, or the change that allowed orders |
| What does a change start from? | Any proof. If its number is used, the rival's receipt gives the next settings | Replacing all settings by the flags given. To replace a stolen key would then switch tags off |
| A repeat's receipt from keys that have left? | Only if hashes lead to its block | Judging it by its last valid slot, as for other transfers. The node chooses that signing, so it could choose an old one |
| How does a file say that it has orders? | By a column `order` and none named `id` | A flag, which a rerun could lack. A file with both was paid by its ids, and must go on so |

The SDK keeps its connections, so a balancer that ties each to one node can make a refusal stand there wrongly. It is reported as proving nothing.

## Measured

`cargo bench -p tessel-cli --bench orders` gives 100,000 orders from one wallet to eight workers, each order to two of them. Four validators and all the workers shared **three cores** of a busy virtual machine, on loopback. So the waits have no distance in them.

| Run | Offered at 10,000 a second: p50, p99 | All at once, by `tessel pay` | Amid ten kills of workers, one of a validator, and a handover |
|---|---|---|---|
| Before the change below | 183 ms, 300 ms | 2,004 a second | Did not end |
| 1 | 211 ms, 547 ms | 14,910 | 8,519 a second |
| 2 | 937 ms, **4,308 ms** | 11,897 | 8,280 |
| 3 | 569 ms, **2,411 ms** | 12,836 | 7,993 |
| 4 | 221 ms, 494 ms | 16,051 | 14,700, with six kills of workers |

In each of the four, the wallet's statement had all 300,000 orders once, each for a fee of 1. Between runs 2 and 3 the machine's load average was 915, and a model checker was running on the same cores. Those two missed the target of 1.2 s. No run had the cores to itself.

Through a balancer whose look-ups went to a follower that lagged by a second or two, ten of ten `send --order` were paid at their first run.

## What failed

- **Repeats collapsed.** At first all 20,000 of a worker's orders went out at once. A node finds an old receipt far more slowly than it takes an order, so its first word came late, the client called every other node too, and after two slots sent all again. The chain had paid everything after about 9 s, and the last worker ended after 50 s. Amid kills, a restarted worker never got past its repeats, and the run was stopped after four minutes with 6,000 orders unpaid.
  Now at most 2,048 orders await a first word, and 32 while the answers are old receipts. A block that has had eight repeats is fetched whole, and its other orders are then neither signed nor sent. The two were not measured apart, and nodes changed between the runs too. The SDK has neither, and its repeats were not measured.
- **A node that misses two fees names only the record's** (B1432). An order that began a page and paid a new account offered 31 for 41, and gave up.
- **When the funds ran out, orders were only "not final"** (B1433), since nodes keep them. A payer now says so once two rounds have ended with a proved balance that is too low.
- **The first payer panicked on any call.** It found a node's connections by the address of its client, in a copy of the list. It had been checked only by the compiler.

## Not done

No run had a lost region, a real network, or a thief who spends while a key is replaced.
