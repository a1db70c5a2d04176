# 201. Retired keys, and forks between handovers, in the SDK

2027-01-08.

**The problem.** Once validators can leave, their keys can sign a second past at no cost. One lying node could then stop every exchange that listed it, and a bridge's relayer, in three ways.

| It shows | The SDK now |
|---|---|
| Evidence of a fork in an old epoch | Ignores it if that epoch is retired. A new process knows no handovers yet, so it first asks all its nodes, each for as long as it would wait for a silent one |
| A final block of an old epoch, at the cursor's next height | Refuses it, and any other header of a retired epoch that is after that epoch's close. So too any balance from such an epoch |
| Another handover, before an honest node has answered | Takes a node's handovers only if they end at the origin in the cursor |

If no node has the cursor's origin, the feed goes on as it did, since the cursor may be on a branch that was shown to this client alone. Waiting for that origin would never yield the evidence.

A client that knows an epoch to be retired takes no failure proof from it. It takes a receipt only once live keys show that nonce as used, which a true old receipt passes and a forgery for a new transfer does not.

**A fork between two handovers.** The other branch's later blocks are signed over another origin, and so look forged ([155](155-the-sdk-across-handovers.md)). After any false page, the feed now walks that node's handovers back to the last origin that both share.
A different one that verifies there is a fork, and the usual search finds its culprits. It had to come with the third row, which would otherwise have hidden such forks from a feed that resumes.

The Rust feed takes handovers and seeks such forks in the same way. At first it went on crediting if it saw two handovers and no node had the blocks that convict ([B445](B445-a-fork-that-the-feed-forgot.md)).

**A test that hid this.** Its stand-in for signatures took any, under any origin, so the other branch never looked forged. It now minds the origin.

Seats needed nothing else but the number of their rules. The SDK reads no body, and deposits, fees and burns are ordinary transfers, so statements add up as they are.

**Still open.** A client with no cursor and no later chain than the genesis takes the first handover that verifies.
