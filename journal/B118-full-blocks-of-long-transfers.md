# B118. `fee_now` stayed at the least fee while long transfers filled every block

**How it showed.** With a backlog of transfers that open accounts, of 112 bytes each, seven slots in a row were full and every node said `fee_now: 1`.
`tessel send` signed with that fee, and was still pending after 20 s. With `--fee 12` it was paid in half a second.

**Cause.** A slot counted as crowded from 19,323 transfers on. A full slot holds only 17,828 of these.

**Fix.** A slot is crowded once its bodies take seven tenths of its bytes. That is what 19,323 of the shorter transfers take,
and a slot that lost one beat of four still reaches it. In the same run `fee_now` is now 12, and `tessel send` is paid in 0.3 s.

**Test.** The one named B118, in `crates/ledger/tests/ledger/crowding.rs`.

**Cost.** With transfers of 76 bytes, the fee rises from 18,400 in a slot on, a twentieth sooner. A leader's choice of whose transfers to check first (`Pool::is_dear`) goes by the same measure.

**Left.** A header does not say that its leader cut the block short because it is slow. So if most leaders do, their full blocks do not raise `fee_now`. That was read, and not run.

**Attacked.** An independent tester read `fee_now` 66 times under such a backlog, with all up and with one down, and it was right each time.

**Found by** an independent tester of the API.
