------------------------------ MODULE Answering ------------------------------
(* A validator that has started answers no client from before a block that  *)
(* was final by then. It takes its bar by L12 of Validator.tla.             *)
(*                                                                          *)
(* Block 1 is final. Each honest voter keeps its justify certificate (S7),  *)
(* and nobody need have the finalize certificate any more. The other honest *)
(* validators lag. Any number of disks are empty, its own too.              *)
EXTENDS Validator

CONSTANT Peers   \* The other honest validators. This one is 0, and the rest are Byzantine.

VARIABLES rules,
          voters,  \* The honest validators that voted to finalize block 1.
          empty,   \* The peers that have lost their stores since, with their records or without.
          disk     \* Its own: "same", "empty", or "record" if only that is left.

Byzantine == Validators \ (Peers \cup {0})
Block     == Checkpoint(1, 1)
HasVoted  == 0 \in voters
Give(s, input) == Handle(s, 0, input, {})

Init ==
    /\ voters \in {some \in SUBSET (Peers \cup {0}) : Cardinality(some \cup Byzantine) >= Quorum}
    /\ empty \in SUBSET Peers /\ disk \in {"same", "empty", "record"}
    /\ rules = New(0, 0, [justified |-> IF HasVoted /\ disk = "same" THEN 1 ELSE 0, finalized |-> 0, skipped |-> 0, source |-> 0])

Answer(from, knows, standing) ==
    LET told == IF knows THEN Give(rules, <<"Certified", JustifyVote(Genesis, Block)>>) ELSE rules
    IN  rules' = Give(told, <<"Answer", [from |-> from, standing |-> standing, took_ms |-> 0, run |-> 0, turn |-> rules.turn]>>)

Record == IF disk = "empty" THEN None ELSE IF HasVoted THEN MarksOf(FinalizeVote(Block)) ELSE NoMarks

Polled ==
    \E mirrored \in {None, Record}, risk, remote \in BOOLEAN : rules' = Give(rules, <<"Poll",
        [marks |-> Record, mirrored |-> mirrored, is_sure |-> mirrored # None, is_remote |-> remote, takes_risk |-> risk, was_image |-> FALSE, may_have_successors |-> FALSE, is_late_founder |-> FALSE, voted |-> <<>>, kept |-> 0,
         skipped |-> 0, synced_round |-> rules.round, justified |-> <<>>, proposed |-> None, is_executing |-> FALSE, is_slow |-> FALSE, waiting_bytes |-> 0,
         head |-> [checkpoint |-> Genesis, beat |-> 0, bytes |-> 0, is_kept |-> TRUE]]>>)

Next ==
    /\ rules.bar = None /\ UNCHANGED <<voters, empty, disk>>
    /\ \/ Polled
       \/ \E from \in Byzantine : Answer(from, FALSE, <<"Stalled", 0>>)
       \/ \E from \in empty : Answer(from, FALSE, <<"NoRecord">>)
       \/ \E from \in Peers \ empty : Answer(from, from \in voters, <<"Stalled", IF from \in voters THEN 1 ELSE 0>>)
       \/ UNCHANGED rules

View == <<MaySign(rules), rules.last_signed # None, rules.answers, DOMAIN rules.again, rules.justified, rules.bar, voters, empty, disk>>

NeverFromThePast == rules.bar # None => rules.bar >= 1

(* Must fail: an empty disk does get to answer.                             *)
NeverAnswers == ~(disk = "empty" /\ rules.bar # None)

Always(s, timer, time) == TRUE
Unchanged(s, time)     == s
Nobody(round)          == 1
Nobodies(beat)         == <<1>>
=============================================================================
