------------------------------- MODULE Headers -------------------------------
(* S2. What a header must be before its block is looked at. `carries` is the*)
(* vote of the certificate in it, and `bytes` the size of its body.         *)
EXTENDS Timing

(* All that can be told with neither the parent nor a signature.            *)
IsWellFormedHeader(header) ==
    /\ header.parent.round < header.round
    /\ header.proposer \in Validators
    /\ header.bytes <= BlockBytes - HeaderBytes
    /\ IF header.carries = None THEN header.parent = Genesis /\ header.height = 1
       ELSE header.carries.kind = "justify" /\ header.carries.target = header.parent

(* The parent is a header too, or None for the genesis.                     *)
Continues(header, parent) ==
    LET beat == IF parent = None THEN BeatsPerSlot - 1 ELSE parent.beat
    IN  /\ header.beat > beat /\ header.bytes <= Room(beat, header.beat)
        /\ IF parent = None THEN header.carries = None /\ header.height = 1
           ELSE /\ header.carries = JustifyVote(parent.parent, parent.checkpoint)
                /\ header.parent = parent.checkpoint /\ header.height = parent.height + 1
=============================================================================
