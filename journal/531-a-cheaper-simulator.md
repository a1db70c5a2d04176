# 531. A cheaper simulator

2027-01-10. CI took 25 minutes, and the simulator's tests ended last. The aim was to make them cheaper without changing any run.

**The first guess was that lanes had brought one hot spot. They had not.** In profiles of `lab/keepers` and `lab/sim`, lanes took 3 to 10%, and no function over 5% by itself.
The replica took 45 to 55%, the store's writes 14 to 22%, the allocator about 10 to 15%, and the checks of invariants 2 to 7%. The test build was 1.65 times as dear as the release build.

These are seconds of processor time, in three runs of each, side by side on a busy machine. The first two rows are added one after the other, and all three builds printed the same findings.

| | 16 seeds of `explore` | `an_era_stays…` of `lab/keepers` |
|---|---|---|
| Before | 25.8, 25.9, 26.9 | 16.2, 17.0, 17.3 |
| A folder in memory syncs only the names that changed, and a job's description hashes cheaply | 25.1, 26.0, 26.3 | 15.3, 15.3, 15.5 |
| The nine crates that a simulation runs have `opt-level = 2`, and not 1 | 18.8, 19.9, 20.1 | 11.8, 11.9, 12.0 |
| On a later commit, with the system's allocator | | 10.3, 10.4, 10.7 |
| The same with jemalloc, which the program already had | | 8.8, 9.4, 10.1 |

Assertions and overflow checks stay on. The price is a longer build of those crates, which was not measured apart.

**Keeping derived wallets between runs was tried, and taken out.** Deriving 400,000 takes 10 s, and filled the first seconds of one profile. But few tests fund so many twice in a process.

`known_b245_…` played up to 30 seeds on one thread, and had not ended after 200 s on busy cores. It now plays three at a time, and took 41 s.

## Not done

No whole run of CI was timed. What is left is the product's own work, which a node does too:

| | Share of a run among 40 validators |
|---|---|
| `Consensus::hubs` sorts the claims anew at each call | 6% |
| `Index::resume` recounts the missing heights at each write | 6% |
| `Header::checkpoint` hashes the header at each call | 4% |
