# B2255. A founder that leaves never forwards its pending transfers

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** When a founder with no upstreams rotates its key or leaves, transfers that its node accepted just before the handover are never paid. On links of 100 ms, 4 and 22 were unpaid 30 s later, in two runs.

**Cause.** By reading: the pool then sends only to upstreams, and there are none.

**Open.** Hand the pool to the new set, or give the transfers back.
