------------------------------- MODULE Replay -------------------------------
(* Replays all that one node did. Each input to its rules must give the     *)
(* outputs of Validator.tla, and each other event must be a step of         *)
(* Node.tla. This module ties the two together: the rules are shown what    *)
(* the node knows, and the node does what they decide, and nothing else.    *)
EXTENDS Node, Equal

VARIABLES owed,     \* The events that must come next, to carry out the rules' actions.
          cutting,  \* The last block that the rules asked for.
          written,  \* The unreported blocks that were synced since the start.
          stale,    \* The valid blocks that went so long with no certificate that they may have been dropped.
          setAhead, \* The time to which the clock was set ahead, if that was in the last two beats.
          history,  \* The origin of the epoch that it is in, and by origin what it has sent in the others.
          mirrored, \* Whether the rules were last shown a mirror.
          results   \* The beat of each block that it can build on, and the state that it really holds after it.

ties == <<owed, cutting, written, stale, setAhead, history, mirrored, results>>

PatienceRounds == 16

-----------------------------------------------------------------------------
(* What the rules are shown.                                                *)
Held == {link.target : link \in {link \in memory.valid : link \in memory.certified /\ IsJustified(link.target)}}

(* A start writes its blocks again, and a final block is written once more  *)
(* when it is applied. Until then, either may be shown as not kept.         *)
ShowsKept(block) ==
    IF block.is_kept THEN IsKept(block.checkpoint)
    ELSE /\ block.checkpoint # disk.reported
         /\ block.checkpoint \in written /\ block.checkpoint.round > memory.anchor.round => ~IsKept(block.checkpoint)

IsSureOf(covered) == Must("L12 a sure record covers every earlier life", \A old \in sent : Higher(covered, MarksOf(old)) = covered)

