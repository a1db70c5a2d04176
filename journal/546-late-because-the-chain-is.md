# 546. When a transfer is late because the chain is

2027-01-10.

## The problem (B1531)

[Real clients](545-a-validator-that-knows-it-is-slow.md) had never run under load in the lab. A transfer that is late goes to five nodes in 3.1 s, which is meant for censors. Any one late transfer also moved its wallet's home, so a busy wallet's nonces were scattered.

- Five real validators and their clients had four cores, at 15,000 a second. After a few lost rounds the clients sent 3.3 to 5.2 extra copies of each transfer, and fell up to 5 s behind themselves. The median wait stayed over 4 s to the end.
- Among 1,200 at the peak, 8,698 of the 8,766 slowest transfers of the last 26 s were one wallet's, which pays 557 a second. Its client shared a starved host with five validators, and heard `pending` 2 s late. Light wallets at the same host waited 0.94 s at the median, and 1.15 s at the 90th percentile.
  So that tail was mostly the lab's own client. `drill --client-hosts` now gives clients hosts of their own.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A budget of extra calls for each payment | A gateway whose node censors must send everything again at once, since each nonce waits for the one before |
| Patience that grows after four nodes have failed | It acts only after the storm, and a bad leader then leaves clients at censors for 7 s |
| The second node says that a lane has the transfer | A censor can say so too |
| **Two probes at a time, for a client whose receipts lately took one call** | If the chain is slow, the probes are paid with the rest. If they are paid alone, twice, the home is left |

A client with no such record acts as before, so a censor that it meets first costs no more. One that turns censor after serving it costs about 4.3 s once, for 2.5. One that censors only some of many costs up to 7 s, once.

## Measured

In the simulator, with real clients, on seeds 1 and 2, for transfers that were sent about the time of a partition. The later build also has other changes to lanes and leaders.

| | Extra calls, % | p99, s |
|---|---|---|
| 1 s, among 13 at 20,000 a second | 89, 24 → 41, 11 | 3.7, 2.5 → 4.2, 2.6 |
| 3 s, among 28 at 10,000 | 320, 381 → 263, 304 | 5.9, 7.9 → 8.0, 7.3 |

**It halves the extra load of a hitch, and does not shorten the wait.** The simulator's clients and API cost nothing, so it cannot show what less load gains. With the strict clients, who send no copies, the second row's p99 was 8.3 and 8.5 s. So copies help a little there.

A long stall gains little. Half of the transfers are of wallets with no record, and waits of over 7 s end the trust. B1531 stays open for those.
