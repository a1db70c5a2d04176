------------------------------ MODULE Restarts ------------------------------
(* An honest validator is never slashable, though its disk is wiped or put  *)
(* back to an old copy. It starts by L12 of Validator.tla, any number of    *)
(* times. The rest allows more than the protocol does, so a pass carries    *)
(* over:                                                                    *)
(*  - Every timer has run out whenever it is looked at, whatever the clock. *)
(*  - Once started, it signs anything that its marks and S8 permit.         *)
(*  - It and the Byzantine have voted in every round, and each peer a whole *)
(*    run after its highest certificate. It may be shown any certificate.   *)
(*  - A peer may say at any time that it is stalled, or has no record.      *)
(* An offence takes two signatures, so only one is remembered. Leaving out  *)
(* the others only lowers the marks, which permits more. So do lower        *)
(* certificates in the answers.                                             *)
EXTENDS Validator

CONSTANTS Peers,   \* The other honest validators. This one is 0, and the rest are Byzantine.
          Rounds,  \* The last round.
          Disks    \* What can happen to the disk: a subset of {"empty", "old"}.

VARIABLES rules,   \* Its state, as in Validator.tla.
          record,  \* The marks on its disk, or None.
          synced,  \* For each peer: a round of which it must hold a certificate.
          signed,  \* One thing that it signed, or {} once the case that is left excuses that.
          disk     \* What has happened to its disk since, and has not been found out.

Byzantine == Validators \ (Peers \cup {0})

(* Two finalize votes for one round take a fork, which is another matter.   *)
Messages(hash) ==
    UNION {{FinalizeVote(Checkpoint(round, 0)), Proposal(Genesis, Checkpoint(round, hash))}
           \cup {JustifyVote(Checkpoint(source, 0), Checkpoint(round, hash)) : source \in 0 .. round - 1}
           : round \in 1 .. Rounds}
Earlier == Messages(1)
Later   == Messages(2)

Fresh == New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0])
Give(s, input) == Handle(s, 0, input, {})

Needs(message) == message.target.round - (IF message.kind = "finalize" THEN 0 ELSE 1)

(* It has signed something. By S8 a quorum had voted in the round before.   *)
Init ==
    \E message \in Earlier, voters \in SUBSET Peers :
        /\ Rule("S8 nothing is signed in a round until the one before has a synced certificate",
                Cardinality(voters \cup Byzantine) + 1 >= Quorum)
        /\ synced = [peer \in Peers |-> IF peer \in voters THEN Max(0, Needs(message) - LongestRun) ELSE 0]
        /\ signed = {message} /\ record = MarksOf(message) /\ rules = Fresh /\ disk = "same"

IsAllowed(message) == MaySign(rules) /\ record # None /\ Permits(Higher(record, rules.floor), message)

(* The oldest copy is the worst one.                                        *)
Restart ==
    /\ rules' = Fresh /\ UNCHANGED <<synced, signed>>
    /\ \/ UNCHANGED <<record, disk>>
       \/ "empty" \in Disks /\ record' = None /\ disk' = "empty"
       \/ "old" \in Disks /\ record' = NoMarks /\ disk' = "old"

Learn == rules.round <= Rounds /\ rules' = Give(rules, <<"Skipped", rules.round>>)

(* The nonce means that an answer is given after the start.                 *)
Answer(from, round, standing) ==
    rules' = Give(Give(rules, <<"Skipped", round>>), <<"Answer", [from |-> from, standing |-> standing]>>)

Answers ==
    \/ \E from \in Byzantine \ DOMAIN rules.answers : Answer(from, 0, <<"Stalled", 0>>)
    \/ \E peer \in Peers :
        \/ "L12 only those with a record count" \in Dropped /\ Answer(peer, 0, <<"NoRecord">>)
        \/ \E round \in {synced[peer]} \cup (IF Rule("L12 the nonce", FALSE) THEN {0} ELSE {}) :
              Answer(peer, round, <<"Moving">>) \/ \E head \in 0 .. Max(round, rules.round - 1) : Answer(peer, round, <<"Stalled", head>>)

