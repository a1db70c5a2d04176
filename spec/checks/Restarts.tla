------------------------------ MODULE Restarts ------------------------------
(* An honest validator is never slashable, though its disk is wiped or put  *)
(* back to an old copy, and its mirror is lost. It starts by L12 of         *)
(* Validator.tla, any number of times. Another's old disk is no worse than  *)
(* a Byzantine peer. The rest allows more than the protocol does, so a pass *)
(* carries over:                                                            *)
(*  - Every timer has run out whenever it is looked at, whatever the clock. *)
(*  - Once started, it signs anything that its marks permit.                *)
(*  - It and the Byzantine have voted in every round, and each peer a whole *)
(*    run after its highest certificate. It may be shown any certificate.   *)
(*  - A bare quorum keeps what is held (S9), and nobody keeps more. A bare  *)
(*    quorum has entered the round of a justify vote (S10).                 *)
(*  - It waits for no witnesses. That only adds a condition, which          *)
(*    Witnesses.tla checks.                                                 *)
(*  - A peer may say at any time that it is stalled, or has no record.      *)
(* An offence takes two signatures, so only one is remembered. Leaving out  *)
(* the others only lowers the marks, which permits more. So do lower        *)
(* certificates and heads in the answers.                                   *)
EXTENDS Validator

CONSTANTS Peers,   \* The other honest validators. This one is 0, and the rest are Byzantine.
          Rounds,  \* The last round.
          Disks    \* What can happen to the disk: a subset of {"empty", "old", "founded"}. With "remote" it is a signer's.

VARIABLES rules,   \* Its state, as in Validator.tla.
          record,  \* The marks on its disk, or None.
          mirror,  \* The floor in its mirror, or None.
          synced,  \* For each peer: a round of which it must hold a certificate, and one that its head must reach.
          signed,  \* One thing that it signed.
          disk     \* What has happened to its disk since, and has not been found out.

Byzantine == Validators \ (Peers \cup {0})

(* Two finalize votes for one round take a fork, which is another matter.   *)
Messages(hash, last) ==
    UNION {{FinalizeVote(Checkpoint(round, 0)), Proposal(Genesis, Checkpoint(round, hash))}
           \cup {JustifyVote(Checkpoint(source, 0), Checkpoint(round, hash)) : source \in 0 .. round - 1}
           : round \in 1 .. last}
Earlier == Messages(1, Rounds)
Later   == Messages(2, Rounds + LongestRun + 2)  \* Beyond any round that it sits out.

Fresh == New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0, source |-> 0])
Give(s, input) == Handle(s, 0, input, {})

Needs(message) == message.target.round - (IF message.kind = "finalize" THEN 0 ELSE 1)

BareQuorums == {some \in SUBSET Peers : Cardinality(some \cup Byzantine) + 1 = Quorum}

(* It has signed something. By S8 a quorum had voted in the round before,   *)
(* and by S9 a quorum keeps a block as high as the source. If there were    *)
(* entry votes, the peers know least when they came from the same voters.   *)
Init ==
    \E message \in Earlier, voters \in BareQuorums \cup {{}}, keepers \in BareQuorums :
    \E held \in {0, message.source.round}, entered \in {0} \cup (IF message.kind = "justify" THEN {message.target.round} ELSE {}) :
        /\ Rule("S8 nothing is signed in a round until the one before has a synced certificate", voters \in BareQuorums)
        /\ IsHeld([Fresh EXCEPT !.held = held], message)
        /\ message.kind = "justify" => IsLetIn([Fresh EXCEPT !.held = held, !.admission = [round |-> entered]], message.target.round)
        /\ synced = [peer \in Peers |->
                        LET head == IF peer \in keepers THEN held ELSE 0
                        IN  [head |-> head, round |-> Max(head, IF peer \in voters THEN Max(Needs(message) - LongestRun, entered - 1) ELSE 0)]]
        /\ signed = message /\ record = MarksOf(message) /\ mirror = NoMarks /\ rules = Fresh /\ disk = "same"

IsAllowed(message) == MaySign(rules) /\ record # None /\ Permits(Higher(record, rules.floor), message)

(* The oldest copy is the worst one. Beside a mirror it is as good as the   *)
(* newest, which Mirror.tla shows.                                          *)
Restart ==
    /\ rules' = Fresh /\ UNCHANGED <<synced, signed>>
    /\ \/ mirror' \in {mirror, None} /\ UNCHANGED <<record, disk>>
       \/ "empty" \in Disks /\ record' = None /\ mirror' = None /\ disk' = "empty"
       \/ "founded" \in Disks /\ record' = None /\ mirror' = None /\ disk' = "founded"  \* Wiped, and set up as a late founder's.
       \/ "old" \in Disks /\ record' = NoMarks /\ mirror' = None /\ disk' = "old"

Learn == rules.round <= Rounds /\ rules' = Give(rules, <<"Skipped", rules.round>>)

Nothing == [head |-> 0, round |-> 0]

(* The nonce means that an answer is given after the start. It comes with   *)
(* the highest justify certificate, and the highest skip certificate.       *)
Answer(from, known, standing) ==
    LET shown == Give(rules, <<"Certified", JustifyVote(Genesis, Checkpoint(known.head, 0))>>)
    IN  rules' = Give(Give(shown, <<"Skipped", known.round>>), <<"Answer", [from |-> from, standing |-> standing, took_ms |-> 0, run |-> 0, turn |-> rules.turn]>>)

