# The allocator

*First written on 2027-01-04, in 3f0efce.*

**The problem.** A validator may take 256 MB, and its memory should be flat. Blocks, states and messages of megabytes are made on
one thread and freed on another, which is what an allocator with an arena for each thread is worst at giving back.

**Measured** with `tessel-lab drill scenarios/peak --seed 1`, once each. Commit d1c9bd9 builds all three, by features of
`tessel-node`. The figures are the mean resident MB of the 16 validators:

| | 30 s | 1 min | 2 min | 3 min | 4 min | 5 min | Largest, in the report |
|---|---|---|---|---|---|---|---|
| glibc | 123 | 157 | 197 | 213 | 228 | 248 | 286 |
| mimalloc | 145 | 182 | 210 | 220 | 225 | 228 | 288 |
| **jemalloc** | 119 | 137 | 151 | 159 | 162 | 167 | 192 |

The comparison is rough. Other work kept the 32-core machine at a load of 100 to 290. The first two ran side by side, and both
chains stalled for lack of CPU after 289 s, which raised their largest figures and broke the promise of recovery. The third ran later, and
the load fell during its second half. But the gap was already plain after two minutes, when the loads were alike and all three chains
were live.

**Chosen: jemalloc.** It costs a longer first build, which needs `make`.
