----------------------------- MODULE Assembling ------------------------------
(* A leader tries all its batches and cites those that it used. A voter     *)
(* that holds only those makes the same body, and so does one that is sent  *)
(* the body and holds nothing. This tries every row of so many entries, cut *)
(* into batches in each given way, with each limit on the block's length.   *)
EXTENDS Lanes

CONSTANTS Length, Limits,
          Cuts  \* Each is the set of places at which a new batch begins.

VARIABLES row, cut, limit

Parent == [nonce |-> <<0, 0>>, balance |-> <<3, 0>>, key |-> <<"a", "b">>]

Entries ==
    {Signed("a", Transfer(1, 2, 0, 1, 0, 1)),
     Signed("a", Transfer(1, 1, 0, 0, 1, 1)),   \* Its cancellation, which can always run.
     Signed("a", Transfer(1, 2, 1, 1, 0, 1)),   \* It waits for the first.
     Signed("a", Transfer(1, 2, 1, 2, 1, 2)),   \* A long rival that bids more, and runs only after a refund.
     Signed("b", Transfer(2, 1, 0, 1, 0, 2))}   \* The refund, which runs only after the first.

Init == row = <<>> /\ cut \in Cuts /\ limit \in Limits
Next == Len(row) < Length /\ UNCHANGED <<cut, limit>> /\ \E entry \in Entries : row' = Append(row, entry)

(* The later a batch is in the row, the greater its height and the lower    *)
(* its id.                                                                  *)
Leader ==
    LET Start(id) == Length + 1 - id
        End(id)   == Min(Len(row), Least({place \in cut : place > Start(id)} \cup {Length + 1}) - 1)
        Held(id)  == IF Start(id) \in cut THEN Batch(Start(id), SubSeq(row, Start(id), End(id))) ELSE None
    IN  [Newcomer EXCEPT !.batches = [id \in BatchIds |-> Held(id)]]

SameBody ==
    \A leader \in {Leader} : \A block \in {Propose(leader, Parent, limit)} :
        LET voter == [leader EXCEPT !.batches = [id \in BatchIds |-> IF id \in block.outline.cited THEN @[id] ELSE None]]
        IN  /\ Assemble(voter, Parent, block.header, block.outline).valid = block.header
            /\ Apply(Newcomer, Parent, block.header, block.header.body).valid = block.header

CancellationWins ==
    LET Payment == Transfer(1, 2, 0, 1, 0, 1)
    IN  (\E entry \in Items(row) : entry.transfer = Transfer(1, 1, 0, 0, 1, 1)) =>
            \A it \in Items(Propose(Leader, Parent, limit).header.body) : it.transfer # Payment
=============================================================================
