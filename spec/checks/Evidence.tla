------------------------------ MODULE Evidence ------------------------------
(* What Forks leaves out: any certificates at all, on any number of         *)
(* branches, justified or not, with any quorum, reaching a node in any      *)
(* order. Comparing a new one with its neighbours alone misses nothing.     *)
EXTENDS Rules

CONSTANT Rounds  \* The last round.

VARIABLES held,     \* The certificates that the node has.
          culprits  \* For each pair that it found, the validators that the pair convicts.

Blocks == {Checkpoint(round, hash) : round \in 1 .. Rounds, hash \in 1 .. 2}

Votes == {FinalizeVote(block) : block \in Blocks}
         \cup {vote \in {JustifyVote(source, target) : source \in Blocks \cup {Genesis}, target \in Blocks}
               : vote.source.round < vote.target.round}

Certificates == {certificate \in [vote : Votes, signers : SUBSET Validators] : HasQuorum(certificate)}

Init == held = {} /\ culprits = {}

(* A node with evidence stops, so those states need no successors.          *)
Next ==
    /\ culprits = {}
    /\ \E new \in Certificates :
        /\ new.vote \notin VotesOf(held)
        /\ \E contradicted \in {Contradicted(VotesOf(held), new.vote)} :
              culprits' = {Culprits(old, new) : old \in {old \in held : old.vote \in contradicted}}
        /\ held' = held \cup {new}

(* Signers play no part until a pair is found, and Forks covers those.      *)
View == IF culprits = {} THEN <<VotesOf(held), {}>> ELSE <<{}, {Cardinality(set) : set \in culprits}>>

NoConflictIsMissed == culprits = {} => \A a, b \in VotesOf(held) : ~Conflict(a, b)

AccountableSafety ==
    /\ culprits = {} => ~Fork(VotesOf(held))
    /\ \A set \in culprits : Cardinality(set) >= Third

(* Replacement for a broken variant.                                        *)
OnlyEarlier(votes, vote) == {other \in votes : TargetNumber(other) <= TargetNumber(vote)}
=============================================================================
