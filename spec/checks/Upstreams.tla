------------------------------ MODULE Upstreams ------------------------------
(* The same for a follower, which no quorum answers. This is its rule, as   *)
(* in crates/replica/src/sync/upstreams.rs.                                 *)
(*                                                                          *)
(* An upstream is well, or cut off at an old block, or lies by showing any  *)
(* final block that it likes. Each may be silent for any time. If one lies, *)
(* another is well, and the follower's clock is not behind. Those that are  *)
(* cut off may gain old blocks, but in fewer than Moves slots.              *)
EXTENDS Rules

CONSTANTS Before,  \* The last round that was final when the follower started.
          Rounds,
          Moves

VARIABLES kinds, final,
          first,    \* The round in each upstream's first answer.
          latest,   \* The highest in any later one.
          moves,    \* How often an answer was further than all before it.
          reported

Upstreams == 1 .. N

Init ==
    /\ kinds \in {it \in [Upstreams -> {"well", "cut off", "lies"}] : \A u \in Upstreams : it[u] = "lies" => \E w \in Upstreams : it[w] = "well"}
    /\ final = Before /\ first = [u \in Upstreams |-> None] /\ latest = 0 /\ moves = 0 /\ reported = 0

Shows(u) == CASE kinds[u] = "well" -> {final} [] kinds[u] = "cut off" -> 1 .. Moves [] OTHER -> 0 .. final

Heard == {u \in Upstreams : first[u] # None}

Answer(u, round) ==
    IF first[u] = None THEN first' = [first EXCEPT ![u] = round] /\ UNCHANGED <<latest, moves>>
    ELSE /\ latest' = Max(latest, round) /\ UNCHANGED first
         /\ moves' = IF latest < round /\ \A w \in Heard : first[w] < round THEN Min(moves + 1, Moves) ELSE moves

Next ==
    /\ UNCHANGED kinds
    /\ \/ final' = Min(final + 1, Rounds) /\ UNCHANGED <<first, latest, moves, reported>>
       \/ \E u \in Upstreams : \E round \in Shows(u) :
              \/ Answer(u, round) /\ UNCHANGED <<final, reported>>
              \/ reported' = Max(reported, round) /\ UNCHANGED <<final, first, latest, moves>>

(* By the clock, a block that was made after the start is known as such.    *)
IsCurrent ==
    /\ Heard # {}
    /\ \A u \in Heard : first[u] <= reported
    /\ Rule("an upstream is seen to move on", \A u \in Heard : first[u] < Min(latest, reported))
    /\ Rule("all upstreams answer, or a new block is final", Heard = Upstreams \/ reported > Before)
    /\ Rule("they keep moving, or a new block is final", moves = Moves \/ reported > Before)

NeverFromThePast == IsCurrent => reported >= Before

(* Must fail: a dead upstream does not keep it from answering.              *)
NeverWithoutAll == IsCurrent => Heard = Upstreams
=============================================================================
