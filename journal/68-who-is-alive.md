# Who is alive, and testing what watches it

*First written on 2027-01-05.*

**The problem.** With two of four validators dead, the page said "Seen voting 4 of 4", `tessel status` said "running" and exited 0, and no metric
counted peers. The page drew the signers of the last 48 rounds' certificates, and in a stall there are no new ones. It could not show a healthy
chain's absentees either: a certificate holds the first 800 votes, so 400 distant validators may look dead.

## What a validator hears anyway

These are worked out from the rules, for 1,200 validators.

| The chain is | It hears | That leaves |
|---|---|---|
| Under load | A shard from nearly every relay, every few seconds | Whether one that has restarted votes again |
| Idle | 800 signers a second, and everyone when it collects, about every 5 minutes | Up to 400, for minutes |
| Stalled | The 40 that it pings each second, and everyone when it is in the sample, about every 30 s | One time in twenty, that takes over 90 s |

## The options

| Option | Messages from each validator in a slot | Verdict |
|---|---|---|
| Only listen | 0 | Cannot tell quiet from dead when idle, nor "up" from "voting" |
| Heartbeats to everyone | 1,199 | The 1.4 million deliveries that the design exists to avoid |
| Ask a round's collectors for a bitmap of whom they heard | About 4, and 4 answers | Fresh in seconds, but it is hearsay. A third of the witnesses can lie about who is dead, just when it matters. It needs a new message too |
| **Listen, and ping the quiet in turn** | At most 16, or 128 in a stall, and the answers | Chosen. First-hand, and slower among many |

The ping is the rules' own, with a time that they never use. Its answer says whether the sender can vote, which is what an operator needs to know in a stall.
The node's host keeps those answers from the replica, so no rule sees a difference, and the simulator has none of this. A validator can lie
about itself, and so look alive while it does not vote; its count of signed certificates cannot be faked.

The tests in `node/src/attendance` count pings among 1,200 with made-up peers. They leave out the rules' own pings, which only help.

| Case | Pings | Known after |
|---|---|---|
| Idle, 400 in no certificate, one of them dead | 4 a second | 110 s at most |
| Everyone heard every 10 s | One in five slots | |
| A stall with 400 dead and one not voting | 32 a second | 60 s at most, from when it counts as a stall |

So an idle chain of 1,200 makes up to 19,200 pings a slot and as many answers, beside about 98,000 vote deliveries. **None of this has run among 1,200 real nodes.**

It has once among 100, nearly idle on `world`, on two overloaded cores, watched from three of them every 2 s. All 100 showed as voting, the distant ones too. One that was killed
was silent after 11 to 13 s, and 33 more, which stalled the chain, after 12 to 14 s. Nobody was counted silent beyond those.

**What we missed:** the pings reach the receiver's rules, and so its trace. That broke `cargo xtask traces`, until replay was taught to pass over them.

## What a real Prometheus found

`cargo xtask monitoring` failed three ways in its first run.

- **A validator whose datagrams were all dropped said that its votes counted.** They did, in the certificates that it made itself as a collector. We had
  taken a signature in a certificate for the strongest evidence. Now the want of any answer comes first.
- **`TesselApiFailing` missed a single failure.** Its series was born at 1, so `increase` saw no rise. It has a counter of its own now, which starts at 0.
- A halted node counted itself as a missing validator.

It then passed at four times the speed, and with the rules as they are, in 13 minutes. Two rules were changed beforehand: slow finality is measured against the chain's own slot, and "not voting" no longer fires at every validator in a stall.
Grafana is not among Debian's packages, so the dashboard's queries are tested and its looks are not. Once, by hand, its JSON passed a type check against @grafana/schema 13.2.3.

## Pages and packages

Each page has a real path, and all are one document whose script reads that path, so nothing from a request is written into markup. A block's page could not use
`/v1/blocks/{height}`: that is megabytes when full, holds no ids, and is gone with the body. A list of an account's transfers would need an index that every node pays for, and is left out.

The image is made by umoci from the built program and its libraries, which needs no daemon, no root and no base image. The package never starts the unit, against Debian's habit:
a validator that was stopped may have moved.

## The guide, followed

From a fresh clone, `cargo xtask package` took 2 min 23 s on many cores. Its package went into five fresh Debians under systemd-nspawn, which shared one loopback, so only the
ports and the start differed from the guide. Four founded a chain, and the fifth followed it. Two of the four were stopped, and one lost its data. Both were silent after 9 s. The one
without a record then showed as "not voting" at the others, said why itself, and step 5 of the runbook ended the stall. A password, a move and a lost store worked as written.
