------------------------------ MODULE Restarts ------------------------------
(* An honest validator is never slashable. The signer is asked to sign      *)
(* anything at all, so the result rests on no other rule and on no other    *)
(* validator. It crashes anywhere, any number of times, and its disk is     *)
(* wiped, or put back to a copy made at any earlier moment. Its own clock   *)
(* may move in any way: that only changes what it is asked to sign.         *)
EXTENDS Signer

CONSTANTS Slots,  \* The last slot.
          Disks   \* What can happen to the disk: a subset of {"empty", "old"}.

VARIABLES now,    \* The slot before the last in which its peers can have voted.
          copy,   \* A backup of the record.
          stale,  \* The disk was replaced, and the validator has not gone on and recorded since.
          shown   \* Since then, it has been shown a vote of its own that the record lacks.

variables == <<signer, now, copy, stale, shown>>

(* Two hashes for each target are enough to differ. The signer never looks  *)
(* at a source's hash.                                                      *)
Messages ==
    LET targets == {Checkpoint(slot, hash) : slot \in 1 .. Slots, hash \in 1 .. 2}
    IN  UNION {{FinalizeVote(target), Proposal(Genesis, target)}
               \cup {JustifyVote(Checkpoint(slot, 0), target) : slot \in 0 .. target.slot - 1}
               : target \in targets}

Init == SignerInit /\ now = 0 /\ copy = record /\ stale = FALSE /\ shown = FALSE

(* Votes may be cast just before their slot, so a certificate, which may be *)
(* shown to this validator alone, can be for the slot after the present.    *)
MostReached == now + 1

(* The two assumptions. Both matter only once a disk has been replaced.     *)
PeersTellTheTime(slot) == Rule("assumed: the start slot is not behind the peers", slot >= now)

IsHarmless(message, checkpoint) ==
    LET raised == Higher(marks, Marks(2 * checkpoint.slot, 0, 0)) IN Higher(raised, MarksOf(message)) = raised

PeersShowWhatWasLost(checkpoint) ==
    Rule("assumed: if an old disk forgot what matters, somebody shows it",
         stale /\ record.exists => shown \/ \A message \in sent : IsHarmless(message, checkpoint))

Show ==
    /\ stale /\ phase = "waiting"
    /\ \E vote \in sent : MarksOf(vote).target > record.marks.target
    /\ IF "a record that is shown to be behind is lost" \in Dropped THEN UNCHANGED signer ELSE LoseRecord

SignerStep ==
    \/ \E message \in Messages : unrecorded = {} /\ Sign(message, MostReached)
    \/ \E message \in unrecorded \cup record.signed : Send(message)
    \/ Crash \/ OpenRecord(record.exists, record.marks)
    \/ \E slot \in 0 .. Slots : PeersTellTheTime(slot) /\ Survey(slot)
    \/ \E slot \in 0 .. Slots : LET checkpoint == Checkpoint(slot, 0) IN
          Rejoin(checkpoint) \/ (PeersShowWhatWasLost(checkpoint) /\ Resume(checkpoint))

Next ==
    \/ SignerStep /\ UNCHANGED <<now, copy, stale, shown>>
    \/ Show /\ shown' = TRUE /\ UNCHANGED <<now, copy, stale>>
    \/ phase = "signing" /\ Record /\ stale' = FALSE /\ shown' = FALSE /\ UNCHANGED <<now, copy>>
    \/ MostReached < Slots /\ now' = now + 1 /\ UNCHANGED <<signer, copy, stale, shown>>
    \/ "old" \in Disks /\ ~stale /\ copy' = record /\ UNCHANGED <<signer, now, stale, shown>>
    \/ "old" \in Disks /\ ReplaceRecord(copy) /\ stale' = TRUE /\ shown' = FALSE /\ UNCHANGED <<now, copy>>
    \/ "empty" \in Disks /\ ReplaceRecord(NoRecord) /\ stale' = TRUE /\ shown' = FALSE /\ UNCHANGED <<now, copy>>

(* An offence takes two messages. Leaving out the others only lowers the    *)
(* marks, which permits more, so runs that sign two messages find any.      *)
AtMostTwoSigned == Cardinality(sent \cup unrecorded \cup record.signed \cup copy.signed) <= 2

NeverSlashable == \A a, b \in sent : ~Offence(a, b)

(* For a broken variant: the silence of a validator that trusted its clock. *)
RejoinSooner(checkpoint) == checkpoint.slot > quietUntil /\ GoOnFrom(Marks(2 * checkpoint.slot, 0, 0))

(* Must fail: a validator that lost its disk does get to vote again.        *)
NeverVotesAfterLosingItsDisk == ~(stale /\ sent # {} /\ unrecorded # {})
=============================================================================
