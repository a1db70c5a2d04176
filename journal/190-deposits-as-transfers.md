# 190. Deposits as transfers, and a registry beside the state

2027-01-08.

**The problem.** [148](148-what-seats-still-need.md) put the registry in the state and its snapshots, froze the owner's account, and had operations burn money.
Everything that adds transfers up would then have had to learn of operations: `Replay`, `take_back`, the statements and their audit, the feed, the SDK and the black box. A feed carries no operations, so a client could no longer have checked a balance from it.

**The choice** is [E9 to E12](../docs/protocol/seats.md). No format, snapshot or reader of transfers changed.

| Question | Chosen | Rejected |
|---|---|---|
| Where is a deposit? | In an account whose address is a hash. Fees, burns and withdrawals are ordinary transfers from it, whose signatures are waived. No proof holds a wallet's signature, so no verifier can tell | Freezing the owner's account. Each transfer, and the pool, would have had to ask the registry |
| What stops a replay? | The escrow's nonce. That also gives each order a receipt, and a proof of failure | Binding an order to an epoch, which a cold key may miss |
| Is paying the deposit part of joining? | No. A refused join leaves it there until a `withdraw`, which is needed in any case | One order with two transfers |
| Where is the registry? | In a file of its own, found by the header's hash. Few blocks change it | In the state: the snapshots, their download and `Replay` would have carried it. In made-up accounts: 8 bytes each |
| Is the queue on the chain? | Yes | Orders that wait in pools for the closing block, as approvals do. One hostile leader would cost each a day |
| Who is present? | Whoever signed so, late in the epoch. For three quarters of a day's epoch no block has any of that | Certificates, which hold only the quickest two thirds. `heard`, with which one liar keeps every dead seat |
| When does a seat move? | Only at a close by time, so the limit on churn counts slots | At every handover. Five sixths can make those at will |
| Must a founder deposit? | No. A claim needs only its fee | It would have had to lock money up in order to leave |
| Does an old key's offence burn the deposit after a rotation? | Yes, for 31 epochs. So the thief of a leaked key can still do that | Otherwise an offender rotates first |

**Two wrong guesses.**

- The operations' transfers first had to lead the body. A leader's draft leaves in parts before it knows its operations, so any operation threw the parts away, and one withdrawal of 1 unit for each block would have done so for good.
  Other transfers can only add to an escrow, so those may now come anywhere. A leader takes two withdrawals at most, which keeps its proposal near one datagram.
- A repeated join was first told to pay more, since the first had taken its fee from the deposit. The registry now judges an order before the money does.

**What it costs.** A block that changes the registry writes all of it, with two more syncs, before its keep vote. By calculation that is 47 bytes for each owned seat and 2 for each answer, or 59 kB among 1,200.
Nobody proves that a network key or a name is its own. A leader that sees an order can take them with a join of its own, and the owner must then try again with others.
Whoever holds a founder's key can claim its seat, so founders should claim before a key can leak.
