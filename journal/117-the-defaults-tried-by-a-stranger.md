# 117. Do the new defaults hold for someone who did not write them?

2027-01-08

The command line, both clients and the bridge were tried from their documents alone, and the contracts and the watcher were read line by line. Seven faults came of it, B260 to B266.

**What held.** Fifty equal payments, each with an id and each run twice, went from one wallet through six commands at once, with random fees, lives of 0 to 2 slots, timeouts of 0 and 1 s, and 185 kills.
The payee got exactly fifty, and each id had one transfer. That was one run, on four validators. No proof of non-payment passed for a receipt in `tessel verify` or `bridge redeem`.
We found no way to mint without the watchers. A watcher signs for a pruned block too, since a summary outlives its body.

**A feed that streams has no pages.** The SDK asks its other nodes once for each page. The Rust feed reads a stream, so it needs another unit.

| Option | |
|---|---|
| Ask before every block | A feed that catches up would take a round trip for each |
| Ask at most once a second | At the chain's end, that second's blocks would pass unasked |
| Let blocks that are older than the last question share it | It rests on the clock, and a chain that is ahead of the clock would again cost a round trip for each block |
| **Read ahead while asking, and let a question cover all that had come before it** | No clock is needed. A backlog costs two questions for 1,000 blocks or 8 MiB, and one more a second |

The SDK waits for a hung node again after each rest. Here a node that has let the grace pass is left to the background until it answers. Only the count of questions was tested, and no rate was measured.

**A proxy and one's own machine.** [Entry 106](106-what-people-hand-a-command.md) followed curl, so the README's `send` failed on a company's network. Go's rule, never to proxy loopback, would end the use of a tunnel or a
debugging proxy on one's own machine. To try the port first would make a follower's route depend on which process started first. So only a proxy that is on another machine is passed over, since it could never reach the node.
With a local one, `tessel devnet` still prints a command that avoids it, and the error names it.

**`rival`.** The request refuses unknown fields, so dropping this one would break every program that sends it. The node now accepts and ignores it, and OpenAPI calls it deprecated. The SDK no longer sends it.
Its option and the Rust client's argument stay, since to remove them would stop programs from compiling and gain nobody anything. The test that a named rival is found now requires that naming one changes nothing.

**Left.**

- A password in the place of an ordinary file is still quoted. To stop naming missing files would spoil the commonest error of all. A missing file that should hold a secret is not named.
- `tessel genesis` takes a development wallet's address. Anyone can pay one on a real chain, and a refusal would then stop the founding of its successor.
- The SDK knows only the development wallets that its process has made. Its pinned vectors use them on a chain of another name.
- Every command of the bridge refuses a genesis with epochs ([B240](B240-what-cannot-follow-a-handover.md)). Once a chain of rules 3 or 4 can reach a handover too, `bridge check` must look for one: a later deposit is neither minted nor listed by `refunds`.
