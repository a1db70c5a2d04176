# A drill with no controller, judged from outside

*First written on 2027-01-04, in 0d3582a.*

**The problem.** One checker has to judge 16 processes on a laptop, 1,200 on hundreds of hosts, and the simulator. Hosts lose power
and are cut off for 20 minutes, so no controller can reach them when it matters. Millions of answers must come home in
tens of megabytes.

**No controller.** Every host derives the keys, the genesis and the whole workload from one seed, and acts by the clock. Each validator delays
and drops its own datagrams. The other options, weighed on paper, were a proxy between validators, which doubles the
traffic, and the kernel's queueing disciplines, which need root. The price is that datagrams in flight die with their sender.

**Money, without the blocks.** To check balances, the checker needs each block's contents in order. Recording them at a few nodes
would cost about 12 MB for each copy of 2 million transfers. But a verified receipt already gives its transfer's
block and index, and the header gives the count. So the receipts are the blocks: the checker plays them through its own
books and compares the state root. A place that no receipt fills is a transfer that nobody is waiting for. The price is that
balances are checked only up to the first unanswered transfer that was paid, and the report then says so.

**Size.** Fields are stored in columns, as differences, and compressed. Four hosts with 5 validators and 12.5 transfers a second
each, which is a host's share of the full chain on 240, sealed 17 kB each for 200 s, and 25 kB with one trace.

**Clients that give up on a node** are needed, since with a third dead a busy wallet would otherwise wait for ever for one nonce. But
sending a transfer elsewhere also hides a node that lost it. So clients leave only those nodes that the scenario harms.

**What planted bugs showed.** Doctored records made every check fail at the first try. Bugs written into the real code found more:

- With the pool refusing every next nonce, the API turned that into "try again", nothing was ever paid, and the checker said
  that every promise held. A payable transfer that is refused for ten blocks is now a violation.
- Allowing 250 ms between clocks is most of a short slot, so that now applies only between hosts.
- The checker took the quorum from the code under test. It has its own now.
- "Forward a transfer only once" was not caught with six validators, presumably because each soon proposes its own. That bug was replaced by one
  that loses the transfer for good.
