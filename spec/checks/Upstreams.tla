------------------------------ MODULE Upstreams ------------------------------
(* The same for a follower, which no quorum answers. This is its rule, as   *)
(* in crates/replica/src/sync/upstreams.rs.                                 *)
(*                                                                          *)
(* An upstream is well, or cut off at an old block, or lies by showing any  *)
(* final block that it likes. Each may be silent for any time. If one lies, *)
(* another is well, and the follower's clock is not behind.                 *)
EXTENDS Rules

CONSTANTS Before,  \* The last round that was final when the follower started.
          Rounds

VARIABLES kinds, final,
          first,    \* The round in each upstream's first answer.
          latest,   \* The highest in any later one.
          reported

Upstreams == 1 .. N

Init ==
    /\ kinds \in {it \in [Upstreams -> {"well", "cut off", "lies"}] : \A u \in Upstreams : it[u] = "lies" => \E w \in Upstreams : it[w] = "well"}
    /\ final = Before /\ first = [u \in Upstreams |-> None] /\ latest = 0 /\ reported = 0

Shows(u) == CASE kinds[u] = "well" -> {final} [] kinds[u] = "cut off" -> {1} [] OTHER -> 0 .. final

Answer(u, round) ==
    IF first[u] = None THEN first' = [first EXCEPT ![u] = round] /\ UNCHANGED latest
    ELSE latest' = Max(latest, round) /\ UNCHANGED first

Next ==
    /\ UNCHANGED kinds
    /\ \/ final' = Min(final + 1, Rounds) /\ UNCHANGED <<first, latest, reported>>
       \/ \E u \in Upstreams : \E round \in Shows(u) :
              \/ Answer(u, round) /\ UNCHANGED <<final, reported>>
              \/ reported' = Max(reported, round) /\ UNCHANGED <<final, first, latest>>

Heard == {u \in Upstreams : first[u] # None}

(* By the clock, a block that was made after the start is known as such.    *)
IsCurrent ==
    /\ Heard # {}
    /\ \A u \in Heard : first[u] <= reported
    /\ Rule("an upstream is seen to move on", \A u \in Heard : first[u] < Min(latest, reported))
    /\ Rule("all upstreams answer, or a new block is final", Heard = Upstreams \/ reported > Before)

NeverFromThePast == IsCurrent => reported >= Before

(* Must fail: a dead upstream does not keep it from answering.              *)
NeverWithoutAll == IsCurrent => Heard = Upstreams
=============================================================================
