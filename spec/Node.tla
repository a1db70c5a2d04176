-------------------------------- MODULE Node --------------------------------
(* What one honest validator may accept, justify, sign, report and accuse,  *)
(* and what must be on its disk first. Validator.tla says when it signs,    *)
(* and nothing here depends on that. The network is left out, so anything   *)
(* may arrive at any time.                                                  *)
EXTENDS Signer, Spent

VARIABLES parent,  \* The parent of each checkpoint that it ever saw justified, or trusted to be.
          memory,  \* What a crash loses.
          disk     \* What is synced, and so what a crash cannot lose.

node == <<signer, parent, memory, disk>>

(* The highest rounds that some certificates show to be justified, final,   *)
(* and ended in any way.                                                    *)
NoRounds == [justified |-> 0, finalized |-> 0, ended |-> 0]

AfterSkip(highest, round) == [highest EXCEPT !.ended = Max(@, round)]

AfterVotes(highest, votes) ==
    LET Top(some) == -Least({-vote.target.round : vote \in some})
    IN  [justified |-> Max(highest.justified, Top(votes)),
         finalized |-> Max(highest.finalized, Top({vote \in votes : vote.kind = "finalize"})),
         ended     |-> Max(highest.ended, Top(votes))]

EmptyDisk ==
    [certified |-> {},         \* The votes of the certificates that it holds.
     highest   |-> NoRounds,
     blocks    |-> {Genesis},
     anchor    |-> Genesis,    \* The last header known to be final.
     reported  |-> Genesis,    \* The last block reported final.
     origin    |-> Genesis,    \* Of the epoch that its certificates and votes belong to.
     closing   |-> Genesis,    \* The block of its last handover.
     vouched   |-> 0,          \* Its highest keep vote, which the record notes.
     entered   |-> 0,          \* Its highest entry vote, which the record notes too.
     spent     |-> FALSE,      \* It holds a fork of this epoch that is spent, and so goes on.
     halted    |-> FALSE]

