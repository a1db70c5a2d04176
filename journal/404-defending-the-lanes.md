# 404. Defending the lanes

2027-01-10.

## The problem

[Entry 460](460-liars-against-lanes.md) showed that a third of the packers could not break safety, and could make the chain very slow.
Lanes were about to become the only path, so that had to end first. There were four kinds of attack:

1. A packer gives a leader batches that voters lack, or have in another version. Every honest block is then fetched whole, or lost.
2. A packer says that it has packed a parcel, and has not.
3. A node fills honest lanes with well signed transfers that can never run, which costs it nothing.
4. A packer fills its own lane with those, or with batches that never complete, so that all lanes seem crowded.

## Batches that only the leader has

| Option | Why not |
|---|---|
| A certificate of availability for each batch, as in Narwhal | A round trip in every wait, and 800 signatures for each of 400 batches a second |
| Two signed versions close a lane | A lane's key is vouched for only by the link, so the proof cannot be passed on. A packer can also give each validator another key, or simply send nothing |
| Each validator stops citing a lane that has failed it | Among 1,200 the packer starves the 400 who will not lead for minutes |
| Voters name the lane, and leaders leave it out | 399 liars and two slow machines then frame any honest lane. At a threshold of half, the packer starves three quarters of the honest unpunished |
| A salted tag for each batch in the outline, and repair by tag | It makes equivocation no worse than starving. But 700 kB that only the leader has take four rounds of repair, or about a second, for every block |
| Push the body after two lost blocks, in 250 kB. This was the rule | Two blocks in three are lost, and the third is too small for 10,000 a second |
| Push after any slow or lost round | One slow leader at the peak would double everyone's traffic |
| **Voters complain, and the leader pushes the body if over a third do** | Chosen |

A leader cannot tell an honest lane that 400 liars and 200 unlucky validators complain of from a lying one that starves 600. So any punishment is either useless or a weapon.
Pushing is right in both cases, and costs only bytes. Below the threshold half of the honest have each batch, so repair finds it, and a validator now asks a neighbour too.

A complaint lasts for four rounds times the square of the recent failures. With a fixed span, either 1% of lying leaders keep bodies pushed for good, or a packer spoils every ninth block.
A validator that has just started, is behind, or whose own checks lag does not complain. Otherwise a returning third, or slow hosts at the peak, would add load when it hurts most.

## A packer's word

A node gathers every lane anyway. So it now sends a parcel again unless it holds its transfers in a batch about 0.5 s after the packer's answer, and leaves a queue for a lane that is 0.1 s sooner.
The pool still goes by the word, since its pace would otherwise depend on the distance twice.
A packer that shows a batch only to the nodes that sent its parcels defeats this, and is caught by the blocks after 2 s, as before.

## Junk

I first meant packers to screen transfers by the state. But one rival that empties a wallet voids any number of them, for one fee. So a packer goes by what blocks have paid, counted by id.
While little is left over it trusts everyone, so a payroll still starts at full speed. After that a node at first got twice what was paid for it in the last seconds.

**That defence twice turned on honest nodes, and was worse than the attack.** An honest node's transfers are left over too, behind one nonce that was lost. A bound that then refuses some of its nonces makes the later ones useless, which keeps the lane strict.

