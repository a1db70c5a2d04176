------------------------------- MODULE Signer -------------------------------
(* One validator's key and its durable record. Signing, recording and       *)
(* sending are separate steps, and a crash may come between any two. The    *)
(* disk may come back empty or old, and an old one looks healthy, so after  *)
(* every start nothing is signed until L12 has found a floor for the marks. *)
EXTENDS Rules

VARIABLES phase,       \* "down", "starting" or "signing".
          marks,       \* The marks in memory, which are also above the floor.
          unrecorded,  \* What is signed, but not yet on disk.
          record,      \* On disk: whether there is a record, its marks, and what it says was signed.
          sent         \* Every signature that ever left in this epoch.

signer == <<phase, marks, unrecorded, record, sent>>

(* A rule that a step must obey. Replay says which one a trace has broken.  *)
Must(name, holds) == Rule(name, holds)

NoRecord    == [exists |-> FALSE, marks |-> NoMarks, signed |-> {}]
CleanRecord == [NoRecord EXCEPT !.exists = TRUE]

SignerInit == phase = "down" /\ marks = NoMarks /\ unrecorded = {} /\ record = CleanRecord /\ sent = {}

(* S8. ended is the round of the highest certificate that is synced. A      *)
(* finalize vote is cast after its round, and anything else in it.          *)
Sign(message, ended) ==
    /\ Must("L12 nothing is signed until the start is complete", phase = "signing")
    /\ Must("S8 nothing is signed in a round until the one before has a synced certificate",
            message.target.round <= ended + (IF message.kind = "finalize" THEN 0 ELSE 1))
    /\ Must("S5 the marks permit what is signed", Permits(marks, message))
    /\ marks' = Higher(marks, MarksOf(message))
    /\ unrecorded' = unrecorded \cup {message}
    /\ UNCHANGED <<phase, record, sent>>

Record(message) ==
    /\ Must("only what was signed is recorded", message \in unrecorded)
    /\ record' = [record EXCEPT !.marks = Higher(@, MarksOf(message)), !.signed = @ \cup {message}]
    /\ unrecorded' = unrecorded \ {message}
    /\ UNCHANGED <<phase, marks, sent>>

(* What is on record may be repeated at any time.                           *)
Send(message) ==
    /\ phase # "down"
    /\ Must("a signature is recorded before it is sent", message \in record.signed)
    /\ sent' = sent \cup {message}
    /\ UNCHANGED <<phase, marks, unrecorded, record>>

-----------------------------------------------------------------------------
Crash == phase' = "down" /\ marks' = NoMarks /\ unrecorded' = {} /\ UNCHANGED <<record, sent>>

(* An archive goes through L12 again while it fetches bodies in a stall.    *)
StartAgain == phase # "down" /\ phase' = "starting" /\ UNCHANGED <<marks, unrecorded, record, sent>>

ReplaceRecord(other) == phase = "down" /\ record' = other /\ UNCHANGED <<phase, marks, unrecorded, sent>>

(* Marks may be found higher than they were left, as after an import. A     *)
(* damaged record counts as none.                                           *)
OpenRecord(found) ==
    /\ phase = "down"
    /\ Must("a start finds the marks that were recorded", found # None => Higher(found, record.marks) = found)
    /\ record' = IF found = None THEN [record EXCEPT !.exists = FALSE] ELSE [record EXCEPT !.exists = TRUE, !.marks = found]
    /\ phase' = "starting"
    /\ UNCHANGED <<marks, unrecorded, sent>>

(* A record names its last votes, and they may be repeated, whichever life  *)
(* signed them.                                                             *)
Recall(votes) ==
    /\ phase = "starting"
    /\ Must("a record's marks cover its votes", \A vote \in votes : Higher(record.marks, MarksOf(vote)) = record.marks)
    /\ record' = [record EXCEPT !.signed = @ \cup votes]
    /\ UNCHANGED <<phase, marks, unrecorded, sent>>

(* The validator's own signature turns up on a vote that its record lacks.  *)
Denies(vote) == record.exists /\ TargetNumber(vote) > record.marks.target

LoseRecord(vote) ==
    /\ phase # "down" /\ Must("a record is given up only for a vote that it denies", Denies(vote))
    /\ record' = [record EXCEPT !.exists = FALSE] /\ phase' = "starting"
    /\ UNCHANGED <<marks, unrecorded, sent>>

(* The floor covers every earlier life, so it makes a record, or mends one. *)
Rejoin(floor) ==
    /\ Must("a start ends once", phase = "starting")
    /\ phase' = "signing" /\ marks' = Higher(record.marks, floor)
    /\ record' = [record EXCEPT !.exists = TRUE, !.marks = marks']
    /\ UNCHANGED <<unrecorded, sent>>

RaiseRecord(floor) == record' = [record EXCEPT !.marks = Higher(@, floor)] /\ UNCHANGED <<phase, marks, unrecorded, sent>>

(* E6. In another epoch the marks are blank, and a record counts only if it *)
(* is carried there. signed is what earlier lives sent in that epoch (E1).  *)
MoveRecord(isCarried, signed) ==
    /\ Must("E6 only a record that exists is carried", isCarried => record.exists)
    /\ record' = [NoRecord EXCEPT !.exists = isCarried] /\ marks' = NoMarks /\ unrecorded' = {} /\ sent' = signed
    /\ phase' = IF phase = "down" THEN phase ELSE "starting"

(* E12. A node takes its seat while it runs. A key that has had none may    *)
(* have begun a record meanwhile.                                           *)
TakeSeat(found) ==
    /\ Must("E12 only a key that has signed nothing begins a record", found # None /\ ~record.exists => sent = {})
    /\ record' = IF found = None THEN record ELSE [record EXCEPT !.exists = TRUE]
    /\ phase' = "starting" /\ UNCHANGED <<marks, unrecorded, sent>>

(* The record is left as it is, so that an old one can still be found out.  *)
Resume(floor) ==
    /\ Must("a start ends once", phase = "starting")
    /\ phase' = "signing" /\ marks' = Higher(record.marks, floor)
    /\ UNCHANGED <<unrecorded, record, sent>>
=============================================================================
