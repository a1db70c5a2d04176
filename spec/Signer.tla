------------------------------- MODULE Signer -------------------------------
(* One validator's key and its durable record. Signing, recording and       *)
(* sending are separate steps, and a crash may come between any two. The    *)
(* disk may come back empty or old, and an old one looks healthy, so every  *)
(* start goes through the same procedure.                                   *)
EXTENDS Rules

VARIABLES phase,       \* "down", "starting", "waiting" or "signing".
          marks,       \* The marks in memory.
          quietUntil,  \* While waiting: the slot after the start slot.
          unrecorded,  \* What is signed, but not yet on disk.
          record,      \* On disk: whether there is a record, its marks, and what it says was signed.
          sent         \* Every signature that ever left.

signer == <<phase, marks, quietUntil, unrecorded, record, sent>>

NoRecord    == [exists |-> FALSE, marks |-> NoMarks, signed |-> {}]
CleanRecord == [NoRecord EXCEPT !.exists = TRUE]

SignerInit ==
    /\ phase = "down" /\ marks = NoMarks /\ quietUntil = 0
    /\ unrecorded = {} /\ record = CleanRecord /\ sent = {}

(* S8. reached is the last slot that a quorum's signatures have shown it to *)
(* have reached. The signer reads no clock.                                 *)
Lead == 2

Sign(message, reached) ==
    /\ Rule("nothing is signed until the start is complete", phase = "signing")
    /\ Rule("S8 nothing is signed far ahead of a quorum",
            message.target.slot <= reached + (IF message.kind = "finalize" THEN 0 ELSE Lead))
    /\ Permits(marks, message)
    /\ marks' = Higher(marks, MarksOf(message))
    /\ unrecorded' = unrecorded \cup {message}
    /\ UNCHANGED <<phase, quietUntil, record, sent>>

Record ==
    /\ phase # "down"
    /\ record' = [exists |-> TRUE, marks |-> marks, signed |-> record.signed \cup unrecorded]
    /\ unrecorded' = {}
    /\ UNCHANGED <<phase, marks, quietUntil, sent>>

(* What is on record may be repeated at any time.                           *)
Send(message) ==
    /\ phase # "down"
    /\ Rule("a signature is recorded before it is sent", message \in record.signed)
    /\ sent' = sent \cup {message}
    /\ UNCHANGED <<phase, marks, quietUntil, unrecorded, record>>

-----------------------------------------------------------------------------
Crash ==
    /\ phase' = "down" /\ marks' = NoMarks /\ quietUntil' = 0 /\ unrecorded' = {}
    /\ UNCHANGED <<record, sent>>

ReplaceRecord(other) ==
    /\ phase = "down"
    /\ record' = other
    /\ UNCHANGED <<phase, marks, quietUntil, unrecorded, sent>>

(* Marks may be found higher than they were left, as after an import. A     *)
(* damaged record counts as none.                                           *)
OpenRecord(exists, found) ==
    /\ phase = "down"
    /\ Rule("a start finds the marks that were recorded", exists => Higher(found, record.marks) = found)
    /\ phase' = "starting" /\ marks' = found
    /\ record' = [record EXCEPT !.exists = exists, !.marks = found]
    /\ UNCHANGED <<quietUntil, unrecorded, sent>>

(* Step 1. A quorum has said which slot it is. Nothing new is signed for    *)
(* that slot or the next.                                                   *)
QuietMarks(slot) == Marks(0, 2 * slot + 1, slot)

Survey(startSlot) ==
    /\ Rule("a start asks a quorum once", phase = "starting")
    /\ phase' = "waiting" /\ quietUntil' = startSlot + 1
    /\ marks' = Higher(marks, QuietMarks(startSlot + 1))
    /\ UNCHANGED <<unrecorded, record, sent>>

(* The validator's own signature turns up on a vote that its record lacks.  *)
LoseRecord ==
    /\ phase # "down" /\ record.exists
    /\ record' = [record EXCEPT !.exists = FALSE]
    /\ phase' = IF phase = "signing" THEN "starting" ELSE phase
    /\ UNCHANGED <<marks, quietUntil, unrecorded, sent>>

GoOnFrom(floor) ==
    /\ Rule("a validator asks a quorum before it goes on", phase = "waiting")
    /\ phase' = "signing" /\ quietUntil' = 0
    /\ marks' = Higher(marks, floor)
    /\ UNCHANGED <<unrecorded, record, sent>>

(* Step 2. The last quiet slot may have a certificate already, so an        *)
(* earlier life can have signed for Lead slots more. A checkpoint that late *)
(* is a source above all that was ever signed, whatever the disk held.      *)
Rejoin(checkpoint) ==
    LET last == quietUntil + Lead
    IN  /\ Rule("rejoining needs a checkpoint after the quiet slots", checkpoint.slot >= last)
        /\ GoOnFrom(Marks(2 * checkpoint.slot, 2 * last, last))

(* Step 3. No such checkpoint comes, so the chain may need this validator.  *)
(* It trusts its record, raised to the highest checkpoint that it knows.    *)
Resume(checkpoint) ==
    /\ Rule("a missing record is not a clean one", record.exists)
    /\ GoOnFrom(Marks(2 * checkpoint.slot, 0, 0))
=============================================================================
