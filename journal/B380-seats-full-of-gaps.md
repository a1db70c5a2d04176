# B380. After a stall, one busy client was never paid again

**Fixed.** Found by accident, when a node stalled for some seconds under `tessel-lab load` at 10,000 a second. Blocks were then all but empty for the ten minutes that the run went on. Pausing a lone validator for 16 s does the same.

**Cause.** A client may wait for 100,000 transfers. Those beyond are refused, which leaves gaps in their senders' nonces. All later transfers of such a sender are accepted, and hold their seats until they expire.
So each seat that came free soon went to one of those, and then the transfers that would fill the gaps had none. Two things brought that on sooner: a stream was refused and not slowed, and the Rust client took another seat each time that it sent a transfer again.

**Fix.**

- A client that is short of seats is told `busy` for each transfer that 16 final blocks with room have passed over. Those stay in the pool.
- Its streams are not read meanwhile, for up to 8 s. The wait has an end, since the line that fills a gap may be the next.
- `Pipeline` does not send a transfer again while it is unsettled on the same connection.

The first two alone ended the deadlock, but paid only about 1,200 a second after the pause. With all three nothing was refused, and the backlog was paid off in 12 s.

**Not chosen.** A transfer with no seat could go to the pool all the same. But its receipt must then be looked up in the index, thousands of times a second.

**Left.** A backlog of over 200,000 is refused by the client itself, in no order, and may then drain slowly. `tessel-lab load` keeps every repeat of a waiting transfer, and on busier cores it grew to 2.3 GB and could not keep up.

**Tests.** `transfers_behind_a_gap_give_up_their_seats_to_the_one_that_fills_it` and `a_transfer_that_is_repeated_on_a_stream_takes_one_seat_and_each_ticket_gets_its_receipt`. No test has the pause of a stream, and no drill has this story.
