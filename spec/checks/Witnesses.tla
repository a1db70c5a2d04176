------------------------------ MODULE Witnesses ------------------------------
(* Waiting for witnesses (L12) hides nothing from a starter, however many   *)
(* disks are old. Holding.tla and Answering.tla need just that: the answers *)
(* are as high as the certificates and heads that a quorum had when the     *)
(* start began (S8 to S10).                                                 *)
(*                                                                          *)
(* Every honest validator reboots, is restored or wiped, asks and becomes   *)
(* sure, any number of times. Its votes outlive its disk, and its answers   *)
(* its run. A restored disk shows nothing until it is sure. Liars sign      *)
(* everything, and have answered as sure, with nothing. One validator asks  *)
(* at a time. The next epoch is this model anew: it begins with nobody sure *)
(* who has forgotten that it was there.                                     *)
EXTENDS Rules, TLC

CONSTANTS Honest, Rounds, LongestRun,
          Closing,  \* The round of the block that closes the epoch.
          Slack,    \* A starter needs N - Quorum + Slack witnesses.
          Ways      \* Which of "skips", "everyone" and "vouching" there are.

VARIABLES nodes,    \* For each: the most that it has ever voted on, its stage, and whether its disk has gone back.
          start,    \* What the one that asks has gathered, or None.
          last      \* What the last step showed.

Symmetry == Permutations(Honest)
Liars    == N - Cardinality(Honest)

(* The highest round that a quorum has reached.                             *)
OfQuorum(field) ==
    CHOOSE round \in 0 .. Rounds : \A other \in 0 .. Rounds :
        (Cardinality({v \in Honest : nodes[v][field] >= other}) + Liars >= Quorum) = (other <= round)

Held  == OfQuorum("head")
Ended == Min(Rounds, OfQuorum("certificate") + LongestRun)

SureFrom(certificate) == certificate + 1 + LongestRun

Init == /\ nodes = [v \in Honest |-> [certificate |-> 0, head |-> 0, has_crossed |-> FALSE, stage |-> "sure", from |-> 0, forgot |-> 0, is_old |-> FALSE]]
        /\ start = None /\ last = "nothing"

Vote(v) ==
    /\ nodes[v].stage # "waiting"
    /\ \/ "skips" \in Ways /\ nodes[v].certificate < Ended /\ nodes' = [nodes EXCEPT ![v].certificate = @ + 1]
       \/ nodes[v].head < Ended /\ nodes' = [nodes EXCEPT ![v].head = @ + 1, ![v].certificate = Max(@, nodes[v].head + 1)]
       \/ Min(Held, nodes[v].head) >= Closing /\ nodes' = [nodes EXCEPT ![v].has_crossed = TRUE]

Reboot(v) ==
    \E isOld \in {TRUE} \cup (IF Ways \subseteq {"skips"} THEN {} ELSE {nodes[v].is_old}) :
        /\ nodes' = [nodes EXCEPT ![v].stage = "waiting", ![v].from = 0, ![v].forgot = 0, ![v].is_old = isOld]
        /\ "everyone" \in Ways => Rule("assumed: no quorum forgets at once", Cardinality({w \in Honest : nodes'[w].is_old}) + Liars < Quorum)
        /\ start' = IF start = None \/ start.who = v THEN None
                    ELSE IF Rule("from the same run", FALSE) THEN start ELSE [start EXCEPT !.runs = @ \ {v}]

(* Its disk has a held block of this round. `forgot` is the highest round   *)
(* that an earlier life had reached, and above all others after a handover. *)
CatchUp(v, from, forgot, round) ==
    /\ Rule("it is sure only at a held head", round \in from .. Held)
    /\ Rule("it is sure only in an open epoch", round < Closing)
    /\ nodes' = [nodes EXCEPT ![v] = [@ EXCEPT !.stage = "sure", !.from = 0, !.forgot = 0, !.is_old = FALSE,
                                               !.head = Max(@, round), !.certificate = Max(@, round)]]
    /\ last' = IF ~nodes[v].is_old THEN "nothing" ELSE IF round >= forgot THEN "sure again" ELSE "wrongly sure"

Reached(v) == IF nodes[v].has_crossed THEN Rounds + 1 ELSE nodes[v].certificate

Vouch(v) ==
    /\ "vouching" \in Ways /\ Rule("assumed: operators vouch truly", ~nodes[v].is_old)
    /\ nodes' = [nodes EXCEPT ![v].stage = "sure", ![v].from = 0, ![v].forgot = 0]
    /\ last' = IF nodes[v].is_old /\ Reached(v) > 0 THEN "wrongly sure" ELSE "nothing"
    /\ start' = IF start # None /\ start.who = v THEN None ELSE start

-----------------------------------------------------------------------------
Ask(v) ==
    /\ start = None /\ nodes[v].stage = "waiting"
    /\ start' = [who |-> v, owed |-> <<OfQuorum("certificate"), Held>>,
                 certificate |-> IF nodes[v].is_old THEN 0 ELSE nodes[v].certificate, head |-> IF nodes[v].is_old THEN 0 ELSE nodes[v].head,
                 sure |-> {}, moving |-> {}, runs |-> {}, again |-> {}]

