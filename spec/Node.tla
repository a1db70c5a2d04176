-------------------------------- MODULE Node --------------------------------
(* One honest validator: what it may accept, justify, sign, report and      *)
(* accuse. The network is left out, so anything may arrive at any time.     *)
(* Traces of the running program are replayed against these actions.        *)
EXTENDS Signer, Timetable, TLC

VARIABLES parent,  \* The parent of each checkpoint that it ever saw justified.
          memory,  \* What a crash loses.
          disk     \* What is synced, and so what a crash cannot lose.

node == <<signer, parent, memory, disk>>

EmptyDisk ==
    [certified |-> {},         \* The votes of the certificates that it holds.
     blocks    |-> {Genesis},
     anchor    |-> Genesis,    \* The last header known to be final.
     reported  |-> Genesis,    \* The last block reported final.
     halted    |-> FALSE]

MemoryFrom(stored) ==
    [certified |-> stored.certified,
     valid     |-> {},         \* The links of the blocks that it has executed.
     anchor    |-> stored.anchor,
     reached   |-> 0,          \* S8. The last slot that a quorum is known to have reached.
     conflict  |-> FALSE,      \* Two certificates conflict, and nobody is accused yet.
     halted    |-> stored.halted,
     timing    |-> NoTiming]

NodeInit == SignerInit /\ parent = (Genesis :> Genesis) /\ disk = EmptyDisk /\ memory = MemoryFrom(EmptyDisk)

IsJustified(checkpoint) == checkpoint \in DOMAIN parent
Link(checkpoint) == JustifyVote(parent[checkpoint], checkpoint)

RECURSIVE Extends(_, _)
Extends(block, ancestor) ==
    IF block.slot <= ancestor.slot THEN block = ancestor ELSE Extends(parent[block], ancestor)

