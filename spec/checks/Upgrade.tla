------------------------------ MODULE Upgrade ------------------------------
(* E8. One chain of final blocks, whose beats change at handovers. Liars    *)
(* approve anything, and a leader may keep a sum for as long as it likes.   *)
(* An honest validator approves only what its release can run.              *)
(* Left out: forks, for which Handover.tla lets any block close an epoch.   *)
EXTENDS Rules
CONSTANTS Liars, Choices, Slots, PeriodSlots, LastEpoch

VARIABLES epoch, beats,  \* The present epoch, and its beats in a slot.
          last,          \* The last block's beat, as this epoch counts them.
          proved,        \* The final block by which somebody proves an expiry.
          sum,           \* Approvals, added up.
          made           \* How the last block made a change, if it did.
state == <<epoch, beats, last, proved, sum, made>>

Init == /\ epoch = 0 /\ beats \in Choices /\ last = beats - 1
        /\ proved = None /\ sum = None /\ made = None

Approve ==
    \E to \in Choices \ {beats}, honest \in 0 .. N - Liars, deadline \in {1, Slots} :
        /\ sum' = [to |-> to, honest |-> honest, deadline |-> deadline, epoch |-> epoch, slot |-> last \div beats]
        /\ UNCHANGED <<epoch, beats, last, proved, made>>

Needed(slot) == IF sum.deadline <= slot \/ Rule("five sixths approve", FALSE) THEN Quorum ELSE (5 * N + 5) \div 6
MayChange(slot) ==
    /\ sum # None /\ epoch < LastEpoch /\ sum.to # beats
    /\ sum.honest + Liars >= Needed(slot)
    /\ Rule("an approval covers the origin", sum.epoch = epoch)
    /\ Rule("an approval lapses", slot \div PeriodSlots - sum.slot \div PeriodSlots \in {0, 1})

(* The last of the new beats that begins before this old one ends.          *)
Recount(beat, to) ==
    IF Rule("beats are counted anew", FALSE) THEN beat ELSE ((beat + 1) * to + beats - 1) \div beats - 1

Block ==
    \E beat \in last + 1 .. Slots * beats - 1, changes \in BOOLEAN :
        LET slot == beat \div beats IN
        /\ proved' \in IF proved = None THEN {None, [beat |-> beat, beats |-> beats, next |-> Slots]}
                       ELSE {[proved EXCEPT !.next = Min(@, slot)]}
        /\ UNCHANGED sum
        /\ IF changes
           THEN /\ MayChange(slot) /\ epoch' = epoch + 1 /\ beats' = sum.to /\ last' = Recount(beat, sum.to)
                /\ made' = [by |-> sum, epoch |-> epoch, slot |-> slot]
           ELSE /\ last' = beat /\ made' = None /\ UNCHANGED beats
                /\ epoch' \in {epoch, Min(epoch + 1, LastEpoch)}  \* Its time may be up (E2).

Next == Approve \/ Block
Spec == Init /\ [][Next]_state

-----------------------------------------------------------------------------
(* No block is in a slot that an earlier one was taken to have closed.      *)
ExpiryHolds ==
    proved # None =>
        LET by == IF Rule("a block is read in its own epoch", FALSE) THEN beats ELSE proved.beats
        IN  Min(Slots, (proved.beat + 1) \div by) <= proved.next

(* With a sixth of liars, and no deadline, an honest quorum can go on.      *)
QuorumIsReady == made # None /\ made.slot < made.by.deadline => made.by.honest >= Quorum

(* Whoever counts for a change wanted it in this epoch, and lately.         *)
LatelyApproved == made # None => made.by.epoch = made.epoch /\ made.slot - made.by.slot < 2 * PeriodSlots

(* This must fail.                                                          *)
NoChange == made = None
=============================================================================