(* One in the next epoch gives no answer in this one. A first answer from a *)
(* run begins a turn.                                                       *)
Answer(peer) ==
    LET it    == nodes[peer]
        shown == IF it.is_old THEN start ELSE [start EXCEPT !.certificate = Max(@, it.certificate)]
        named == IF it.is_old THEN start ELSE [shown EXCEPT !.head = Max(@, it.head)]
    IN  /\ start # None /\ peer \notin start.sure \cup {start.who} /\ (it.has_crossed => it.is_old)
        /\ IF it.stage = "sure"
           THEN start' \in {[named EXCEPT !.sure = @ \cup {peer}, !.moving = @ \ {peer}], [shown EXCEPT !.moving = @ \cup {peer}]}
           ELSE IF Rule("the unsure answer twice", peer \in start.runs) THEN start' = [named EXCEPT !.again = @ \cup {peer}]
           ELSE start' = [start EXCEPT !.runs = @ \cup {peer}, !.again = {}]

IsWitnessedBy(sure) ==
    \/ Cardinality(sure) + Liars >= N - Quorum + Slack
    \/ "everyone" \in Ways /\ sure \cup start.again = Honest \ {start.who}

Hides(head) == start.certificate < start.owed[1] \/ head < start.owed[2]

Resume ==
    /\ IsWitnessedBy(start.sure \cup (IF Rule("only an answer with a head counts for resuming", FALSE) THEN start.moving ELSE {}))
    /\ LET from == Min(SureFrom(start.certificate), Rounds + 1)  \* What it forgot matters only if it can be sure below that.
           forgot == IF Rule("it is sure only at a held head", Reached(start.who) > from) THEN Reached(start.who) ELSE 0
       IN  nodes' = [nodes EXCEPT ![start.who].stage = "resumed", ![start.who].from = from, ![start.who].forgot = forgot]
    /\ last' = IF Hides(start.head) THEN "hidden" ELSE "nothing"

Rejoin ==
    /\ IsWitnessedBy(start.sure \cup start.moving)
    /\ \E round \in SureFrom(start.certificate) .. Held :
          IF Hides(round) THEN last' = "hidden" /\ UNCHANGED nodes ELSE CatchUp(start.who, round, Reached(start.who), round)

Next ==
    \/ start # None /\ (Resume \/ Rejoin) /\ start' = None
    \/ \E v \in Honest :
          \/ last' = "nothing" /\ (Reboot(v) \/ (Vote(v) /\ UNCHANGED start) \/ ((Ask(v) \/ Answer(v)) /\ UNCHANGED nodes))
          \/ nodes[v].stage = "resumed" /\ UNCHANGED start /\ \E round \in 0 .. Rounds : CatchUp(v, nodes[v].from, nodes[v].forgot, round)
          \/ Vouch(v)

NothingIsHidden == last # "hidden"
SureIsCurrent   == last # "wrongly sure"

(* Must fail.                                                               *)
NeverSureAgain == last # "sure again"

(* With no skipped rounds this is enough, and saves rounds. With them it is *)
(* broken.                                                                  *)
OneOn(certificate) == Min(certificate + 1, Rounds)
=============================================================================
