----------------------------- MODULE Presuming -----------------------------
(* Presuming (S3) takes nothing from S6, and leaves S7 resting on a quorum. *)
(* One node of Node.tla has missed block 1, may presume block 2, and votes  *)
(* on for block 3. It loses power at any time. Its record may be old: it    *)
(* may lack a vote that is in block 1's certificate.                        *)
EXTENDS Node

VARIABLE hasMirror  \* Then the mirror covers that vote, and the record's word is not needed (Mirror.tla).

Block(round) == IF round = 0 THEN Genesis ELSE Checkpoint(round, 1)
LinkTo(round) == JustifyVote(Block(round - 1), Block(round))
Missed == LinkTo(1)
Links  == {LinkTo(round) : round \in 1 .. 3}
Blocks == {link.target : link \in Links}
Votes  == Links \cup {FinalizeVote(Block(2)), FinalizeVote(Block(3))}

Init == NodeInit /\ hasMirror \in BOOLEAN

(* Certificates come in two lots: those of the tip, and the one it missed.  *)
Learning ==
    \/ \E lot \in {{Missed}, {LinkTo(2), FinalizeVote(Block(2))}, {LinkTo(3), FinalizeVote(Block(3))}} :
          /\ Running /\ ~(lot \subseteq memory.certified)
          /\ Remember([memory EXCEPT !.certified = @ \cup lot, !.highest = AfterVotes(@, lot)])
    \/ Execute(LinkTo(3))
    \/ \E link \in Links : Justify(link)
    \/ Presume(LinkTo(2), "plain", hasMirror)
    \/ \E block \in Blocks : Finalize(block) \/ Report(block)

Writing ==
    \/ Sync(memory.certified, 0, {}, disk.anchor, Genesis, FALSE)
    \/ \E blocks \in {{Block(1), Block(2)}, {Block(3)}} : Sync({}, 0, blocks, disk.anchor, Genesis, FALSE)
    \/ Sync({}, 0, {}, memory.anchor, Genesis, FALSE)

Signing ==
    \/ \E block \in DOMAIN parent : GoOnAt(block, Resume(Marks(2 * block.round, 0, 0))) /\ block.round >= 2
    \/ unrecorded \cup record.signed = {} /\ (SignVote(LinkTo(3)) \/ SignVote(FinalizeVote(Block(3))))
    \/ \E vote \in unrecorded : SignerOnly(Record(vote))

PowerCut == Stop \/ Open([marks |-> record.marks, anchored |-> disk.anchor, reported |-> disk.reported, halted |-> disk.halted])

Next == (Learning \/ Writing \/ Signing \/ PowerCut) /\ UNCHANGED hasMirror

(* S6. The disk alone proves what was reported, from the genesis on.        *)
ReportsAreProved ==
    disk.reported # Genesis => Descendants({disk.reported}, disk.certified) \cap Finalized(disk.certified) # {}

(* S7. The disk holds the block that binds the signer, and those before it, *)
(* back to the genesis or to one that a quorum has finalized and so keeps.  *)
SourceMarkIsKept ==
    LET roots == {Genesis} \cup {block \in Blocks : FinalizeVote(block) \in disk.certified}
    IN  \E block \in Descendants(roots, {link \in disk.certified : link.target \in disk.blocks}) : 2 * block.round = record.marks.source

(* L12. With no mirror, it resumes only once it has checked every link      *)
(* that could show its record to be old.                                    *)
OldRecordIsShown == phase = "signing" /\ ~hasMirror => IsJustified(Missed.target)

(* Must fail.                                                               *)
NeverVotesUnlinked   == ~(memory.unlinked /\ record.signed # {})
NeverReportsPresumed == ~(memory.presumed # Genesis /\ disk.reported.round >= 2)

Always(checkpoint) == TRUE
=============================================================================
