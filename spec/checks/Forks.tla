------------------------------- MODULE Forks -------------------------------
(* Accountable safety, with every validator free to sign anything. Two      *)
(* branches grow from genesis, a whole certificate at a time, while one     *)
(* node runs the evidence procedure. README.md justifies the reductions.    *)
EXTENDS Rules

CONSTANT Rounds  \* The last round.

VARIABLES certificates,  \* All that were made.
          tips,          \* The last checkpoint of each branch.
          growing,       \* The branch that is growing: 1, 2, and 3 when both are final.
          evidence       \* The first pairs of certificates that the node found.

Quorums == {signers \in SUBSET Validators : Cardinality(signers) = Quorum}

Init == certificates = {} /\ tips = <<Genesis, Genesis>> /\ growing = 1 /\ evidence = {}

Certify(vote) ==
    \E contradicted \in {Contradicted(VotesOf(certificates), vote)}, new \in [vote : {vote}, signers : Quorums] :
        /\ certificates' = certificates \cup {new}
        /\ evidence' = IF evidence # {} THEN evidence
                       ELSE {<<old, new>> : old \in {old \in certificates : old.vote \in contradicted}}

Grow == \E round \in tips[growing].round + 1 .. Rounds :
    /\ tips' = [tips EXCEPT ![growing] = Checkpoint(round, growing)]
    /\ Certify(JustifyVote(tips[growing], tips'[growing]))
    /\ UNCHANGED growing

(* The second branch leaves the first at any of its checkpoints.            *)
Finish ==
    /\ tips[growing].hash = growing
    /\ Certify(FinalizeVote(tips[growing]))
    /\ growing' = growing + 1
    /\ IF growing = 2 THEN UNCHANGED tips
       ELSE \E root \in Justified(VotesOf(certificates)) : tips' = [tips EXCEPT ![2] = root]

Next == growing < 3 /\ (Grow \/ Finish)

Signed(validator) == VotesOf({certificate \in certificates : validator \in certificate.signers})

Accused == UNION {Culprits(pair[1], pair[2]) : pair \in evidence}

(* States that differ only in the names of the validators are the same.     *)
(* Once there is evidence it never changes, and who signs no longer counts. *)
View ==
    LET histories == [validator \in Validators |-> Signed(validator)]
        count(history) == Cardinality({validator \in Validators : histories[validator] = history})
    IN  IF evidence = {}
        THEN <<tips, growing, {<<histories[validator], count(histories[validator])>> : validator \in Validators}>>
        ELSE <<tips, growing, VotesOf(certificates), Cardinality(Accused)>>

AccountableSafety == Fork(VotesOf(certificates)) => Cardinality(Accused) >= Third

OnlyOffendersAreAccused == \A validator \in Accused : \E a, b \in Signed(validator) : Conflict(a, b)

(* Each must fail, so that nothing above holds vacuously.                   *)
NothingIsFinal     == Finalized(VotesOf(certificates)) = {}
NoFork             == ~Fork(VotesOf(certificates))
MoreThanThirdGuilty == Fork(VotesOf(certificates)) => Cardinality(Accused) > Third

(* Replacements for the broken variants.                                    *)
NoOffence(a, b) == FALSE
OneShort == TwoThirds - 1
=============================================================================
