# B825. A power cut as an epoch closes costs two starts

**Found by** an independent test of clients' records, by a model.

**How it showed.** One of four was down, and the others lost power while the closing block was justified and not final. The first receipt came 23.3 to 23.8 s after their start, on links of 50 ms. In the middle of an epoch it took 12.4 s.
In the lab, a needed validator that returned after a closing block took 27 s ([entry 193](193-random-changes-of-seat.md)). A hostile leader of that block can force the same.

**Cause.** That block meets no challenge of the new runs, so nobody may cross at once (E5). All start anew in the next epoch, where the mirror has no floor, and listen for 11 s again.
[B243](B243-two-starts-across-a-handover.md) mended only the case where the closing block is made after the start.

**Fix.** The 11 s of listening [are gone](330-waiting-for-witnesses.md), and a validator that is sure stays so across a handover, and does not listen at all. With one of four down, this story now waits for its operators in any case ([B850](B850-a-wait-for-witnesses.md)). It ends within five slots of their vouching.

**Test.** `b825_` in `crates/replica/tests/cluster/handovers.rs`.
