----------------------------- MODULE Signatures -----------------------------
(* Behaviours of Signer.tla, for `cargo xtask proof` to put the real signer *)
(* and Signing.v through. TLC prints one for each state and each step that  *)
(* leads to it, with what the signer must then show and refuse. It prints   *)
(* which sets of certificates are forks too, for Accountability.v.          *)
EXTENDS Signer, Sequences, TLC

VARIABLES ended,  \* The last round that the signer has seen a certificate of.
          lacks,  \* The marks of the vote for which the record was given up.
          steps   \* The behaviour so far.

Rounds == 2
Votes ==
    UNION {{FinalizeVote(target)} \cup {JustifyVote(Checkpoint(round, 0), target) : round \in 0 .. target.round - 1}
           : target \in {Checkpoint(1, 0), Checkpoint(2, 0), Checkpoint(2, 1)}}
Messages == Votes \cup {Proposal(Genesis, vote.target) : vote \in Votes}
Floors   == {NoMarks, Marks(2, 2, 1)}

Did(name, it) == steps' = Append(steps, [does |-> name, it |-> it])
Last          == IF steps = <<>> THEN [does |-> "nothing"] ELSE steps[Len(steps)]

Init == SignerInit /\ ended = 0 /\ lacks = NoMarks /\ steps = <<>>

Signing ==
    \/ \E message \in Messages : unrecorded = {} /\ Sign(message, ended) /\ Did("sign", message)
    \/ \E message \in unrecorded : Record(message) /\ Did("record", message)
    \/ Last.does = "record" /\ Send(Last.it) /\ Did("send", Last.it)

Next ==
    \/ Signing /\ UNCHANGED <<ended, lacks>>
    \/ phase # "down" /\ Crash /\ Did("crash", None) /\ ended' = 0 /\ UNCHANGED lacks
    \/ ReplaceRecord(NoRecord) /\ Did("wipe", None) /\ lacks' = NoMarks /\ UNCHANGED ended
    \/ OpenRecord(IF record.exists THEN record.marks ELSE None) /\ Did("open", None) /\ UNCHANGED <<ended, lacks>>
    \/ record.exists /\ Resume(NoMarks) /\ Did("resume", None) /\ UNCHANGED <<ended, lacks>>
    \/ \E floor \in Floors : Rejoin(Higher(floor, lacks)) /\ Did("rejoin", floor) /\ lacks' = NoMarks /\ UNCHANGED ended
    \/ /\ phase = "signing" /\ unrecorded = {}
       /\ \/ \E vote \in {FinalizeVote(Checkpoint(1, 0))} : LoseRecord(vote) /\ Did("lose", vote) /\ lacks' = MarksOf(vote) /\ UNCHANGED ended
          \/ \E how \in {"see_certificate", "see_skip"} : ended < Rounds /\ ended' = ended + 1 /\ Did(how, ended') /\ UNCHANGED <<signer, lacks>>

(* A crash while signing leaves the state as any other does, so the names of*)
(* the last three steps are kept too.                                       *)
View == <<phase, marks, unrecorded, record.exists, record.marks, ended, lacks, Last,
          [i \in 1 .. Min(3, Len(steps)) |-> steps[Len(steps) + 1 - i].does]>>

(* The rules, and not the signer, hold back a start that has a record.      *)
Refused == IF phase = "starting" /\ record.exists THEN {} ELSE {message \in Messages \ record.signed : ~ENABLED Sign(message, ended)}

Written ==
    phase = "down" \/ unrecorded # {}
    \/ PrintT("behaviour " \o ToString([steps |-> steps, marks |-> IF record.exists THEN record.marks ELSE None, refused |-> Refused,
                                        denied |-> {vote \in Votes : Denies(vote)}, allowed |-> {vote \in Votes : ~Denies(vote)}]))

ASSUME \A votes \in SUBSET (Votes \cup {JustifyVote(Checkpoint(2, 0), Checkpoint(1, 0))}) :
          PrintT("fork " \o ToString([votes |-> votes, is_fork |-> Fork(votes)]))
=============================================================================
