------------------------------- MODULE Crashes -------------------------------
(* With its disk intact, an honest validator is never slashable. The signer *)
(* is asked to sign anything at all, and crashes between any two steps. So  *)
(* this rests on no other rule, no clock and no other validator.            *)
(* proof/Signing.v proves the same for any number of rounds.                *)
EXTENDS Signer

CONSTANT Rounds  \* The last round.

(* Two hashes for each target are enough to differ. The signer never looks  *)
(* at a source's hash.                                                      *)
Messages ==
    LET targets == {Checkpoint(round, hash) : round \in 1 .. Rounds, hash \in 1 .. 2}
    IN  UNION {{FinalizeVote(target), Proposal(Genesis, target)}
               \cup {JustifyVote(Checkpoint(round, 0), target) : round \in 0 .. target.round - 1}
               : target \in targets}

Init == SignerInit

Next ==
    \/ \E message \in Messages : Sign(message, Rounds)
    \/ \E message \in unrecorded : Record(message)
    \/ \E message \in unrecorded \cup record.signed : Send(message)
    \/ Crash \/ Resume(NoMarks) \/ \E found \in {record.marks, NoMarks} : OpenRecord(found)

(* An offence takes two messages. Leaving out the others only lowers the    *)
(* marks, which permits more, so runs that sign two messages find any.      *)
AtMostTwoSigned == Cardinality(sent \cup unrecorded \cup record.signed) <= 2

NeverSlashable == \A a, b \in sent : ~Offence(a, b)
=============================================================================
