# B826. A leader whose clock was far ahead made a recovery late

**Fixed.** Found by the simulations in [entry 167](167-forty-thousand-scenarios.md).

**How it showed.** In seed 9204719 of `explore --seats`, finality had not resumed everywhere 22 s after a needed restart on links of 1.7 s. Seeds 9217061, 9219283, 9500407 and 669 were late at earlier commits, and were not traced.

**Cause.** The changes of seat had nothing to do with it. One validator's clock was 11 s ahead, and it led three rounds in a row. Each of its blocks was dated beyond the round's end, and the voters waited each round out.

**Fix.** A validator votes to skip at once if the round's block could have no vote before the deadline (L8).

**Test.** `b826_` in `crates/lab/tests/reseating.rs`, which was the expected failure, and `l04_not_early.txt`.
