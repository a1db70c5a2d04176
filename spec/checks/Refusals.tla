------------------------------ MODULE Refusals ------------------------------
(* Short false traces, for those conditions of a replay that no broken      *)
(* variant drops and no planted bug breaks first. Replay.tla must take each *)
(* line but the last, and refuse that by the condition that is named.       *)
(* Duties are left out, and the rules are kept in step with the node.       *)
EXTENDS Replay

A == Checkpoint(1, 1)   \* A child of the genesis,
B == Checkpoint(2, 2)   \* its child,
X == Checkpoint(2, 3)   \* and two more children of the genesis.
Y == Checkpoint(3, 5)
ParentOf(block) == IF block = B THEN A ELSE Genesis
LinkTo(block)   == JustifyVote(ParentOf(block), block)
Three           == {0, 1, 2}

Line(event, fields)    == <<[event |-> event] @@ fields>>
At(event, block)       == Line(event, [checkpoint |-> block, parent |-> ParentOf(block)])
Of(event, vote)        == Line(event, [vote |-> vote, signers |-> Three])
With(lines, fields)    == <<fields @@ lines[1]>>
Work(block)            == [parent |-> ParentOf(block), beat |-> block.round, body |-> [bytes |-> 0], state |-> block.hash]
Executed(block, work)  == Line("computed", [checkpoint |-> block, from |-> work.parent.hash, done |-> work, claimed |-> work])
Synced(fields)         == Line("synced", fields @@ [certificates |-> {}, skipped |-> None, blocks |-> {}, anchored |-> None, closing |-> None, fork |-> FALSE])
Holder(number, since, until) == [number |-> number, since |-> since, until |-> until]
AtOnce                 == [epoch |-> 0, origin |-> Genesis, epoch_slots |-> 1, slots |-> <<0>>, holders |-> {Holder(it, 0, None) : it \in 0 .. 3}]
Outlived               == [AtOnce EXCEPT !.slots = <<0, 1>>, !.holders = {Holder(it, 0, 1) : it \in 0 .. 1} \cup {Holder(it, 0, None) : it \in 2 .. 3}
                                                                        \cup {Holder(it, 1, None) : it \in 4 .. 5}]
Accused(a, b, fields)  == Line("accused", fields @@ [offence |-> <<Of("", a)[1], Of("", b)[1]>>, culprits |-> Three, fork |-> TRUE, by |-> AtOnce])
Presuming(block, role) == With(At("presumed", block), [role |-> [kind |-> role]])
Resuming               == Line("resumed", [head |-> Genesis, from_record |-> TRUE, marks |-> NoMarks])
Root                   == Line("rooted", [checkpoint |-> Genesis, beat |-> 0, state |-> 0, claimed |-> 0])
Restarted(found) ==
    LET line == found @@ [marks |-> NoMarks, anchored |-> Genesis, reported |-> Genesis, halted |-> FALSE]
    IN  Line("started", [step |-> 1] @@ line) \o Line("started", [step |-> 2] @@ line)

Starting == Restarted(<<>>) \o Root
Signing  == Starting \o Resuming
Valid(block)     == Executed(block, Work(block))
Certified(block) == Of("accepted", LinkTo(block))
Reached(block)   == Valid(block) \o Certified(block) \o At("justified", block)
Final(block)     == Reached(block) \o Of("accepted", FinalizeVote(block)) \o At("finalized", block)
Anchored(block, blocks) == Synced([certificates |-> {LinkTo(block), FinalizeVote(block)}, anchored |-> block, blocks |-> blocks])
Trusted(block)     == Certified(block) \o Of("accepted", FinalizeVote(block)) \o At("trusted", block)
Awaited(block)     == Certified(block) \o Of("accepted", FinalizeVote(block)) \o Synced([certificates |-> {LinkTo(block), FinalizeVote(block)}])
Presumed(block)    == Awaited(block) \o Presuming(block, "plain")
Signed(vote)       == Of("voted", vote) \o Of("recorded", vote) \o Of("sent", vote)
Other            == JustifyVote(Genesis, Checkpoint(1, 4))

