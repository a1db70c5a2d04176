# 130. What limits 10,000 a second among 1,200

2027-01-08.

**The question,** written before the run. With twenty beats, hubs, timed forwarding and shards dealt to a near quorum, what limits the wait at 10,000 transfers a second among 1,200 real processes?

One machine cannot answer it. At a quarter of a core each they need 300 cores, and small drills hide every cost that grows with the number of peers. The run uses 240 hosts of 4 cores, as the earlier figures did:
with twenty validators on 8 cores, the hosts themselves made the wait four times as long.