(* The highest round for which it has seen a quorum's votes of one kind,    *)
(* and for each later one, whose it has seen.                               *)
NoTally == [round |-> 0, seen |-> <<>>]

Tallied(tally, round, signers) ==
    LET all     == signers \cup (IF round \in DOMAIN tally.seen THEN tally.seen[round] ELSE {})
        highest == IF HasQuorum([signers |-> all]) THEN Max(tally.round, round) ELSE tally.round
        seen    == (round :> all) @@ tally.seen
    IN  [round |-> highest, seen |-> [later \in {later \in DOMAIN seen : later > highest} |-> seen[later]]]

MemoryFrom(stored) ==
    [certified |-> stored.certified,
     highest   |-> stored.highest,
     valid     |-> {},         \* The links of the unreported blocks that it has executed.
     anchor    |-> stored.anchor,
     closer    |-> None,       \* The block whose finalize certificate has closed the epoch.
     presumed  |-> Genesis,    \* The last block that it presumed justified,
     unlinked  |-> FALSE,      \* and whether headers before that are still missing.
     forgets   |-> FALSE,      \* It has never linked that block, in any life.
     keeps     |-> NoTally,
     entries   |-> NoTally,
     conflict  |-> FALSE,      \* Two certificates conflict, and nobody is accused yet.
     halted    |-> stored.halted]

NodeInit == SignerInit /\ parent = (Genesis :> Genesis) /\ disk = EmptyDisk /\ memory = MemoryFrom(EmptyDisk)

IsJustified(checkpoint) == checkpoint \in DOMAIN parent
Link(checkpoint) == JustifyVote(parent[checkpoint], checkpoint)

(* Before a trusted checkpoint, only the genesis is known to be an ancestor.*)
RECURSIVE Extends(_, _)
Extends(block, ancestor) ==
    IF block.round <= ancestor.round THEN block = ancestor
    ELSE IF IsJustified(block) THEN Extends(parent[block], ancestor) ELSE ancestor = Genesis

(* S7. The checkpoint's certificate, its block and its unfinalized          *)
(* ancestors are synced.                                                    *)
RECURSIVE IsSynced(_)
IsSynced(block) ==
    IF block.round <= disk.anchor.round \/ block = memory.presumed THEN TRUE
    ELSE block \in disk.blocks \cap DOMAIN parent /\ Link(block) \in disk.certified /\ IsSynced(parent[block])

IsKept(checkpoint) == IsJustified(checkpoint) /\ checkpoint \in disk.blocks \cup {memory.presumed} /\ IsSynced(checkpoint)

(* S9. A quorum keeps a block as high. The signers of a certificate had     *)
(* seen that of its source. An origin counts as held (E4).                  *)
IsKeptByQuorum(checkpoint) ==
    checkpoint.round <= Max(memory.keeps.round, disk.origin.round) \/ \E vote \in memory.certified : checkpoint.round <= vote.source.round

(* S10. A quorum has come this far. One that keeps a block is past it.      *)
IsEnteredByQuorum(round) == round <= memory.entries.round \/ IsKeptByQuorum([round |-> round - 1])

Running == phase # "down" /\ Must("a conflict between certificates is accused at once", ~memory.conflict)
NotHalted == Must("a node that knows of a fork stops", ~memory.halted)
Remember(changed) == memory' = changed /\ UNCHANGED <<signer, parent, disk>>

-----------------------------------------------------------------------------
(* Certificates and blocks.                                                 *)
Accept(certificate) ==
    /\ Running
    /\ Must("S1 a certificate has a quorum", HasQuorum(certificate))
    /\ IF Contradicted(memory.certified, certificate.vote) # {}
       THEN Remember([memory EXCEPT !.conflict = ~memory.halted /\ ~disk.spent])
       ELSE Remember([memory EXCEPT !.certified = @ \cup {certificate.vote},
                                    !.highest = AfterVotes(@, {certificate.vote})])

AcceptSkip(round, signers) ==
    /\ Running
    /\ Must("S1 a skip certificate has a quorum", HasQuorum([signers |-> signers]))
    /\ Remember([memory EXCEPT !.highest = AfterSkip(@, round)])

(* Keep votes and entry votes come singly, or as a certificate.             *)
AcceptKeeps(round, signers)   == Remember([memory EXCEPT !.keeps = Tallied(@, round, signers)])
AcceptEntries(round, signers) == Remember([memory EXCEPT !.entries = Tallied(@, round, signers)])

Execute(link) ==
    /\ Running
    /\ Must("S2 a block's round is later than its parent's", link.source.round < link.target.round)
    /\ Remember([memory EXCEPT !.valid = @ \cup {link}])

Justify(link) ==
    /\ Running
    /\ Must("S3 a justified link has a certificate", link \in memory.certified)
    /\ Must("S3 a justified link has a justified source", Justifies(link, DOMAIN parent))
    /\ parent' = (link.target :> link.source) @@ parent
    /\ memory' = [memory EXCEPT !.unlinked = @ /\ link.target # memory.presumed]
    /\ UNCHANGED <<signer, disk>>

(* S3. A validator may vote on from a block that a quorum has finalized,    *)
(* and so keeps, before it has checked the links that lead to it. Their     *)
(* certificates may show that its record is old, so a starter needs a       *)
(* mirror (L12). A block that ends an epoch counts only with its handover.  *)
Presume(link, role, hasMirror) ==
    /\ Running /\ NotHalted
    /\ Must("S3 a starter presumes only with a mirror", phase = "signing" \/ hasMirror)
    /\ Must("S3 no block that closes or trails is presumed", role = "plain")
    /\ Must("S3 one block at a time is presumed, once both its certificates are synced",
            ~memory.unlinked /\ {link, FinalizeVote(link.target)} \subseteq disk.certified)
    /\ parent' = (link.target :> link.source) @@ parent
    /\ memory' = [memory EXCEPT !.presumed = link.target, !.unlinked = TRUE, !.forgets = ~IsJustified(link.target)]
    /\ UNCHANGED <<signer, disk>>

IsLinked(block) == memory.unlinked => block.round < memory.presumed.round

Finalize(checkpoint) ==
    /\ Running
    /\ Must("S4 a final checkpoint has a finalize certificate", FinalizeVote(checkpoint) \in memory.certified)
    /\ Must("S4 only a justified checkpoint is final", Finalizes(FinalizeVote(checkpoint), DOMAIN parent))
    /\ Must("S4 nothing is final by a presumption", IsLinked(checkpoint))
    /\ Must("S4 a node never switches sides", Extends(checkpoint, memory.anchor))
    /\ Remember([memory EXCEPT !.anchor = checkpoint])

(* E3. The blocks that trail a closing block serve only to make it final.   *)
Close(block) ==
    /\ Running
    /\ Must("E4 only a final block closes an epoch", Extends(memory.anchor, block) /\ block.round > disk.origin.round)
    /\ Remember([memory EXCEPT !.anchor = block, !.closer = memory.anchor])

(* S6. A new node may take a checkpoint as final on its operator's word.    *)
Trust(link) ==
    /\ Running /\ NotHalted
    /\ Must("S6 only a new node trusts a checkpoint", memory.anchor = Genesis)
    /\ Must("S6 a trusted checkpoint has both its certificates", {link, FinalizeVote(link.target)} \subseteq memory.certified)
    /\ parent' = (link.target :> link.source) @@ parent
    /\ memory' = [memory EXCEPT !.anchor = link.target]
    /\ UNCHANGED <<signer, disk>>

(* Then it fills in the headers before that one. A child carries the link's *)
(* certificate, and a conflict with that halts the node like any other.     *)
Backfill(link) ==
    /\ Running /\ NotHalted
    /\ Must("S6 only an ancestor of the anchor is filled in", Extends(memory.anchor, link.target))
    /\ Must("S6 a link that is filled in conflicts with no certificate", Contradicted(memory.certified, link) = {})
    /\ parent' = (link.target :> link.source) @@ parent
    /\ memory' = [memory EXCEPT !.certified = @ \cup {link}]
    /\ UNCHANGED <<signer, disk>>

(* S2. Each header carries the certificate that justified its parent.       *)
RECURSIVE Carried(_)
Carried(block) ==
    IF parent[block].round <= disk.anchor.round \/ ~IsJustified(parent[block]) THEN {}
    ELSE {Link(parent[block])} \cup Carried(parent[block])

(* A write ends. An anchor is written with the headers before it. A closing *)
(* block may be final by the certificate of a block that trails it.         *)
Sync(certified, skipped, blocks, anchor, closing, halted) ==
    /\ Running
    /\ Must("E3 the anchor stops at the closing block", closing # disk.origin => anchor = closing)
    /\ Must("S6 a synced anchor is final", Extends(memory.anchor, anchor))
    /\ Must("a synced certificate was accepted", certified \subseteq memory.certified /\ skipped <= memory.highest.ended)
    /\ disk' = [disk EXCEPT !.certified = @ \cup certified \cup Carried(anchor),
                            !.highest = AfterSkip(AfterVotes(@, certified), skipped),
                            !.blocks = @ \cup blocks, !.anchor = anchor, !.closing = closing, !.halted = @ \/ halted]
    /\ Must("S6 an anchor is synced with its certificates",
            anchor # disk.anchor =>
                {Link(anchor), FinalizeVote(IF anchor = closing /\ memory.closer # None THEN memory.closer ELSE anchor)} \subseteq disk'.certified)
    /\ UNCHANGED <<signer, parent, memory>>

(* S6. Blocks are reported in order, except where a snapshot skips some.    *)
SkipTo(block) ==
    /\ Running /\ NotHalted
    /\ Must("S6 a reported block is final, with its proof synced", Extends(disk.anchor, block))
    /\ Must("S6 a reported block is synced", block \in disk.blocks)
    /\ Must("S6 a report is never taken back", Extends(block, disk.reported))
    /\ disk' = [disk EXCEPT !.reported = block]
    /\ memory' = [memory EXCEPT !.valid = {link \in @ : link.target.round > block.round}]
    /\ UNCHANGED <<signer, parent>>

Report(block) == SkipTo(block) /\ Must("S6 blocks are reported in order", IsJustified(block) /\ parent[block] = disk.reported)

(* Any offence may be accused, in any epoch. by is what E13 goes by.        *)
Accuse(a, b, culprits, halts, by) ==
    LET isOwnFork == by.origin = disk.origin /\ IsFork(a, b, by) IN
    /\ phase # "down"
    /\ Must("S5 the accused messages conflict", Offence(a.vote, b.vote))
    /\ Must("the culprits are those who signed both", culprits = Culprits(a, b))
    /\ Must("E13 a fork that is not spent halts a node, and nothing else does", halts = Halts(a, b, by))
    /\ memory' = [memory EXCEPT !.conflict = @ /\ ~halts /\ ~isOwnFork, !.halted = @ \/ halts]
    /\ disk' = [disk EXCEPT !.spent = @ \/ (isOwnFork /\ ~halts)]
    /\ UNCHANGED <<signer, parent>>

-----------------------------------------------------------------------------
(* Signing. The signer's own steps are those of Signer.tla.                 *)
SignerOnly(action) == Running /\ action /\ UNCHANGED <<parent, memory, disk>>

SignVote(vote) ==
    /\ NotHalted
    /\ Must("S3 a justify vote is for a valid child of its source", vote.kind = "justify" => vote \in memory.valid)
    /\ Must("S3, S4 a vote's source is justified", IsJustified(vote.source))
    /\ Must("S7 a vote's source is kept", IsKept(vote.source))
    /\ Must("S9 a vote's source is held", IsKeptByQuorum(vote.source))
    /\ Must("S10 a justify vote's round is admitted", vote.kind = "justify" => IsEnteredByQuorum(vote.target.round))
    /\ SignerOnly(Sign(vote, disk.highest.ended))

SignKeep(round) ==
    /\ Running /\ NotHalted
    /\ Must("L12 nothing is signed until the start is complete", phase = "signing")
    /\ Must("S9 a keep vote is for no more than is kept", {block \in DOMAIN parent : block.round >= round /\ IsKept(block)} # {})
    /\ disk' = [disk EXCEPT !.vouched = Max(@, round)]
    /\ UNCHANGED <<signer, parent, memory>>

SignEntry(round) ==
    /\ Running /\ NotHalted
    /\ Must("L12 nothing is signed until the start is complete", phase = "signing")
    /\ Must("S10 an entry vote is for no more than is synced", round <= disk.highest.ended + 1)
    /\ disk' = [disk EXCEPT !.entered = Max(@, round)]
    /\ UNCHANGED <<signer, parent, memory>>

SignProposal(proposal) ==
    /\ NotHalted
    /\ Must("S2 a proposal's parent is justified", IsJustified(proposal.source))
    /\ SignerOnly(Sign(proposal, disk.highest.ended))

(* Rejoining and resuming raise the source mark, so S7 holds for them too.  *)
GoOnAt(head, step) ==
    /\ Must("S7 the source mark is raised only to what is kept", IsKept(head))
    /\ SignerOnly(step)

-----------------------------------------------------------------------------
(* Epochs. The blocks go on, and the certificates and marks begin anew.     *)
DiskIn(origin) ==
    [disk EXCEPT !.origin = origin, !.closing = origin, !.certified = {}, !.vouched = 0, !.entered = 0, !.spent = FALSE,
                 !.highest = [kind \in DOMAIN NoRounds |-> origin.round]]

EnterEpoch(origin, isCarried, signed) ==
    /\ Running /\ NotHalted
    /\ Must("E4 an epoch is entered once its handover is synced", origin = disk.closing /\ origin # disk.origin)
    /\ MoveRecord(isCarried, signed)
    /\ disk' = DiskIn(origin)
    /\ memory' = [MemoryFrom(disk') EXCEPT !.valid = {link \in memory.valid : link.target.round <= origin.round}]
    /\ UNCHANGED parent

(* A start is in the epoch of the last handover that it finds.              *)
FindEpoch(origin, signed) ==
    /\ phase = "down"
    /\ Must("E4 a start finds the handovers that were synced", origin = disk.closing \/ origin.round > disk.closing.round)
    /\ IF origin = disk.origin THEN sent' = signed /\ UNCHANGED <<phase, marks, unrecorded, record, disk>>
       ELSE MoveRecord(FALSE, signed) /\ disk' = DiskIn(origin)
    /\ UNCHANGED <<parent, memory>>

-----------------------------------------------------------------------------
(* Crashes. What rests on a presumption is no longer justified after one.   *)
Stop ==
    LET lost == IF memory.unlinked /\ memory.forgets /\ ~Rule("S3 a presumption ends with its run", FALSE)
                THEN {block \in DOMAIN parent : Extends(block, memory.presumed)} ELSE {}
    IN  /\ Crash /\ memory' = MemoryFrom(disk) /\ UNCHANGED disk
        /\ parent' = IF lost = {} THEN parent ELSE [block \in DOMAIN parent \ lost |-> parent[block]]

(* An old disk is an empty one on which a start finds more than it expects. *)
ReplaceDisk == ReplaceRecord(NoRecord) /\ disk' = EmptyDisk /\ UNCHANGED <<parent, memory>>

(* A write may have ended just before the crash, unnoticed.                 *)
Open(found) ==
    /\ OpenRecord(found.marks)
    /\ Must("S6 a start finds only what it verified", IsJustified(found.anchored) /\ Extends(found.anchored, found.reported))
    /\ Must("S6 a start finds what was synced", Extends(found.anchored, disk.anchor) /\ Extends(found.reported, disk.reported))
    /\ Must("a halted node stays halted", disk.halted => found.halted)
    /\ disk' = [disk EXCEPT !.anchor = found.anchored, !.reported = found.reported, !.halted = found.halted,
                            !.blocks = @ \cup {found.reported}, !.vouched = IF found.marks = None THEN 0 ELSE @,
                            !.entered = IF found.marks = None THEN 0 ELSE @]
    /\ memory' = MemoryFrom(disk')
    /\ UNCHANGED parent
=============================================================================