Given(input) == Line("handled", [input |-> input, actions |-> <<>>])
Polled(view) ==
    Given(<<"Poll", view @@ [marks |-> NoMarks, synced_round |-> 1, head |-> [checkpoint |-> Genesis, is_kept |-> TRUE],
                             justified |-> <<>>, proposed |-> None, kept |-> 0, skipped |-> 0, voted |-> <<>>, mirrored |-> None, is_sure |-> FALSE, is_remote |-> FALSE, takes_risk |-> FALSE,
                             was_image |-> FALSE, may_have_successors |-> FALSE, is_late_founder |-> FALSE]>>)
Heard(from, signal) == Given(<<"Signal", [from |-> from, signal |-> signal]>>)
KeepOf(block)       == <<"Keep", [round |-> block.round, again |-> FALSE]>>
EntryOf(block)      == <<"Enter", [round |-> block.round, again |-> FALSE]>>
Skipping(round)     == Line("accepted_skip", [round |-> round, signers |-> Three])
Skipped(round)      == Skipping(round) \o Synced([skipped |-> round])
Kept(block)         == Reached(block) \o Synced([certificates |-> {LinkTo(block)}, blocks |-> {block}])
Replaced            == Line("disk_replaced", [step |-> 1]) \o Line("disk_replaced", [step |-> 2])
Closed(block)       == Final(block) \o At("closed", block) \o With(Anchored(block, {block}), [closing |-> block])
Entered(block)      == Line("entered", [origin |-> block, is_carried |-> TRUE])
ShowingA == [head |-> [checkpoint |-> A, is_kept |-> FALSE], justified |-> <<[checkpoint |-> A, is_kept |-> FALSE]>>]
Compared(fields) == Line("compared", fields @@ [at |-> 0, input |-> <<"Skipped", 0>>, actions |-> <<>>, deadline |-> 0, shown |-> <<>>])

