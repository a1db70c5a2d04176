------------------------------ MODULE Freshness ------------------------------
(* A remote signer whose disk is lost or put back, and whose nodes are all  *)
(* hostile. It makes a record, or becomes sure of one, only when it is shown *)
(* a final block that depends on the challenge which it drew at its start.  *)
(* A vote is a round and a branch here. Like Remote.tla, this stands alone. *)
(*                                                                          *)
(* One gap cannot be closed. A signer that has rebooted must sign before    *)
(* any new block exists, or no power cut would ever end by itself. All that *)
(* it then knows is its disk and what a node shows it. Take an image that   *)
(* was made at some moment, and a node that shows just what it would have   *)
(* shown had the power failed everywhere at that moment. The signer cannot  *)
(* tell the two apart, so it signs in both. A check below shows the offence, *)
(* and another that nothing else causes one.                                *)
EXTENDS Rules, Sequences

CONSTANTS Rounds, LongestRun,
          Disks,    \* What can happen to the disk: a subset of {"empty", "old"}.
          Resumes   \* Whether a signer that is not sure signs from its record, as the real one does.

VARIABLES ended,    \* For each epoch so far, the last round that has a certificate.
          drawn,    \* The same, when the challenge was drawn.
          epoch,    \* The one that the signer has been shown the way to.
          record,   \* None, or its epoch and its mark.
          isSure,
          signed    \* None, or one vote that has left the signer. An offence takes two, so only one is remembered.

Blank(number) == [epoch |-> number, mark |-> 0]

Init == ended = <<0>> /\ drawn = <<0>> /\ epoch = 1 /\ record = Blank(1) /\ isSure = TRUE /\ signed = None

Chain == /\ \/ ended[Len(ended)] < Rounds /\ ended' = [ended EXCEPT ![Len(ended)] = @ + 1]
            \/ Len(ended) = 1 /\ ended' = Append(ended, 0)
         /\ UNCHANGED <<drawn, epoch, record, isSure, signed>>

(* The oldest image is the worst one.                                       *)
Restart ==
    /\ drawn' = ended /\ epoch' = 1 /\ UNCHANGED <<ended, signed>>
    /\ \/ record' = record /\ isSure' \in {isSure, FALSE}
       \/ "empty" \in Disks /\ record' = None /\ isSure' = FALSE
       \/ "old" \in Disks /\ record' = Blank(1) /\ isSure' = FALSE

Follow == /\ epoch < Len(ended) /\ epoch' = epoch + 1
          /\ record' = IF record # None /\ record.epoch = epoch THEN Blank(epoch + 1) ELSE record
          /\ UNCHANGED <<ended, drawn, isSure, signed>>

MaySign(round) == record # None /\ record.epoch = epoch /\ (isSure \/ Resumes) /\ round \in record.mark + 1 .. ended[epoch] + 1

Sign == \E round \in 1 .. Rounds + 1 :
    /\ MaySign(round) /\ record' = [record EXCEPT !.mark = round]
    /\ signed' \in {signed, [epoch |-> epoch, round |-> round]} /\ UNCHANGED <<ended, drawn, epoch, isSure>>

(* S8: whoever has helped to end a round is at most a run of skips behind.  *)
IsFresh(in, round) ==
    Rule("the block depends on this run's challenge", in > Len(drawn) \/ (in = Len(drawn) /\ round >= drawn[in] + 1 - LongestRun))

Prove == \E in \in 1 .. epoch : \E round, later \in 1 .. ended[in] :
    /\ ~isSure /\ IsFresh(in, round) /\ (record # None => record.epoch <= epoch)
    /\ in = epoch => Rule("a later block is final", later >= round + LongestRun + 1)
    /\ LET own == IF record # None /\ record.epoch = epoch THEN record.mark ELSE 0
       IN  record' = [epoch |-> epoch, mark |-> Max(own, IF in = epoch THEN later ELSE 0)]
    /\ isSure' = TRUE /\ UNCHANGED <<ended, drawn, epoch, signed>>

Next == Chain \/ Restart \/ Follow \/ Sign \/ Prove

NeverTwice == signed # None /\ signed.epoch = epoch => ~MaySign(signed.round)

SureIsCurrent ==
    isSure /\ signed # None => record.epoch > signed.epoch \/ (record.epoch = signed.epoch /\ record.mark >= signed.round)

(* Must fail: a proof can be had for a record that has lost a vote.         *)
NeverProves == ~(record = None /\ signed # None /\ ENABLED Prove)
=============================================================================
