# Changed tests of the black-box check

[108](../108-one-rig.md) says where each script went, and what changed on the way. These are the expectations that changed. A second reader, who wrote the keepers and not these checks, has read the first row and those of `late_archive` and `archive_behind_a_gap`,
and found them as strict about what is lost. `compare` alone no longer shows that a node holds a block, since it may fetch one to answer: `archives_lose_nothing` and `tessel_lacking_blocks` show that. The other rows' reading is at the end.

| Old | New | Why it is as strict |
|---|---|---|
| `keeps_what_it_says` and `an_archive_never_skips`: no status of an archive has a `history_start` above 1 | `archives_lose_nothing`: `history_start` never rises over a block that the archive has had, and is 1 at the end of the story. A drain waits up to 60 s for that | An archive now takes a state first, and fetches its bodies afterwards. What a user needs is that none is lost. It is weaker in one way, by design: for a while an archive may lack blocks that it missed. A new forgery prunes and fetches again |
| `keeps_what_it_says` took a node to hold a block if the statuses before a question and after its answer both said so | Those in between must say so too | It is the same while `history_start` only rises. It now also falls: in `nemesis_quick`, seed 5067, it went from 1 to 1,281 and back to 1,144 within two seconds, and the answer was given at 1,281. That record was checked again, and not played again |
| `bodies_outlive_a_snapshot` knew that a snapshot was taken, since a later block was `history_unavailable` | It knows from the `skipped` event in the node's trace | A node now fetches such a block. What the node must still serve is unchanged |
| A forgery of `snapshots` called a plain follower an archive, which then lacked blocks | It takes one page out of the archive's feed | Any node now serves every block. The check is unchanged |
| `slow_uplinks` sent the clients' answers through the nodes' links of 10 Mbit/s | Only what nodes send each other goes through them | The load, the rate and every limit are the same. The feeds alone were more than the link carries, and bc055182 failed in the same way. The link is lighter than the old script's by its payers' answers. [Run 11](../109-the-promises-run-by-run.md#run-11-traced) has the figures |
| `any_bit`: after a flip the node is whole, or stops, or is unhealthy | After one in the log or a snapshot it may also go back, if its log says so, it is starting or still halted, `/ready` fails, and it denies no receipt | Going back is now what a node should do, and this one has no peer. It must still have its evidence |
| `late_archive`: the archive gets every body that its upstream still serves | It gets every body of the chain | Two of four validators hold every era between them |
| `archive_behind_a_gap` made its gap by pruning | By `tessel history forget` | Validators no longer prune what nobody else has |
| Stories with few `keep_bodies` pruned block by block | They also set eras of 16 blocks | With eras of 4,096 they would prune nothing |
| `failed_read` failed each read of the journal in turn | Each of the first hundred reads of any file, and then about one in twenty | A start made under 1,488 reads in one run, and each life takes half a second |
| `rotten_store` and `rotten_halt` aimed at the old engine's sequence numbers and tags | They aim at the file that was written last, and at its last 200 bytes | That engine is gone. The numbers of flips are the same |
| A node that ended by itself was noticed when it was next killed | Within 50 ms, in every story | |
| `cargo xtask test --large` in CI | `cargo xtask slow` | The same checks, less often |
| The journal's entries had to be numbered in turn | Their numbers must differ | Names no longer sort by number past 99. The index must still list each |

## Second reader

Each check and story of the two large harnesses was compared with its successor as a syntax tree. Nearly all differ only in a name, and no limit changed. The three that are gone are in the table, or in [108](../108-one-rig.md).
`votes_never_conflict` gained the certificates of blocks. The small scripts of `disk/` and `edges/` were compared only by that entry's map, and no story was played for this reading.

Another reader found the first new `any_bit` too loose, since any file might send the node back. It now names the two folders. It still does not bound how far the node goes back, nor show that it recovers:
`a_validator_whose_store_is_damaged_goes_back_and_catches_up_with_no_operator` shows that. An author of the fixes read the change to `slow_uplinks`, and found its load and limits unchanged.

`archives_lose_nothing` is weaker only as the table says. `failed_read` now draws its later reads, and the store's `a_read_that_fails_at_a_start_costs_none_of_the_writes` stands beside it.

Every other command of the old CI is a step of the new one. **The large models are a real loss to each change,** since they run only when someone starts `cargo xtask slow`. Run `cargo xtask spec --large` after any change to the rules.

## After run 15

[275](../275-why-the-clients-were-late.md) and [276](../276-stories-that-missed-their-faults.md) give the causes. No deadline, rate or seed has changed, **but the stories' cores were raised, for `disks` after it had failed** ([B540](../B540-catching-up-on-a-full-core.md)).
A second reader objected to that, noted that `full` covers less, and found ten other rows as strict.

| Old | New | Why it is as strict |
|---|---|---|
| Most stories of seven validators had half a core, and those with short slots two | One to two cores, and two and a half | **Their nodes have more processor time, and `disks` fails on one core.** Their clients now send the whole load. `backlog` and `starved`, which test full processors, keep their cores |
| Each node had a session of its own | A story and its nodes share one | Nodes now give way to the clients, as they were meant to |
| `checkpoints` withheld no header | It withholds them, and fails if it has dropped none | It is stricter |
| `full` had the default slot, now of 8 MB | It names the 2 MB for which its flood was sized | A block must still fill 99% of its room. No story now requires a full block of the default size |
| `torn_write` held up any sync, and needed one torn write in any file | It holds up a write of three pages or more, and needs a quorum's logs torn | It is stricter. One run tore only two, so it now waits until a quorum is held up. A second reader found that this repeats only the setting up of the fault |
| In `upstream_in_the_past` nobody heard the upstream | Its peers hear it | All that it hears is still 30 s old, and it must still go through old blocks |
| `ledger_adds_up` was left out of two stories of seats, and of `undone_change` | It applies | It is stricter |
| Some stories recorded the handovers at their end | Every crowd records them as they come | Each is still verified |
| Three forgeries of silent streams kept the record's idle time | They make the cores idle | The true record is judged as before |
| No statement was forged | Four are | It is stricter |
| A call that was open at a story's end was not recorded | Its transfers count as signed | The clients did sign them |
| `new_wire` broke down on the peers' releases | They must be known, and equal | That is what it meant to require |
| The files of `payrolls` had no header, so `tessel pay` rightly refused some | They have one | The orders, kills and checks are the same, and more files are paid |
| `any_bit` failed when a node with nobody to ask answered 503 for a rotten block's receipt, in about one flip of 130 | One block may get 503 if the log names it. The validator is then started, and the receipt must come | That is what storage.md says of a damaged body. **It accepts an outcome that failed before,** and now requires the repair |
| `api_flood` broke down when its 20,480 clients took all of its 20,000 files | Clients wait while under 500 files are left | **With that limit the flood has up to 500 fewer connections at once.** The node has 1,024 files |

**The same reader on the last three rows,** from the diff, without playing them. `payrolls` is as strict. The old `any_bit` was wrong, since a node cannot fetch a body from nobody, and the new one allows only one such block and requires its repair.
`api_flood` is up to 2.5% lighter at its peak on such a host, and still has 19 times the connections that the node has files for.
