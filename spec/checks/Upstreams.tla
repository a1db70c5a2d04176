------------------------------ MODULE Upstreams ------------------------------
(* The same for a follower, which no quorum answers. This is its rule, as   *)
(* in crates/replica/src/challenges/mod.rs. It reads no clock.              *)
(*                                                                          *)
(* An upstream is well, or cut off at an old block, or lies by showing any  *)
(* final block that it likes, and naming any block as the end of a trail.   *)
(* Each may be silent for any time, and all may lie. Any leader may leave   *)
(* the challenge out. Hashes are ideal: a trail leads from a challenge only *)
(* to the stamp of a block that it went into.                               *)
EXTENDS Rules

CONSTANTS Before,  \* The last round that was final when the follower started.
          Rounds

VARIABLES kinds, final,
          isPassed,  \* The challenge has reached a leader.
          stamped,   \* The rounds whose blocks it went into.
          answers,   \* The round that each upstream's trail is said to lead to.
          reported

Upstreams == 1 .. N

Init ==
    /\ kinds \in [Upstreams -> {"well", "cut off", "lies"}]
    /\ stamped \in {old \in SUBSET (1 .. Before) : Rule("a challenge cannot be foreseen", old = {})}
    /\ final = Before /\ isPassed = FALSE /\ answers = [u \in Upstreams |-> None] /\ reported = 0

Shows(u) == CASE kinds[u] = "well" -> {final} [] kinds[u] = "cut off" -> {1} [] OTHER -> 0 .. final

Names(u) == CASE kinds[u] = "well" -> stamped [] kinds[u] = "cut off" -> {} [] OTHER -> 1 .. Rounds

Finalize ==
    /\ final < Rounds /\ final' = final + 1
    /\ stamped' = stamped \/ (isPassed /\ stamped' = stamped \cup {final + 1})
    /\ UNCHANGED <<isPassed, answers, reported>>

Serve(u) ==
    /\ UNCHANGED <<final, stamped>>
    /\ \/ kinds[u] # "cut off" /\ isPassed' = TRUE /\ UNCHANGED <<answers, reported>>
       \/ \E round \in Names(u) : answers' = [answers EXCEPT ![u] = round] /\ UNCHANGED <<isPassed, reported>>
       \/ \E round \in Shows(u) : reported' = Max(reported, round) /\ UNCHANGED <<isPassed, answers>>

Next == UNCHANGED kinds /\ (Finalize \/ \E u \in Upstreams : Serve(u))

Heard == {u \in Upstreams : answers[u] # None}

IsCurrent ==
    \E u \in Heard :
        /\ Rule("the trail leads to the stamp", answers[u] \in stamped)
        /\ Rule("the stamped block is reported", answers[u] <= reported)

NeverFromThePast == IsCurrent => reported >= Before

(* Whatever the others say, one that is well is enough.                     *)
OneIsEnough == \A u \in Heard : kinds[u] = "well" /\ reported = final => IsCurrent

(* Must fail: a dead upstream does not keep it from answering.              *)
NeverWithoutAll == IsCurrent => Heard = Upstreams
=============================================================================
