----------------------------- MODULE Definitions -----------------------------
(* `cargo xtask proof` writes what the Rust makes of some small cases as the*)
(* module Cases. Rules.tla must give the same, and so must Definitions.v.   *)
EXTENDS Cases

Sized(n) == INSTANCE Rules WITH N <- n

ASSUME \A i \in DOMAIN Sizes : Quorums[i] = <<Sized(Sizes[i])!Quorum, Sized(Sizes[i])!Third>>
ASSUME \A i, j \in DOMAIN Votes : Conflicts[i][j] = Conflict(Votes[i], Votes[j])
ASSUME \A i \in DOMAIN SomeMarks, j \in DOMAIN Votes :
          /\ Permitted[i][j] = Permits(SomeMarks[i], Votes[j])
          /\ Raised[i][j] = Higher(SomeMarks[i], MarksOf(Votes[j]))
=============================================================================
