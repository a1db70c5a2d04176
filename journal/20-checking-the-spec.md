# Making the model checks finish, and mean something

*First written on 2027-01-04, in 6cd857f.*

**The problem.** The spec has to be checked exhaustively at 7 validators, on a laptop, with TLC 2.15.

## Accountable safety

The first model grew two branches a whole certificate at a time, with validators counted instead of named. It had not
finished 4 validators and 5 slots after 40 s on 8 threads. Most states differed only in who signed certificates that came
after the evidence, which no longer changes. Forgetting those signers left 21,119 states and 2 s.

Two branches in a fixed order say little of the code's procedure, which meets certificates in any order and looks only at
neighbours. Any order *with* signers was not tried, since the signers alone multiply the states by up to 4^10. So there
are two models, one with signers and one with every order, and Coq proves both facts for any size.

## Restarts

The signer is checked alone, and asked to sign anything. That is smaller than a network of validators, and a stronger result.
Writing its two assumptions down showed that "a clock within one slot" was not enough: a vote may be cast half a second
before its slot, so the margin is 3.5 s. The code allows 3 s.

## Progress

| Model | Result, 8 threads |
|---|---|
| The first timetable, in ticks of 1 s, reaching its starting states through a slot of asynchrony | 367,518 states with no delay. With 1 s delays, over 1.5 million and growing after 70 s |
| Paired slots, with messages as deadlines and the starting states declared | 195,862 states with 2 s delays, after three slots of anything |

The first was a draft, and was dropped along with that timetable. The second is small because the adversary may deliver
anything at any time, so there are no messages in flight to track, and honest ones only stop the clock. Its price is that
it covers the stalled chain and no more: the roll call is a condition, and the healthy path is left to the simulator.

**It found a real attack on its first run.** The Byzantine validator completes an honest leader's certificate from two honest
votes, and shows it to the third before the proposal arrives. That one votes to finalize at once, which under S5 forfeits
its justify vote. No honest steward ever has a quorum, and the pair is lost. L5 now casts the justify vote first, even for a
block that is justified. The variant without that is among those that must fail.

It also made a condition explicit: a full block hidden from before the stall can spoil one pair, honest leader or not.

**A wrong guess.** We expected a liveness check under fairness. But a Byzantine leader can spoil any pair that it leads, so
"eventually" needs an assumption about the draw in any case. A bounded invariant from every starting state says more, and
avoids this TLC's unreliable liveness checking with several workers.
