# B2021. Readers of full blocks evict each other

**Found by** an independent test of the limits, by a model.

**How it showed.** Dozens of readers of full blocks cut each other off, and some get no block for a minute. After a backlog a block is about 6 MB of JSON, so the 48 MB of buffers hold eight. Of 24, 32 and 36 readers on links of 20 Mbit/s, 4, 4 and 12 got no full block in 40 to 60 s. With 400 MB none was cut off.

**Cause.** By reading: `make_room` lets a client that holds nothing evict the heaviest holder, even one that reads at full speed.

**Open.** Let a stream wait its turn, and evict only readers that have stopped. Or write a block's JSON in pieces.
