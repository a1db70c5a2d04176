# B2320. An accepted transfer is unpaid for 15 slots at a light load

**Found by** a model, in [entry 409](409-the-final-runs-among-1200.md).

**How it showed.** In 4 of 97,168 simulations, an accepted and payable transfer was not final within 15 slots. One had two liars of seven, quick links and a light load. The cause is not known. `tessel-lab explore --lanes --seeds 1 --first-seed 20361029` showed it at 2bfb3b77.

**Cause.** It is not traced.

**Open.** Trace that seed.
