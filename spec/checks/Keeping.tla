------------------------------ MODULE Keeping ------------------------------
(* The actions of Node.tla, against which traces are replayed, give what    *)
(* S6, S7 and S9 are for. One node is handed two blocks and their           *)
(* certificates in any order. Its disk syncs any part at any time, and it   *)
(* loses power. Every round counts as held, which permits more.             *)
EXTENDS Node

First  == Checkpoint(1, 1)
Links  == {JustifyVote(Genesis, First), JustifyVote(First, Checkpoint(2, 1))}
Blocks == {link.target : link \in Links}
Votes  == Links \cup {FinalizeVote(block) : block \in Blocks}
Certificate(vote) == [vote |-> vote, signers |-> Validators]

Init == NodeInit

Learning ==
    \/ \E vote \in Votes : Accept(Certificate(vote))
    \/ \E link \in Links : Execute(link) \/ Justify(link)
    \/ \E block \in Blocks : Finalize(block) \/ Report(block)

Writing ==
    \/ Sync(memory.certified, 0, {}, disk.anchor, Genesis, FALSE)
    \/ \E link \in memory.valid : Sync({}, 0, {link.target}, disk.anchor, Genesis, FALSE)
    \/ Sync({}, 0, {}, memory.anchor, Genesis, FALSE)

(* Signing is the business of Crashes.tla: here one vote is enough.         *)
Signing ==
    \/ \E block \in DOMAIN parent : GoOnAt(block, Rejoin(Marks(2 * block.round, 0, 0)))
    \/ /\ unrecorded \cup record.signed = {} /\ disk.vouched = 0
       /\ (\E vote \in Votes : SignVote(vote)) \/ (\E block \in Blocks : SignKeep(block.round))
    \/ \E vote \in unrecorded : SignerOnly(Record(vote))

PowerCut == Stop \/ Open([marks |-> record.marks, anchored |-> disk.anchor, reported |-> disk.reported, halted |-> disk.halted])

Next == Learning \/ Writing \/ Signing \/ PowerCut

(* S7. The disk alone holds the block that binds the signer, and its proof. *)
SourceMarkIsKept == \E block \in Justified(disk.certified) \cap disk.blocks : 2 * block.round = record.marks.source

(* S9. And a block as high as its keep vote.                                *)
KeepVoteIsTrue == \E block \in Justified(disk.certified) \cap disk.blocks : block.round >= disk.vouched

(* S6. The disk alone proves what was reported.                             *)
ReportsAreProved ==
    disk.reported # Genesis =>
        disk.reported \in disk.blocks /\ Descendants({disk.reported}, disk.certified) \cap Finalized(disk.certified) # {}

(* Must fail.                                                               *)
NeverVotesAndReports == record.marks.source = 0 \/ disk.reported = Genesis

Always(checkpoint) == TRUE
=============================================================================