| Where | What happened | The mend |
|---|---|---|
| [Among 1,200](405-lean-lanes-among-1200.md#the-collapse), after one lost round | Under a third of 30,000 a second was paid | Waste is counted only when a batch expires. What is next in line always has room. A node that was itself held up blames no packer, a queue is served oldest first, and a parcel moves three times at most |
| [Among 7](520-a-second-reading-of-the-lanes.md), after a partition of 14 s, with each wallet's nonces scattered over the nodes | 21,208 of 60,000 were paid, and 131,314 of 180,000 | A node may risk three transfers for each that was paid for it in about the last minute. Doubtful nonces go nearest first, and far ones only once |

Both of the last runs now pay all, but the first has a p99 of 36 s, where 71f73975 needs 16. The attacks below were measured before these mends. A liar that pays fees can now buy three times as much junk.
Two patches on one spot say that the design is wrong. A packer should hold back a nonce whose predecessor is in no lane, and judge a node only by the rest.

Receivers do not throttle a wasteful lane. The cheap measure, whether a nonce is used, counts 10,000 rivals of one payment as paid, and the exact one would cost a look-up for each transfer at each validator.
Instead, among many, a quota follows what the chain pays. With slots of 32 MB and 10,000 a second, that cuts a lying lane's junk from 26,000 transfers a second to 4,100.
Lanes count as crowded only while blocks are full, and what blocks with room have passed over leaves the window.

With such slots the processors give out before the bytes do, so the window no longer stops an overload in time. A packer whose own checks lag now nearly stops, and the rest waits unchecked.

## Runs

40 simulated validators on `world`, 13 of them lying, at 10,000 a second for 8 or 10 s, with slots of 32 MB and seed 1. Each figure is one run, and all was paid.
The first column is from entry 460, with smaller slots, and at 1,000 a second where it is marked. The changes were not measured one by one, but each row meets mostly one.

| p50 / p99 in s | Before | After | What answers it |
|---|---|---|---|
| Nobody lies | 0.61 / 0.86 | 0.61 / 0.89 | |
| `poison_voters` | 8.7 / 17.0 | 0.72 / 2.0 | Complaints |
| `split_batches` | 1.7 / 17.7 | 0.88 / 1.8 | Complaints |
| `feed_leaders` | 1.0 / 1.6, at 1,000 | 0.81 / 2.5 | Complaints |
| `swallow_parcels` | p99 4.0, at 1,000 | 0.60 / 1.1 | Seeing |
| `detain_parcels` | p99 7.7, at 1,000 | 0.59 / 0.85 | Leaving a queue |
| `delay_batches` | 0.81 / 2.7, at 1,000 | 0.65 / 2.3 | Seeing |
| `flood_parcels` | 0.63 / 1.0 | 0.61 / 1.3 | Room by outcome |
| `stuff_lane` | | 0.76 / 3.9 | The quota by load. With only the quota following, and not the window, 2.2 / 5.7 |
| `forge_batches` | | 0.76 / 4.1, and 26 Mbit/s | A closed lane stays closed, and is not relayed. Before that, 95 Mbit/s |
| `jam_lanes` | | 0.79 / 4.2 | |
| `bad_relay`, `cry_loss` | | 0.65 / 1.2, 0.59 / 0.85 | The median of a group's losses |
| `cite_phantoms`, `split_outlines` | 1.5 / 3.3 and 0.98 / 2.2, at 1,000 | 0.70 / 2.8, 0.67 / 2.4 | |
| `sabotage` | | 2.7 / 9.5 | Nothing here. It needs [terms](425-terms.md) |

The three rows near 4 s are no longer about lanes. Those liars also lead, and cite their own batches, which nobody has. And their own clients' transfers go into their own lanes.

Traffic that crosses lanes, with nobody lying:

| | p50 / p99 in s | Sent, Mbit/s |
|---|---|---|
| Each wallet keeps to a node | 0.64 / 0.90 | 11.7 |
| All enters at two nodes | 0.68 / 0.94 | 10.6 |
| All enters in Sydney | 0.75 / 0.98 | 10.0 |
| Each transfer goes to three distant nodes at the same instant | 0.55 / 0.80 | 28.0 |
| Each nonce goes to a random node, among 26 | 0.66 / 0.93 | 15.7 |
| Twice what slots of 1 MB hold, among 10, of which one in twenty bids more | 1.3 / 2.4 for those. About 95% of the capacity is paid | |

The last but one had a p99 of 10.9 s at first. No node can know that such a transfer will run, so most were doubtful, and a sixteenth of the smaller quota was too little. Doubtful transfers are now judged by their outcome too.

## What is left

- Copies that reach three packers at once are spread three times. Only a lane that is fixed by the sender would prevent that, and it would cost most payments a crossing of an ocean. Tessel's own clients turn to a second node later, and those copies are left out.
- A packer can equivocate to fewer than a third while its allies abstain. Those voters then fetch each body.
- When blocks are full, a packer that dates its batches back goes first, up to its quota.
- One lying packer can have bodies pushed for its whole turn, which at the peak about doubles the traffic.
