# One validator's flood

*First written on 2027-01-04, in ee0f4c1.*

**The problem.** A validator is authenticated, so its datagrams cannot be refused at the door, and it chooses their priority and what they
cost to handle. `scenarios/adversaries/blast` has one of 16 send as fast as two threads can, about 13,000 datagrams a second to each of the others, at
peak load. It sends only what cannot prove it a liar.

**The first design** had a budget of datagrams for each peer, and charged each peer the core thread's time, so that a costly one waits behind
everyone. The first drill showed what that missed. A victim had sent the flooder over 300 MB in 45 s, since a request for history is a few bytes,
and its core thread was 21% busy, since two parity fragments cost 0.4 ms to decode. "It only gets time that nobody wanted" is also false on a
machine that is short of CPU. So history is now rationed for each peer, and a decoding is paid for from the sender's budget. The core thread then took 5%.

**Every run,** with `tessel-lab drill scenarios/adversaries/blast --seed 1`, of 30 slots each. The flooder, its victims and much other work shared one machine
of 32 cores. "Waited" is how long the victims' core threads were ready and not run, for each second that they ran.

| Code | Validator 3 | Machine's load | Waited | Slots missed | Finality p99 | Wait p99 | Cores | MB | Promises |
|---|---|---|---|---|---|---|---|---|---|
| Before the rations | floods | 50 to 135 | | **20** | 4.2 s | never | 0.64 | 496 | **recovery broken** |
| d1c9bd9 | floods | 70 to 110 | | 0 | 1.6 s | 13.5 s | 0.30 | 226 | held |
| 3f0efce | floods | 80 to 200 | | **7** | 2.4 s | never | 0.26 | 242 | **recovery broken; accepted transfers expired** |
| 3f0efce | silent | 120 to 200 | | 0 | 0.7 s | 8.4 s | 0.19 | 178 | held |
| 3f0efce | floods | 120 to 190 | | **9** | 14.4 s | 125 s | 0.27 | 295 | **recovery broken** |
| dfccc91 | floods | 180 to 230 | 5 to 8 s | **6** | 9.5 s | 105 s | 0.25 | 303 | held |
| dfccc91 | floods | 125 to 165 | 3 to 6 s | 0 | 1.5 s | 8.7 s | 0.24 | 195 | held |
| dfccc91 | silent | 820 to 1,200 | 3 s | 0 | 0.9 s | 8.5 s | 0.15 | 182 | held |
| dfccc91 | floods | 700 to 1,100 | 2 to 7 s | 0 | 2.6 s | 18.6 s | 0.27 | 221 | held |
| dfccc91 | floods | 290 to 750 | 5 to 7 s | 0 | 2.8 s | 20.1 s | 0.23 | 210 | held |
| 40a181d | floods | 47 to 115 | about 7 s, in a drill beside it | 0 | 0.8 s | 8.5 s | 0.25 | 195 | held |

The four before the last were planned together after the failure before them, with the same program. The last is from [a later series](runs/drills.md). The waits are long even with a silent validator, whose
clients must time out and turn to another.

**What this shows, and what it does not.** A flood costs each victim about a tenth of a core, half of it for receiving and opening datagrams, and
13 Mbit/s in answers. With the rations it cost no slot in five runs, and 6 to 9 in three. In the one of those three that was sampled, the victims'
threads spent over four fifths of their time waiting for a core, and in another a block of 2,500 transfers took 2 to 3 s to check. So the likely cause
is the starved machine, pushed over the edge by the flood's own CPU. But both silent runs passed on the same machine, and the drill has not been
run on a quiet one, or with the flooder on a host of its own. So at that point the claim was only that a flood need not cost a slot.

**With cores to itself** it has since cost none, in nine runs of nine, all with seed 1 and planned beforehand. The flooder of c64b6e9 also asks from a recent height.

| Code | Machine | Slots missed | Finality p99, ms | Wait p99, s | Cores |
|---|---|---|---|---|---|
| fb2a366 | 12 cores set aside | 0, 0, 0 | 384, 384, 373 | 8.2, 8.2, 8.2 | 0.36, 0.35, 0.35 |
| fb2a366 | 32 cores with no other work, in turn with the next | 0, 0, 0 | 402, 370, 368 | 8.2, 8.1, 8.2 | 0.44, 0.38, 0.44 |
| c64b6e9 | The same | 0, 0, 0 | 366, 368, 364 | 5.2, 5.2, 5.2 | 0.43, 0.38, 0.45 |

The shorter wait probably owes nothing to the defences. The flooder's own node never catches up, and such a node now [holds a transfer](30-catching-up.md) instead of
refusing it. Neither flooding adversary asks for single shards, whose answers only unit tests show to be bounded.
