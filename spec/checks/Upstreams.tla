------------------------------ MODULE Upstreams ------------------------------
(* The same for a follower, which no quorum answers. This is its rule, as   *)
(* in crates/replica/src/sync/upstreams.rs.                                 *)
(*                                                                          *)
(* An upstream is well, or cut off at an old block, or lies by showing any  *)
(* final block that it likes. Each may be silent for any time, and all may  *)
(* lie. The follower's clock may be ahead or behind. Time is counted in     *)
(* rounds, and the clock of one that has just started shows `since`.        *)
EXTENDS Rules

CONSTANTS Before,  \* The last round that was final when the follower started.
          Rounds

VARIABLES kinds, final, since,
          first,    \* The round in each upstream's first answer.
          latest,   \* The highest in any later one.
          reported

Upstreams == 1 .. N

Init ==
    /\ kinds \in [Upstreams -> {"well", "cut off", "lies"}] /\ since \in 0 .. Rounds
    /\ final = Before /\ first = [u \in Upstreams |-> None] /\ latest = 0 /\ reported = 0

Shows(u) == CASE kinds[u] = "well" -> {final} [] kinds[u] = "cut off" -> {1} [] OTHER -> 0 .. final

Heard == {u \in Upstreams : first[u] # None}

Answer(u, round) ==
    IF first[u] = None THEN first' = [first EXCEPT ![u] = round] /\ UNCHANGED latest
    ELSE latest' = Max(latest, round) /\ UNCHANGED first

Next ==
    /\ UNCHANGED <<kinds, since>>
    /\ \/ final' = Min(final + 1, Rounds) /\ UNCHANGED <<first, latest, reported>>
       \/ \E u \in Upstreams : \E round \in Shows(u) :
              \/ Answer(u, round) /\ UNCHANGED <<final, reported>>
              \/ reported' = Max(reported, round) /\ UNCHANGED <<final, first, latest>>

Clock == since + final - Before

(* The code also goes on doubting a clock that has passed an early block.   *)
IsCurrent ==
    /\ Heard # {}
    /\ \A u \in Heard : first[u] <= reported
    /\ Rule("an upstream is seen to move on", \A u \in Heard : first[u] < Min(latest, reported))
    /\ Rule("a new block is final", reported > since)
    /\ Rule("no block is from the future", reported <= Clock)

(* It takes both a slow clock and an upstream that shows old blocks anew.   *)
NeverFromThePast == IsCurrent /\ reported < Before => since < Before /\ \E u \in Upstreams : kinds[u] = "lies"

(* Even then they must be in step with that clock.                          *)
OnlyInStep == IsCurrent /\ reported < Before => reported \in since + 1 .. Clock

(* Must fail: that case remains, as B19.                                    *)
NeverWhateverTheClock == IsCurrent => reported >= Before

(* Must fail: a dead upstream does not keep it from answering.              *)
NeverWithoutAll == IsCurrent => Heard = Upstreams
=============================================================================
