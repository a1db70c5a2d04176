----------------------------- MODULE Definitions -----------------------------
(* `cargo xtask proof` writes what the Rust makes of some small cases as the*)
(* module Cases. Rules.tla must give the same, and so must Definitions.v.   *)
EXTENDS Cases, Headers

ASSUME \A i \in DOMAIN Sizes : Quorums[i] = <<TwoThirdsOf(Sizes[i]), ThirdOf(Sizes[i])>>
ASSUME \A i, j \in DOMAIN Votes : Conflicts[i][j] = Conflict(Votes[i], Votes[j])
ASSUME \A i, j \in DOMAIN Blocks : DoubleProposals[i][j] = Offence(Proposal(Genesis, Blocks[i]), Proposal(Genesis, Blocks[j]))
ASSUME \A i \in DOMAIN Links : WellFormed[i] = (SourceNumber(Links[i]) < TargetNumber(Links[i]))
ASSUME \A i \in DOMAIN Crowds : LET isQuorum == HasQuorum([signers |-> Crowds[i]]) IN Verified[i] = <<isQuorum, isQuorum, isQuorum, Crowds[i] # {}>>
ASSUME \A i, j \in DOMAIN Crowds :
          LET a == [signers |-> Crowds[i]]  b == [signers |-> Crowds[j]]
          IN  Accused[i][j] = <<Culprits(a, b), Culprits(a, b) # {}, HasQuorum(a) /\ HasQuorum(b)>>
ASSUME \A i \in DOMAIN SomeHeaders :
          LET header == SomeHeaders[i][1]
          IN  SomeHeaders[i][2] = <<IsWellFormedHeader(header), Continues(header, SomeParent), Continues(header, None)>>
ASSUME \A i \in DOMAIN SomeMarks, j \in DOMAIN Votes :
          /\ Permitted[i][j] = Permits(SomeMarks[i], Votes[j])
          /\ Raised[i][j] = Higher(SomeMarks[i], MarksOf(Votes[j]))
=============================================================================