(* S7. The checkpoint's certificate, its block and its unfinalized          *)
(* ancestors are synced.                                                    *)
RECURSIVE IsSynced(_)
IsSynced(block) ==
    \/ block.slot <= disk.anchor.slot
    \/ block \in disk.blocks /\ Link(block) \in disk.certified /\ IsSynced(parent[block])

IsKept(checkpoint) == IsJustified(checkpoint) /\ checkpoint \in disk.blocks /\ IsSynced(checkpoint)

Running == phase # "down" /\ Rule("a conflict between certificates is accused at once", ~memory.conflict)
NotHalted == Rule("a node that knows of a fork stops", ~memory.halted)
Remember(changed) == memory' = changed /\ UNCHANGED <<signer, parent, disk>>

-----------------------------------------------------------------------------
(* Certificates and blocks.                                                 *)
Accept(certificate) ==
    /\ Running
    /\ Rule("S1 a certificate has a quorum", HasQuorum(certificate))
    /\ IF Contradicted(memory.certified, certificate.vote) # {}
       THEN Remember([memory EXCEPT !.conflict = ~memory.halted])
       ELSE Remember([memory EXCEPT !.certified = @ \cup {certificate.vote},
                                    !.reached = Max(@, certificate.vote.target.slot),
                                    !.timing = AfterCertificate(@, certificate.vote)])

(* S8. Validators sign, with their timeouts, that their clocks have reached *)
(* a slot. That stands in for a certificate while the chain is stalled.     *)
Reach(slot, signers) ==
    /\ Running
    /\ Rule("S8 a slot is reached by a quorum", HasQuorum([signers |-> signers]))
    /\ Remember([memory EXCEPT !.reached = Max(@, slot)])

Execute(link) ==
    /\ Running
    /\ Rule("S2 a block's slot is later than its parent's", link.source.slot < link.target.slot)
    /\ Remember([memory EXCEPT !.valid = @ \cup {link}])

Justify(link) ==
    /\ Running
    /\ Rule("S3 a justified link has a certificate", link \in memory.certified)
    /\ Rule("S3 a justified link has a justified source", Justifies(link, DOMAIN parent))
    /\ parent' = (link.target :> link.source) @@ parent
    /\ UNCHANGED <<signer, memory, disk>>

Finalize(checkpoint) ==
    /\ Running
    /\ Rule("S4 a final checkpoint has a finalize certificate", FinalizeVote(checkpoint) \in memory.certified)
    /\ Finalizes(FinalizeVote(checkpoint), DOMAIN parent)
    /\ Rule("S4 a node never switches sides", Extends(checkpoint, memory.anchor))
    /\ Remember([memory EXCEPT !.anchor = checkpoint])

(* S2. Each header carries the certificate that justified its parent.       *)
RECURSIVE Carried(_)
Carried(block) ==
    IF parent[block].slot <= disk.anchor.slot THEN {} ELSE {Link(parent[block])} \cup Carried(parent[block])

(* A write ends. An anchor is written with the headers before it.           *)
Sync(certified, blocks, anchor, halted) ==
    /\ Running
    /\ Rule("S6 a synced anchor is final", Extends(memory.anchor, anchor))
    /\ disk' = [disk EXCEPT !.certified = @ \cup (certified \cap memory.certified) \cup Carried(anchor),
                            !.blocks = @ \cup blocks, !.anchor = anchor, !.halted = @ \/ halted]
    /\ Rule("S6 an anchor is synced with its certificates",
            anchor # disk.anchor => {Link(anchor), FinalizeVote(anchor)} \subseteq disk'.certified)
    /\ UNCHANGED <<signer, parent, memory>>

(* S6. Blocks are reported in order, except where a snapshot skips some.    *)
Skip(block) ==
    /\ Running /\ NotHalted
    /\ Rule("S6 a reported block is final, with its proof synced", Extends(disk.anchor, block))
    /\ Rule("S6 a reported block is synced", block \in disk.blocks)
    /\ Rule("S6 a report is never taken back", Extends(block, disk.reported))
    /\ disk' = [disk EXCEPT !.reported = block]
    /\ UNCHANGED <<signer, parent, memory>>

Report(block) == Skip(block) /\ Rule("S6 blocks are reported in order", parent[block] = disk.reported)

(* Any offence may be accused, but only two quorums in conflict halt a node.*)
Accuse(a, b, culprits, halts) ==
    /\ phase # "down"
    /\ Rule("S5 the accused messages conflict", Offence(a.vote, b.vote))
    /\ Rule("the culprits are those who signed both", culprits = Culprits(a, b))
    /\ Rule("a fork halts a node, and nothing less",
            halts = (a.vote.kind # "proposal" /\ HasQuorum(a) /\ HasQuorum(b)))
    /\ Remember([memory EXCEPT !.conflict = @ /\ ~halts, !.halted = @ \/ halts])

-----------------------------------------------------------------------------
(* Signing. The signer's own steps are those of Signer.tla.                 *)
Vote(now, vote) ==
    /\ Running /\ NotHalted
    /\ Sign(vote, memory.reached)
    /\ Rule("S3 a justify vote is for a valid child of its source", vote.kind = "justify" => vote \in memory.valid)
    /\ Rule("S3, S4 a vote's source is justified", IsJustified(vote.source))
    /\ Rule("S7 a vote's source is kept", IsKept(vote.source))
    /\ IsTimeFor(memory.timing, now, vote, memory.valid)
    /\ vote.kind = "justify" /\ ~IsJustified(vote.target) =>
          MayJustify(memory.timing, StallsAfter(parent[memory.anchor].slot, memory.anchor.slot), now, vote)
    /\ UNCHANGED <<parent, memory, disk>>

SignerOnly(action) == Running /\ action /\ UNCHANGED <<parent, memory, disk>>

Propose(proposal) ==
    /\ NotHalted
    /\ Rule("L2 a proposal's parent is justified", IsJustified(proposal.source))
    /\ SignerOnly(Sign(proposal, memory.reached))

(* Rejoining and resuming raise the source mark, so S7 holds for them too.  *)
GoOn(checkpoint, fromRecord) ==
    /\ Rule("S7 the source mark is raised only to what is kept", IsKept(checkpoint))
    /\ SignerOnly(IF fromRecord THEN Resume(checkpoint) ELSE Rejoin(checkpoint))

Close(now, slot, head) ==
    /\ Running /\ MayClose(now, slot)
    /\ Rule("L7 a promise lapses only if the clock is set back before its slot",
            slot > memory.timing.closed \/ now < At(memory.timing.closed, 0))
    /\ Rule("L7 the head of a timeout is justified", IsJustified(head))
    /\ Remember([memory EXCEPT !.timing = AfterClose(@, slot, head.slot)])

Release(bound) == Running /\ Remember([memory EXCEPT !.timing = AfterRelease(@, bound)])

-----------------------------------------------------------------------------
(* Crashes.                                                                 *)
Stop == Crash /\ memory' = MemoryFrom(disk) /\ UNCHANGED <<parent, disk>>

(* An old disk is an empty one on which a start finds more than it expects. *)
ReplaceDisk == ReplaceRecord(NoRecord) /\ disk' = EmptyDisk /\ UNCHANGED <<parent, memory>>

(* A write may have ended just before the crash, unnoticed.                 *)
Start(found) ==
    /\ OpenRecord(found.hasRecord, found.marks)
    /\ Rule("S6 a start finds only what it verified", IsJustified(found.anchor) /\ Extends(found.anchor, found.reported))
    /\ Rule("S6 a start finds what was synced", Extends(found.anchor, disk.anchor) /\ Extends(found.reported, disk.reported))
    /\ Rule("a halted node stays halted", disk.halted => found.halted)
    /\ disk' = [disk EXCEPT !.anchor = found.anchor, !.reported = found.reported, !.halted = found.halted,
                            !.blocks = @ \cup {found.reported}]
    /\ memory' = MemoryFrom(disk')
    /\ UNCHANGED parent
=============================================================================
