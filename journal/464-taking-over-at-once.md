# 464. A remote signer's node need not wait nine rounds

**Problem.** Each session of a [remote signer](463-building-the-remote-signer.md) begins as a restart does, by L12. On a moving chain that takes nine rounds, about 2 s, which is the whole time allowed for a failover. An upgrade should miss one round at most.

**Why the wait can go.** L12 asks the peers only to bound what the record may lack. A signer that is sure, and has a mirror's floor, lacks nothing, whichever node it has served. So its node resumes from those marks at its first poll.
It still asks everyone, since it may answer clients only once it has the bar. It is a witness only once its own store covers the record, as before.

| Option | Why, or why not |
|---|---|
| **A third way in `go_on`, for a view that is remote, sure and mirrored** | One line in the code and one in the spec. Repeating the last votes, and not leading a round twice, come with it |
| The same for a key in the node | It would shorten every restart. But today the wait also protects a machine that starts again after its key has run elsewhere, whose mirror is stale. A signer is one process that stays where it is, so it does not invite that mistake |
| An input like `Cross` | That also sets the bar, which a node that takes over does not know |
| Only once the node's store covers the record, as [459](459-a-remote-signer-and-a-standby.md) had it | See below |

**A wrong guess.** The first version waited until the store covered the record. Among three live validators of four, a node whose datagrams were lost could still collect votes, make a certificate that nobody else had, and have a keep vote signed on it.
Its standby could never cover that, and resumed only by the old rule once the chain had stalled: 4.1, 4.4 and 4.5 s in three tries. Covering is not needed for safety. S5 rests on the marks, and S7 to S10 bind each new vote to the voter's own store.
A validator with a mirror has always resumed beside a store that is behind.

**Checked.** `Restarts` runs `Validator.tla` with a remote signer's empty and old disks, and finds no offence in 11,871 states. Taking over with no answer is reachable there, and a variant that takes over from an unsure signer fails.
`Answering` now has remote views too. The transcript is `l12_taking_over.txt`, and `cargo xtask compare` draws the new field.

The rule trusts the word "sure". Entry 465 makes that the signer's own finding, and 466 has the times.
