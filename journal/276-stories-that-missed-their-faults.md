# Stories that missed their faults

In [run 15](109-the-promises-run-by-run.md#run-15-traced), several stories of the black box showed less than they claimed. Most had been written for four blocks and 2 MB in a slot, and the chain had changed under them.
Each was played with that run's seed, on the program of 939c4fe3, and each held after its change. [The changed tests](changed-tests/black-box.md#after-run-15) says why each is as strict.

| Story | Cause | Seen again before the change |
|---|---|---|
| `checkpoints` | Its proxy reads a follower's request byte by byte, and the request had gained a flag. So nothing was withheld, the hole closed in 1.3 s, and two forgeries had nothing to change | Yes |
| `upstream_in_the_past` | Nobody heard the late validator. It got seven old blocks, and then only certificates, and could not ask for what it lacked | Yes, twice |
| `clocks_at_boot` | Each story had to record its handovers itself, and this one did not expect any | Yes: 202 proofs |
| `plain` | Full cores excuse a late stream, and one full second in the true record also excused the forgery | Yes |
| `new_wire` | It took each peer's release for a string, and broke down on the object that the API gives | Yes |
| `full` | Its 60,000 transfers were two slots' worth, and a slot now holds four times as much. The 63% of run 15 is the 250 kB to which a cautious leader keeps, in a beat's 398 kB | No. This is inferred from that figure |
| `torn_write` | It held up whichever sync came next, and tore that write's third page. A write with no block in it has none | No. This is inferred from the code |

The first repair of `checkpoints` miscounted the request's number, and withheld nothing either. The story now fails unless its proxy has dropped a request, which showed that at once.
That early end showed one more fault of the check. Calls that were still open had not been recorded, so their transfers were called "never signed".

The stories of seats had left out `ledger_adds_up`, since commands sign transfers there. A story now says beforehand which transfer each command may make, and any other is a breach.
The checker executes those too, with the deposits, the orders' fees and the burns, and gets the state root of every block. It takes from the block how much a command gives an escrow, and how much a burn takes.
