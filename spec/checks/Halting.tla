------------------------------- MODULE Halting -------------------------------
(* Which forks halt (E13)? Two quorums of the founders contradict each      *)
(* other. The set then changes in every way that E12 allows, and each epoch *)
(* takes its usual time or none. This is Spent.tla's test, made handover by *)
(* handover. A key has one seat in its life, so keys are only counted.      *)
EXTENDS Spent
CONSTANT Largest  \* The most members that a set may have.

VARIABLES culprits, innocents, newcomers,   \* How many of each have a seat. The first two are founders.
          handovers, time,                  \* Since the culprits last became few, up to Frozen.
          spent, wasSpent                   \* In this epoch, and in the one before.

Frozen == FrozenEpochs
Size   == culprits + innocents + newcomers
Left   == N - culprits - innocents
Few    == AreFew(culprits, Size)
IsDue  == Rule("a fork halts while its culprits are a third", Few) /\ (HaveThawed(handovers, time, 1) \/ IsOutlived(N, Left, Size))

Init == /\ culprits \in Third..N /\ innocents = N - culprits /\ newcomers = 0
        /\ handovers = 0 /\ time = 0 /\ spent = FALSE /\ wasSpent = FALSE

Count(sofar, more) == IF ~(Few /\ Few') THEN 0 ELSE IF sofar + more > Frozen THEN Frozen ELSE sofar + more

Next == \E c, i, n, sits \in {0, 1}, took \in {0, 1, Frozen} :
    /\ c + i + n <= 1 /\ c <= culprits /\ i <= innocents /\ n <= newcomers
    /\ culprits' = culprits - c /\ innocents' = innocents - i /\ newcomers' = newcomers - n + sits
    /\ Size' <= Largest /\ (Size' >= 4 \/ Size' >= Size)
    /\ handovers' = Count(handovers, 1) /\ time' = Count(time, took)
    /\ spent' = (IsDue' \/ (spent /\ ~Rule("a spent fork stays spent", FALSE))) /\ wasSpent' = spent

(* A fork ceases to halt only when under a third of the set has signed it.  *)
AThirdHalts == spent /\ ~wasSpent => Few
(* That of a large set does so only once its leavers' deposits have thawed. *)
FrozenKeysHalt == spent /\ ~wasSpent => handovers = Frozen /\ time = Frozen
FrozenKeysOfALargeSetHalt == N >= LargeSet => FrozenKeysHalt
StaysSpent == wasSpent => spent
(* To halt takes a third of a recent set.                                   *)
ThawedKeysHaltNobody == handovers = Frozen /\ time = Frozen => spent
(* Nor can the founders of a small set halt it once they have all left.     *)
ReplacedKeysHaltNobody == N < LargeSet /\ Left = N => spent
(* B656: this does not hold. No test has both it and FrozenKeysHalt.        *)
OnlyAThirdHalts == Few => spent
===============================================================================