(* Only a start goes by these. A kill may have cut the last vote from the   *)
(* trace, so the record may have more than the trace.                       *)
ShowsEarlierLives(view) ==
    /\ Must("the view has the record's last votes",
            \A old \in record.signed :
                record.exists /\ old.kind # "proposal" /\ TargetNumber(old) = record.marks.target => old \in Range(view.voted))
    /\ Must("L12 a mirror covers every earlier life",
            view.mirrored # None => \A old \in sent : Higher(view.mirrored, MarksOf(old)) = view.mirrored)
    /\ view.is_sure => IsSureOf(view.marks)

(* For two beats after its clock was set ahead, a node holds back a block   *)
(* from its future (B104).                                                  *)
Settling == 2 * LongBeat * BeatLength
MayHoldBack(block) == setAhead # None /\ TimeOf(block.beat) > rules.clock

IsFaithful(view) ==
    LET head      == view.head.checkpoint
        justified == {block.checkpoint : block \in Range(view.justified)}
        offer     == view.proposed
        open      == {block \in Held \ (stale \ justified) : block.round > memory.anchor.round}
    IN  /\ Running /\ NotHalted
        /\ Must("the rules are told of every certificate",
                memory.highest = [justified |-> rules.justified, finalized |-> rules.finalized, ended |-> rules.round - 1])
        /\ Must("S3 a valid block with its certificate is justified",
                \A link \in memory.valid \cap memory.certified :
                    link.target \notin stale /\ link.source = memory.anchor => IsJustified(link.target))
        /\ Must("S4 a justified block with a finalize certificate is final",
                memory.closer = None => \A block \in open : IsLinked(block) => FinalizeVote(block) \notin memory.certified)
        /\ Must("the view has the record's marks", view.marks = IF record.exists THEN record.marks ELSE None)
        /\ Must("S9 the view has the highest keep vote", view.kept >= disk.vouched)
        /\ Must("S10 the record notes the highest entry vote", disk.entered > 0 => view.skipped >= disk.entered + LongestRun - 1)
        /\ phase = "starting" => ShowsEarlierLives(view)
        /\ Must("S8 the view has the round that is synced", view.synced_round = disk.highest.ended + 1)
        /\ Must("the view's head is the highest valid block that is justified",
                /\ head \in Held \/ (memory.unlinked /\ head = memory.presumed)
                   \/ (IsJustified(head) /\ Extends(memory.anchor, head) /\ head.round >= disk.reported.round)
                /\ \A block \in Held \ stale : block.round <= head.round)
        /\ Must("the view has the last four justified blocks that are not final",
                justified = {block \in open : Cardinality({later \in open : later.round > block.round}) < 4})
        /\ Must("S7 the view says which blocks are kept", \A block \in Range(view.justified) \cup {view.head} : ShowsKept(block))
        /\ Must("S3, S7 the view says whether the round's block is valid",
                offer # None => /\ offer.checkpoint.round = rules.round
                                /\ LET isExecuted == JustifyVote(offer.parent, offer.checkpoint) \in memory.valid
                                   IN  IF offer.is_valid THEN isExecuted /\ IsKept(offer.parent)
                                       ELSE isExecuted /\ ~MayHoldBack(offer) => ShowsKept([checkpoint |-> offer.parent, is_kept |-> FALSE]))

IsGenuine(input) ==
    CASE input[1] = "Poll"       -> IsFaithful(input[2])
      [] input[1] = "Certified"  -> Running /\ Must("the rules are given only accepted certificates", input[2] \in memory.certified)
      [] input[1] = "Skipped"    -> Must("the rules are given only accepted certificates", input[2] <= memory.highest.ended)
      [] input[1] = "Cross"      -> Must("E5 only a validator that has signed nothing in an epoch signs there at once", sent = {})
      [] OTHER                   -> TRUE

(* What the node itself learns from an input to its rules.                  *)
Learn(line) ==
    LET it == line.input[2]  kind == IF line.input[1] = "Signal" /\ it.from \notin Forged(line) THEN it.signal[1] ELSE "other"
    IN  CASE kind = "Keep" -> AcceptKeeps(it.signal[2].round, {it.from})
          [] kind = "Held" -> AcceptKeeps(it.signal[2].round, it.signal[2].signers)
          [] kind = "Enter" -> AcceptEntries(it.signal[2].round, {it.from})
          [] kind = "Admitted" -> AcceptEntries(it.signal[2].round, it.signal[2].signers)
          [] line.input[1] = "StartOver" -> SignerOnly(StartAgain)
          [] line.input[1] = "Poll" /\ phase = "starting" -> SignerOnly(Recall(Range(it.voted)))
          [] OTHER -> UNCHANGED node

-----------------------------------------------------------------------------
(* What carries out their actions. A duty has some fields of an event.      *)
(* Certificates go with whatever shows that two may be in different rounds. *)
Signalled(to, signal) ==
    LET withCertificates == signal[1] \in {"Call", "Certified", "Skip", "Admitted"} \/ (signal[1] \in {"Vote", "Keep", "Enter"} /\ signal[2].again)
    IN  [event |-> "signalled", to |-> to, signal |-> signal, round |-> IF withCertificates THEN "present" ELSE None]

Told(to, signal) ==
    <<Signalled(to \ {Me}, signal)>>
    \o (IF Me \in to THEN <<[event |-> "handled", input |-> <<"Signal", [from |-> Me, signal |-> signal]>>]>> ELSE <<>>)

DutiesOf(name, it) ==
    CASE name = "Vote" ->
            (IF it.again THEN <<>> ELSE <<[event |-> "voted", vote |-> it.vote], [event |-> "recorded", vote |-> it.vote]>>)
            \o <<[event |-> "sent", vote |-> it.vote]>> \o Told(it.to, <<"Vote", [vote |-> it.vote, again |-> it.again]>>)
      [] name = "Skip" ->
            (IF it.again THEN <<>> ELSE <<[event |-> "voted_to_skip", round |-> it.round]>>)
            \o Told(it.to, <<"Skip", [round |-> it.round, again |-> it.again]>>)
      [] name = "Keep"        -> Told(it.to, <<"Keep", [round |-> it.round, again |-> it.again]>>)
      [] name = "Enter"       -> Told(it.to, <<"Enter", [round |-> it.round, again |-> it.again]>>)
      [] name = "Announce"    -> <<Signalled(None, it)>>
      [] name = "Tell"        -> Told(it.to, it.signal)
      [] name = "Answer"      -> <<Signalled({it[1]}, it[2]) @@ [may_be |-> "withheld"]>>
      \* E4. A certificate that followed the handover to the disk would count as the next epoch's.
      [] name \in {"Certify", "CertifySkip"} /\ memory.closer # None -> <<>>
      [] name = "Certify"     -> <<[event |-> "accepted"] @@ it>>
      [] name = "CertifySkip" -> <<[event |-> "accepted_skip"] @@ it>>
      [] name = "Ask"         -> <<[event |-> "asked", to |-> it]>>
      [] name \in {"Rejoin", "Resume"} -> <<[event |-> "resumed", from_record |-> name = "Resume"]>>
      [] name \in {"Propose", "Remind", "Distrust"} -> <<>>

RECURSIVE Duties(_)
Duties(actions) == IF actions = <<>> THEN <<>> ELSE DutiesOf(actions[1][1], actions[1][2]) \o Duties(Tail(actions))

(* The round that its certificates show. An epoch begins with none.         *)
ShownRound == IF rules.round = disk.origin.round + 1 THEN 1 ELSE rules.round

Crossed        == [event |-> "resumed", head |-> disk.origin, marks |-> NoMarks]
Crossing(line) == IF line.input[1] = "Cross" THEN <<Crossed>> ELSE <<>>

Fulfils(line, duty) ==
    IF line.event # duty.event THEN "may_be" \in DOMAIN duty /\ line.event = duty.may_be
    ELSE \A field \in DOMAIN duty \ {"may_be"} :
            line[field] = IF field = "round" /\ line.event = "signalled" /\ duty.round # None THEN ShownRound ELSE duty[field]

NeedsDuty(line) ==
    \/ line.event \in {"voted", "recorded", "sent", "voted_to_skip", "signalled", "withheld", "asked", "resumed"}
    \/ line.event = "handled" /\ line.input[1] = "Signal" /\ line.input[2].from = Me

(* A node that cannot write to its disk stops where it is.                  *)
IsNoted(line) == line.event = "signalled" /\ line.signal[1] \in {"Keep", "Enter"}
MayStop == Must("every action is carried out", owed = <<>> \/ owed[1].event \in {"recorded", "resumed"} \/ IsNoted(owed[1]))

(* What an action leads to is done before the next action. A halt ends all. *)
Owe(line) ==
    LET isOwed == owed # <<>> /\ Fulfils(line, owed[1])
        left   == IF isOwed THEN Tail(owed) ELSE owed
    IN  /\ Must("a node does only what its rules decide", NeedsDuty(line) => isOwed)
        /\ Must("every action is carried out", line.event = "handled" /\ line.input[1] = "Poll" => owed = <<>>)
        /\ IF line.event \in {"started", "disk_replaced"} THEN MayStop /\ owed' = <<>>
           ELSE owed' = IF memory'.halted THEN <<>> ELSE IF line.event = "handled" THEN Crossing(line) \o Duties(line.actions) \o left ELSE left

-----------------------------------------------------------------------------
SendOnce(message) ==
    /\ SignerOnly(Send(message))
    /\ Must("an honest validator is never slashable", message \in sent \/ \A old \in sent : ~Offence(old, message))

(* The marks of a record that was given up are kept, and may be higher.     *)
Resumed(line) ==
    /\ GoOnAt(line.head, IF line.from_record THEN Resume(rules.floor) ELSE Rejoin(Higher(rules.floor, line.marks)))
    /\ Must("a start raises the marks to the floor", marks' = line.marks /\ line.head.round = rules.head)

(* The record is raised to the floor of the first start since the boot.     *)
BecameSure(line) ==
    /\ Must("L12 it becomes sure only at a held head above its floor",
            line.floor.proposal <= rules.held /\ \E block \in DOMAIN parent \cup {disk.reported} : block.round >= line.floor.proposal /\ IsKept(block))
    /\ SignerOnly(RaiseRecord(line.floor)) /\ IsSureOf(record'.marks)

ProposalOf(line) == Proposal(line.parent, line.checkpoint)

Proposed(line) ==
    /\ Must("a node proposes only what its rules decide", cutting = <<line.checkpoint.round, line.parent>>)
    /\ SignProposal(ProposalOf(line))

(* An origin's beat is counted anew in the epoch that it begins.            *)
BeatOf(block) == DivCeil((results[block].beat + 1) * BeatsPerSlot, results[block].in_slot) - 1

(* S2, S3. A block is valid by what was done, and not by the node's word.   *)
Computed(line) ==
    LET done == line.done IN
    /\ Must("S3 a valid block was executed from its parent's state", done.parent \in DOMAIN results /\ results[done.parent].state = line.from)
    /\ Must("S3 a valid block's header says what was executed, and what came of it", done = line.claimed)
    /\ Must("S2 a valid block has a later beat than its parent, and keeps to its room",
            done.beat > BeatOf(done.parent) /\ done.body.bytes <= Room(BeatOf(done.parent), done.beat))

WithResult(block, it) ==
    (block :> [beat |-> it.beat, in_slot |-> BeatsPerSlot, state |-> it.state]) @@ [old \in {old \in DOMAIN results : old.round >= disk.reported.round} |-> results[old]]

Or(value, otherwise) == IF value = None THEN otherwise ELSE value

AllSent        == (history.origin :> sent) @@ history.sent
SentIn(origin) == IF origin \in DOMAIN AllSent THEN AllSent[origin] ELSE {}

Happen(line) ==
    CASE line.event = "handled"       -> (IsGenuine(line.input) = TRUE) /\ Learn(line)
      [] line.event = "accepted"      -> Accept(line)
      [] line.event = "accepted_skip" -> AcceptSkip(line.round, line.signers)
      [] line.event = "rooted"        -> Must("a state that is loaded is the one that its header names", line.state = line.claimed) /\ UNCHANGED node
      [] line.event = "computed"      -> Computed(line) /\ Execute(JustifyVote(line.done.parent, line.checkpoint))
      [] line.event = "justified"     -> Justify(JustifyVote(line.parent, line.checkpoint))
      [] line.event = "finalized"     -> Finalize(line.checkpoint)
      [] line.event = "closed"        -> Close(line.checkpoint)
      [] line.event = "presumed"      -> Presume(JustifyVote(line.parent, line.checkpoint), line.role.kind, mirrored)
      [] line.event = "trusted"       -> Trust(JustifyVote(line.parent, line.checkpoint))
      [] line.event = "backfilled"    -> Backfill(JustifyVote(line.parent, line.checkpoint))
      [] line.event = "synced"        -> Sync(line.certificates, Or(line.skipped, 0), line.blocks, Or(line.anchored, disk.anchor),
                                              Or(line.closing, disk.closing), line.fork)
      [] line.event = "reported"      -> Report(line.checkpoint)
      [] line.event = "skipped"       -> SkipTo(line.checkpoint)
      [] line.event = "accused"       -> Accuse(line.offence[1], line.offence[2], line.culprits, line.fork, line.by)
      [] line.event = "voted"         -> SignVote(line.vote)
      [] line.event = "recorded"      -> SignerOnly(Record(line.vote))
      [] line.event = "sent"          -> SendOnce(line.vote)
      [] line.event = "proposed"      -> Proposed(line)
      [] line.event = "recorded_proposal" -> SignerOnly(Record(ProposalOf(line)))
      [] line.event = "sent_proposal" -> IF ProposalOf(line) \in sent THEN UNCHANGED node ELSE SendOnce(ProposalOf(line))
      [] line.event = "resumed"       -> IF owed # <<>> /\ owed[1] = Crossed THEN SignerOnly(Rejoin(NoMarks)) ELSE Resumed(line)
      [] line.event = "sure"          -> BecameSure(line)
      [] line.event = "record_lost"   -> SignerOnly(LoseRecord(line.vote))
      [] line.event = "started"       -> IF line.step = 1 THEN Stop ELSE Open(line)
      [] line.event = "begun"         -> SignerOnly(TakeSeat(line.marks))
      [] line.event = "found_epoch"   -> FindEpoch(line.origin, SentIn(line.origin))
      [] line.event = "entered"       -> EnterEpoch(line.origin, line.is_carried, SentIn(line.origin))
      [] line.event = "disk_replaced" -> IF line.step = 1 THEN Stop ELSE ReplaceDisk
      [] line.event = "voted_to_skip" ->
            /\ Must("S8 a skip vote is within a run of a synced certificate", line.round <= disk.highest.ended + LongestRun)
            /\ UNCHANGED node
      [] line.event = "answered" ->
            /\ Must("L12 an answer has the rules' standing and the highest certificate",
                    line.standing = Standing(rules) /\ line.round = ShownRound)
            /\ UNCHANGED node
      [] line.event = "signalled" ->
           (CASE line.signal[1] = "Keep"  -> SignKeep(line.signal[2].round)
              [] line.signal[1] = "Enter" -> SignEntry(line.signal[2].round)
              [] OTHER                    -> UNCHANGED node)
      [] line.event \in {"next_epoch", "asked", "withheld", "distrusted", "set_ahead"} -> UNCHANGED node

Tie(line) ==
    /\ cutting' = IF line.event = "proposed" THEN None
                  ELSE IF line.event # "handled" \/ \A action \in Range(line.actions) : action[1] # "Propose" THEN cutting
                  ELSE LET it == (CHOOSE action \in Range(line.actions) : action[1] = "Propose")[2] IN <<it.round, it.parent>>
    /\ written' = CASE line.event = "synced"  -> {block \in written \cup line.blocks : block.round >= disk.reported.round}
                    [] line.event = "started" -> {}
                    [] OTHER                  -> written \ stale
    /\ stale' = CASE line.event = "computed" -> stale \ {line.checkpoint}
                  [] line.event = "handled" /\ line.input[1] = "Poll" ->
                        {link.target : link \in {link \in memory.valid :
                            link.target \in stale \/ (link.target.round + PatienceRounds < rules.round /\ link \notin memory.certified)}}
                  [] OTHER -> stale
    /\ setAhead' = CASE line.event = "set_ahead" -> line.clock
                     [] line.event = "started"   -> None
                     [] line.event = "handled" /\ setAhead # None ->
                            IF rules'.clock < setAhead + Settling THEN Min(setAhead, rules'.clock) ELSE None
                     [] OTHER -> setAhead
    /\ history' = IF line.event \in {"found_epoch", "entered"} THEN [origin |-> line.origin, sent |-> AllSent] ELSE history
    /\ mirrored' = IF line.event = "handled" /\ line.input[1] = "Poll" THEN line.input[2].mirrored # None ELSE mirrored /\ line.event # "started"
    /\ results' = CASE line.event = "computed" -> WithResult(line.checkpoint, line.done)
                    [] line.event = "rooted"   -> WithResult(line.checkpoint, line)
                    [] line.event = "started"  -> <<>>
                    [] OTHER                   -> results

Take(line) ==
    /\ SetCalendar(line)
    /\ IF line.event = "begun" \/ line.event = "next_epoch" \/ line.event = "handled" THEN Follows(line) ELSE UNCHANGED rules
    /\ Happen(line) /\ Owe(line) /\ Tie(line)

Untied == NodeInit /\ owed = <<>> /\ cutting = None /\ written = {} /\ stale = {} /\ setAhead = None /\ mirrored = FALSE /\ results = <<>>
          /\ history = [origin |-> Genesis, sent |-> <<>>]
Init   == First /\ Untied

(* A test of this module tampers with a trace. Each change is a branch.     *)
Branch ==
    /\ position <= Len(Lines) /\ "branches" \in DOMAIN Lines[position]
    /\ trace' \in Lines[position].branches /\ position' = 1 /\ UNCHANGED <<rules, node, ties>>

Next == Step(Take, MayStop) \/ Branch
=============================================================================