(* The case that docs/protocol.md leaves open. The disk is an old copy, a   *)
(* quorum is stalled, and nobody has shown what was forgotten. Even then,   *)
(* it can only contradict what rests on a block above their heads, or on a  *)
(* certificate above theirs.                                                *)
IsLeft(message) ==
    LET IsBelow(standing) == /\ standing[1] = "Stalled"
                             /\ message.source.round > standing[2] \/ Needs(message) >= rules.round
    IN  /\ disk = "old" /\ "the case that is left" \notin Dropped
        /\ Cardinality({peer \in Peers \cap DOMAIN rules.answers : IsBelow(rules.answers[peer])}) + Cardinality(Byzantine) + 1 >= Quorum

GoOnAt(head) ==
    \E s \in {Start([rules EXCEPT !.actions = <<>>],
                    [marks |-> record, skipped |-> 0, synced_round |-> rules.round, is_executing |-> FALSE,
                     head |-> [checkpoint |-> Checkpoint(head, 0), is_kept |-> TRUE]])} :
        /\ rules' = s /\ UNCHANGED <<synced, disk>>
        /\ record' = IF MaySign(s) /\ (s.actions[1][1] = "Rejoin" \/ record = None)
                     THEN Higher(IF record = None THEN NoMarks ELSE record, s.floor) ELSE record
        /\ signed' = IF MaySign(s) /\ s.actions[1][1] = "Resume" THEN {message \in signed : ~IsLeft(message)} ELSE signed

(* Its own signature turns up on something that its record lacks.           *)
Show ==
    /\ record # None /\ \E message \in signed : Higher(record, MarksOf(message)) # record
    /\ disk' = "empty" /\ UNCHANGED <<synced, signed>>
    /\ IF "a record that is shown to be behind is lost" \in Dropped THEN UNCHANGED <<rules, record>>
       ELSE record' = None /\ rules' = Give(rules, <<"RecordLost">>)

Next ==
    \/ signed # {} /\ (Restart \/ Show)
    \/ ~MaySign(rules) /\ (Learn \/ Answers) /\ UNCHANGED <<record, synced, signed, disk>>
    \/ ~MaySign(rules) /\ \E head \in 0 .. rules.round - 1 : GoOnAt(head)

IsQuorumStalled ==
    Cardinality({peer \in Peers \cap DOMAIN rules.answers : rules.answers[peer][1] = "Stalled"}) + Cardinality(Byzantine) + 1 >= Quorum

(* All that L12 goes by. Peers have no names.                               *)
View ==
    LET Of(peer) == <<IF peer \in Peers THEN synced[peer] ELSE None,
                      IF MaySign(rules) \/ peer \notin DOMAIN rules.answers THEN None ELSE rules.answers[peer]>>
    IN  <<record, signed, disk, IF MaySign(rules) THEN <<rules.floor, IsQuorumStalled>> ELSE <<rules.round, rules.last_signed>>,
          {<<Of(peer), Cardinality({other \in Validators : Of(other) = Of(peer)})>> : peer \in Validators}>>

(* The rest of that case: the leader of the round that it has resumed in    *)
(* has signed two blocks.                                                   *)
IsSecondBlock(a, b) ==
    /\ disk = "old" /\ "the case that is left" \notin Dropped /\ a.kind = "justify" /\ b.kind = "justify"
    /\ a.target.round = b.target.round /\ rules.floor.proposal = a.target.round /\ IsQuorumStalled

NeverSlashable == \A a \in signed, b \in Later : Offence(a, b) /\ IsAllowed(b) => IsSecondBlock(a, b)

(* Must fail: a validator that lost its disk does get to vote again.        *)
NeverBack == ~(disk = "empty" /\ signed # {} /\ \E message \in Later : IsAllowed(message))

(* Replacements. The last three are for broken variants.                    *)
Always(s, timer, time) == TRUE
Unchanged(s, time)     == s
Nobody(round)          == 1
Nobodies(beat)         == <<1>>
OneSooner(s)           == s.round + LongestRun - 1
OneFewer(s)            == Quorum - 1
NoSource(head, target, led) == Marks(0, target, led)
=============================================================================