Answers ==
    \/ \E from \in Byzantine \ DOMAIN rules.answers : Answer(from, Nothing, <<"Stalled", 0>>)
    \/ \E peer \in Peers :
        \/ {"L12 only those with a record count", "peers keep their stores"} \cap Dropped # {} /\ Answer(peer, Nothing, <<"NoRecord">>)
        \/ \E known \in {synced[peer]} \cup (IF Rule("L12 the nonce", FALSE) THEN {Nothing} ELSE {}) :
              Answer(peer, known, <<"Moving">>) \/ Answer(peer, known, <<"Stalled", known.head>>)

Mirrored == IF record = None \/ mirror = None THEN None ELSE Higher(record, mirror)

GoOnAt(head) ==
    \E held \in {0, head} :
    \E s \in {Start([rules EXCEPT !.actions = <<>>, !.held = held],
                    [marks |-> record, mirrored |-> Mirrored, is_sure |-> "remote" \in Disks /\ Mirrored # None, is_remote |-> "remote" \in Disks, takes_risk |-> TRUE, was_image |-> FALSE, may_have_successors |-> FALSE, is_late_founder |-> disk = "founded",
                     voted |-> <<>>, skipped |-> 0, kept |-> 0, synced_round |-> rules.round,
                     is_executing |-> FALSE, is_slow |-> FALSE, head |-> [checkpoint |-> Checkpoint(head, 0), is_kept |-> TRUE]])} :
        /\ rules' = s /\ UNCHANGED <<synced, signed, disk>>
        /\ record' = IF MaySign(s) /\ (s.actions[1][1] = "Rejoin" \/ record = None)
                     THEN Higher(IF record = None THEN NoMarks ELSE record, s.floor) ELSE record
        /\ mirror' = IF ~MaySign(s) \/ mirror # None THEN mirror
                     ELSE IF Rule("the mirror is given the floor", FALSE) THEN NoMarks ELSE s.floor

(* Its own signature turns up on something that its record lacks.           *)
Show ==
    /\ record # None /\ Higher(record, MarksOf(signed)) # record
    /\ record' = None /\ rules' = Give(rules, <<"StartOver">>) /\ disk' = "empty" /\ UNCHANGED <<mirror, synced, signed>>

Next ==
    \/ Restart \/ Show
    \/ ~MaySign(rules) /\ (Learn \/ Answers) /\ UNCHANGED <<record, mirror, synced, signed, disk>>
    \/ ~MaySign(rules) /\ \E head \in 0 .. rules.round - 1 : GoOnAt(head)

(* All that L12 goes by. Peers have no names, and of the stored marks it    *)
(* matters only how far they fall short of what was signed.                 *)
View ==
    LET Of(peer) == <<IF peer \in Peers THEN synced[peer] ELSE None,
                      IF MaySign(rules) \/ peer \notin DOMAIN rules.answers THEN None ELSE <<rules.answers[peer], peer \in UncountedBy(rules, AnyHead)>>>>
        Capped(marks) == IF marks = None THEN None ELSE [field \in DOMAIN marks |-> Min(marks[field], MarksOf(signed)[field])]
    IN  <<Capped(record), Capped(mirror), signed, disk,
          IF MaySign(rules) THEN rules.floor ELSE <<rules.round, rules.justified, rules.last_signed, IF record = None THEN rules.bar ELSE None>>,
          {<<Of(peer), Cardinality({other \in Validators : Of(other) = Of(peer)})>> : peer \in Validators}>>

NeverSlashable == \A later \in Later : IsAllowed(later) => ~Offence(signed, later)

(* Must fail: one that has forgotten a lock does get to vote again.         *)
NeverBack == ~(disk # "same" /\ signed.source.round > 0 /\ \E later \in Later : later.kind = "justify" /\ IsAllowed(later))

(* Must fail: with its mirror, a resumer finalizes what it has justified.   *)
NeverFinalizes ==
    ~(signed.kind = "justify" /\ rules.round = signed.target.round + 1 /\ IsAllowed(FinalizeVote(signed.target)) /\ rules.floor.proposal = rules.round)

(* Must fail: a remote signer's node signs with no answer at all.           *)
NeverTakesOver == ~(MaySign(rules) /\ DOMAIN rules.answers = {})

(* Must fail: one with no record rejoins with its lock below its head.      *)
NeverLocksLower == ~(disk = "empty" /\ MaySign(rules) /\ rules.floor.source < 2 * rules.head)

(* Replacements. All but the first four are for broken variants.            *)
Always(s, timer, time) == TRUE
Unchanged(s, time)     == s
Nobody(round)          == 1
Nobodies(beat)         == <<1>>
OneSooner(s)           == s.round + LongestRun - 1
OneLess(last)          == last - LongestRun - 1
OneMore(last)          == last - LongestRun + 1
OnlyHeld(s)            == Min(s.held, s.head)
OneFewer(s)            == Quorum - 1
NoSource(head, target, led) == Marks(0, target, led)
=============================================================================