Case(name, lines) == [name |-> name, lines |-> lines]
Cases == <<
    Case("the actions are the spec's", Compared([actions |-> <<<<"Remind", 1>>>>])),
    Case("the deadline is the spec's", Compared([deadline |-> 1])),
    Case("what the rules show is the spec's", Compared([shown |-> [round |-> 2]])),

    Case("S1 a certificate has a quorum", Starting \o With(Certified(A), [signers |-> {0, 1}])),
    Case("S1 a skip certificate has a quorum", Starting \o Line("accepted_skip", [round |-> 1, signers |-> {0, 1}])),
    Case("a state that is loaded is the one that its header names", Starting \o With(Root, [state |-> 1])),
    Case("S2 a block's round is later than its parent's", Starting \o Valid(X) \o Executed(B, [parent |-> X, beat |-> 3] @@ Work(B))),
    Case("S2 a valid block has a later beat than its parent, and keeps to its room",
         Starting \o Executed(A, [body |-> [bytes |-> 500000]] @@ Work(A))),
    Case("S3 a justified link has a justified source", Starting \o Certified(B) \o At("justified", B)),
    Case("S3 one block at a time is presumed, once both its certificates are synced", Signing \o Certified(B) \o Presuming(B, "plain")),
    Case("S3 a starter presumes only with a mirror", Starting \o Presumed(B)),
    Case("S3 no block that closes or trails is presumed", Signing \o Awaited(B) \o Presuming(B, "closing")),
    Case("S4 nothing is final by a presumption", Signing \o Presumed(B) \o At("finalized", B)),
    Case("S4 only a justified checkpoint is final", Signing \o Presumed(B) \o Starting \o At("finalized", B)),
    Case("S4 a node never switches sides", Starting \o Final(A) \o Final(B) \o At("finalized", A)),

    Case("S6 only a new node trusts a checkpoint", Starting \o Final(A) \o Trusted(B)),
    Case("S6 a trusted checkpoint has both its certificates", Starting \o Certified(B) \o At("trusted", B)),
    Case("S6 only an ancestor of the anchor is filled in", Starting \o Trusted(B) \o At("backfilled", X)),
    Case("S6 a link that is filled in conflicts with no certificate",
         Starting \o Trusted(B) \o Of("accepted", Other) \o At("backfilled", A)),

    Case("a synced certificate was accepted", Starting \o Synced([certificates |-> {LinkTo(A)}])),
    Case("S6 a synced anchor is final", Starting \o Reached(A) \o Synced([anchored |-> A])),
    Case("S6 a reported block is final, with its proof synced", Starting \o Final(A) \o At("reported", A)),
    Case("S6 a reported block is synced", Starting \o Final(A) \o Anchored(A, {}) \o At("reported", A)),
    Case("S6 blocks are reported in order", Starting \o Reached(A) \o Final(B) \o Anchored(B, {A, B}) \o At("reported", B)),
    Case("S6 a report is never taken back", Starting \o Reached(A) \o Final(B) \o Anchored(B, {A, B}) \o At("skipped", B) \o At("skipped", A)),
    Case("S6 a start finds only what it verified", Starting \o Restarted([anchored |-> A])),
    Case("S6 a start finds what was synced", Starting \o Final(A) \o Anchored(A, {A}) \o Restarted(<<>>)),

    Case("S5 the accused messages conflict", Starting \o Accused(LinkTo(A), LinkTo(B), <<>>)),
    Case("the culprits are those who signed both", Starting \o Accused(LinkTo(B), LinkTo(X), [culprits |-> {0, 1}])),
    Case("E13 a fork that is not spent halts a node, and nothing else does", Starting \o Accused(LinkTo(B), LinkTo(X), [fork |-> FALSE])),
    Case("E13 a fork that is not spent halts a node, and nothing else does",
         Starting \o Certified(B) \o Certified(X) \o Accused(LinkTo(B), LinkTo(X), [fork |-> FALSE, by |-> Outlived])
         \o Valid(A) \o Accused(LinkTo(B), LinkTo(X), [by |-> Outlived])),
    Case("a halted node stays halted", Starting \o Synced([fork |-> TRUE]) \o Restarted(<<>>)),

    Case("E3 the anchor stops at the closing block", Starting \o Closed(A) \o Final(B) \o Anchored(B, {B})),
    Case("E4 only a final block closes an epoch", Starting \o Reached(A) \o At("closed", A)),
    Case("E4 an epoch is entered once its handover is synced", Starting \o Final(A) \o Anchored(A, {A}) \o Entered(A)),
    Case("E4 a start finds the handovers that were synced",
         Starting \o Closed(A) \o Entered(A) \o Line("started", [step |-> 1]) \o Line("found_epoch", [origin |-> Genesis])),
    Case("E5 only a validator that has signed nothing in an epoch signs there at once",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Given(<<"Cross", [origin |-> 0]>>)),
    Case("E6 only a record that exists is carried", Restarted([marks |-> None]) \o Root \o Closed(A) \o Entered(A)),
    Case("E12 only a key that has signed nothing begins a record",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Replaced \o Restarted([marks |-> None]) \o Line("begun", [marks |-> NoMarks])),

    Case("a start ends once", Signing \o Resuming),
    Case("a start raises the marks to the floor", Starting \o With(Resuming, [marks |-> Marks(0, 1, 0)])),
    Case("L12 nothing is signed until the start is complete", Starting \o Valid(A) \o Of("voted", LinkTo(A))),
    Case("S3 a justify vote is for a valid child of its source", Signing \o Of("voted", LinkTo(A))),
    Case("S3, S4 a vote's source is justified", Signing \o Of("voted", FinalizeVote(A))),
    Case("S5 the marks permit what is signed", Signing \o Valid(A) \o Signed(LinkTo(A)) \o Of("voted", LinkTo(A))),
    Case("S9 a vote's source is held", Signing \o Kept(A) \o Heard(1, KeepOf(A)) \o Heard(2, KeepOf(A)) \o Of("voted", FinalizeVote(A))),
    Case("S9 a vote's source is held",
         Signing \o Kept(A) \o Heard(1, <<"Held", [round |-> 1, signers |-> Three]>>) \o Signed(FinalizeVote(A))
         \o Kept(B) \o Of("voted", FinalizeVote(B))),
    Case("S9 a keep vote is for no more than is kept", Signing \o Reached(A) \o Line("signalled", [signal |-> KeepOf(A)])),
    Case("S10 a justify vote's round is admitted",
         Signing \o Skipped(1) \o Valid(X) \o Heard(1, EntryOf(X)) \o Heard(2, EntryOf(X)) \o Heard(2, EntryOf(X)) \o Of("voted", LinkTo(X))),
    Case("S10 a justify vote's round is admitted",
         Signing \o Skipped(1) \o Heard(1, <<"Admitted", [round |-> 2, signers |-> Three]>>) \o Valid(X) \o Signed(LinkTo(X))
         \o Skipped(2) \o Valid(Y) \o Of("voted", LinkTo(Y))),
    Case("S10 an entry vote is for no more than is synced", Signing \o Skipping(1) \o Line("signalled", [signal |-> EntryOf(X)])),
    Case("S10 the record notes the highest entry vote",
         Signing \o Skipped(1) \o Line("signalled", [signal |-> EntryOf(X)]) \o Polled([synced_round |-> 2, skipped |-> LongestRun])),
    Case("a record's marks cover its votes", Starting \o Polled([voted |-> <<LinkTo(A)>>])),
    Case("only what was signed is recorded", Signing \o Of("recorded", LinkTo(A))),
    Case("a record is given up only for a vote that it denies", Signing \o Valid(A) \o Signed(LinkTo(A)) \o Of("record_lost", LinkTo(A))),
    Case("an honest validator is never slashable",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Replaced \o Signing \o Valid(Other.target) \o Signed(Other)),
    Case("a node proposes only what its rules decide", Signing \o At("proposed", A)),
    Case("S2 a proposal's parent is justified",
         Signing \o With(Given(<<"Skipped", 0>>), [actions |-> <<<<"Propose", [round |-> 2, parent |-> A]>>>>]) \o At("proposed", B)),
    Case("S8 a skip vote is within a run of a synced certificate", Signing \o Line("voted_to_skip", [round |-> LongestRun + 1])),

    Case("the rules are given only accepted certificates", Starting \o Given(<<"Certified", LinkTo(A)>>)),
    Case("the rules are told of every certificate", Starting \o With(Certified(A), [is_untold |-> TRUE]) \o Polled(<<>>)),
    Case("S3 a valid block with its certificate is justified", Starting \o Valid(A) \o Certified(A) \o Polled(<<>>)),
    Case("S4 a justified block with a finalize certificate is final", Starting \o Reached(A) \o Of("accepted", FinalizeVote(A)) \o Polled(ShowingA)),
    Case("the view has the record's marks", Starting \o Polled([marks |-> None])),
    Case("the view has the record's last votes",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Restarted([marks |-> MarksOf(LinkTo(A))]) \o Polled([marks |-> MarksOf(LinkTo(A))])),
    Case("L12 a mirror covers every earlier life",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Replaced \o Starting \o Polled([mirrored |-> NoMarks])),
    Case("L12 a sure record covers every earlier life",
         Signing \o Valid(A) \o Signed(LinkTo(A)) \o Replaced \o Starting \o Polled([is_sure |-> TRUE])),
    Case("L12 it becomes sure only at a held head above its floor", Signing \o Line("sure", [floor |-> Marks(0, 0, 9)])),
    Case("the view's head is the highest valid block that is justified", Starting \o Reached(A) \o Polled(<<>>)),
    Case("S3, S7 the view says whether the round's block is valid",
         Starting \o Polled([proposed |-> [checkpoint |-> A, parent |-> Genesis, is_valid |-> TRUE]]))
>>

-----------------------------------------------------------------------------
InStep(highest) ==
    [floor |-> NoMarks, head |-> 0] @@ New(0, 0, [justified |-> highest.justified, finalized |-> highest.finalized, skipped |-> highest.ended, source |-> 0])

Begin == trace \in DOMAIN Cases /\ position = 1 /\ rules = InStep(NoRounds) /\ Untied

Try ==
    \E line \in {Cases[trace].lines[position]} :
        /\ position' = position + 1 /\ UNCHANGED <<trace, owed>>
        /\ IF line.event = "compared" THEN Handled(line) /\ UNCHANGED node
           ELSE Happen(line) /\ rules' = IF "is_untold" \in DOMAIN line THEN rules ELSE InStep(memory'.highest)
        /\ Tie(line)

IsLast == position = Len(Cases[trace].lines)
GoOnTrying == ~IsLast /\ Try

Noted(name, holds) == IF holds THEN TRUE ELSE ~TLCSet(5, name)

Nobody(round)  == 1
Nobodies(beat) == <<1>>

IsRefusedByName ==
    IF ENABLED Try THEN ~IsLast ELSE IsLast /\ TLCGet(5) = Cases[trace].name
=============================================================================
