# B2022. A follower that starts far behind holds a transfer for two slots

**Found by** an independent check of clients' records, by a model.

**How it showed.** A follower that starts far behind, while an upstream is silent, takes 8 s to answer `catching_up`. One slot is promised. It showed in five runs of five.

**Cause.** By reading: the core's thread waits up to a slot for its upstreams' first turns while the API already takes requests, and the slot of holding counts from when the core reads them.

**Open.** Count it from the request's arrival.
