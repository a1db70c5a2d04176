------------------------------ MODULE Keeping ------------------------------
(* The actions of Node.tla, against which traces are replayed, give what    *)
(* S6 and S7 are for. One node is handed two blocks and their certificates  *)
(* in any order. Its disk syncs any part at any time, and it loses power.   *)
EXTENDS Node

First  == Checkpoint(2, 1)
Links  == {JustifyVote(Genesis, First), JustifyVote(First, Checkpoint(3, 1))}
Blocks == {link.target : link \in Links}
Votes  == Links \cup {FinalizeVote(block) : block \in Blocks}
Certificate(vote) == [vote |-> vote, signers |-> Validators]

Init == NodeInit

Learning ==
    \/ \E vote \in Votes : Accept(Certificate(vote))
    \/ \E link \in Links : Execute(link) \/ Justify(link)
    \/ \E block \in Blocks : Finalize(block) \/ Report(block)

Writing ==
    \/ Sync(memory.certified, {}, disk.anchor, FALSE)
    \/ \E link \in memory.valid : Sync({}, {link.target}, disk.anchor, FALSE)
    \/ Sync({}, {}, memory.anchor, FALSE)

(* Signing is Restarts.tla's business: here one vote is enough.             *)
Signing ==
    \/ SignerOnly(Survey(0)) \/ SignerOnly(phase = "signing" /\ Record)
    \/ \E block \in DOMAIN parent : GoOn(block, TRUE)
    \/ unrecorded \cup record.signed = {} /\ \E vote \in Votes : Vote(0, vote)

PowerCut ==
    \/ Stop
    \/ Start([hasRecord |-> TRUE, marks |-> record.marks, anchor |-> disk.anchor, reported |-> disk.reported,
              halted |-> disk.halted])

Next == Learning \/ Writing \/ Signing \/ PowerCut

(* S7. The disk alone holds the block that binds the signer, and its proof. *)
SourceMarkIsKept == \E block \in Justified(disk.certified) \cap disk.blocks : 2 * block.slot = record.marks.source

(* S6. The disk alone proves what was reported.                             *)
ReportsAreProved ==
    disk.reported # Genesis =>
        disk.reported \in disk.blocks /\ Descendants({disk.reported}, disk.certified) \cap Finalized(disk.certified) # {}

(* Must fail.                                                               *)
NeverVotesAndReports == record.marks.source = 0 \/ disk.reported = Genesis

(* Replaces the timetable, so that this holds whatever the clock says.      *)
AnyTime(a, b, c, d) == TRUE
=============================================================================
