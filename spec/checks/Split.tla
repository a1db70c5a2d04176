-------------------------------- MODULE Split --------------------------------
(* Two honest validators go through a fork to their evidence. The Byzantine *)
(* are too many: they lead every round, and make a quorum with either one.  *)
(* So whatever one keeps is held at once, and keep votes are left out.      *)
EXTENDS Cluster

VARIABLES held,     \* For each honest validator: the votes of the certificates that it has been shown.
          accused   \* The sets of culprits in its evidence. With any, it has halted.

Drawn(round) == N - 1

Init == ClusterInit /\ held = [v \in Honest |-> {}] /\ accused = [v \in Honest |-> {}]

Certificates(vote) == {[vote |-> vote, signers |-> some \cup Byzantine] : some \in {some \in SUBSET Voters(vote) : IsEnough(some)}}

Accept(v, vote) ==
    \E contradicted \in {Contradicted(held[v], vote)} :
        /\ vote \notin held[v] /\ held' = [held EXCEPT ![v] = @ \cup {vote}]
        /\ accused' = [accused EXCEPT ![v] = {Culprits(a, b) : a \in Certificates(vote), b \in UNION {Certificates(old) : old \in contradicted}}]
        /\ IF contradicted = {} THEN Learn(v, vote) ELSE UNCHANGED <<nodes, signed>>

Next == \E v \in Honest :
    /\ accused[v] = {}
    /\ \/ \E vote \in Certified : Accept(v, vote)
       \/ /\ UNCHANGED <<held, accused>>
          /\ \/ \E round \in 1 .. Rounds : LearnSkip(v, round)
             \/ \E block \in Justified(held[v]) \ {Genesis} : Fetch(v, block)
             \/ nodes[v].round <= Rounds /\ Mislead(v)
             \/ Expire(v)

(* Whoever has been shown both sides has halted, and convicts a third.      *)
AccountableSafety ==
    \A v \in Honest : /\ Fork(held[v]) => accused[v] # {}
                      /\ \A culprits \in accused[v] : Cardinality(culprits) >= Third /\ culprits \subseteq Byzantine

(* Must fail: each finalizes its own side, and then both halt.              *)
NeverThroughAFork ==
    ~(Fork(UNION {held[v] : v \in Honest}) /\ \A v \in Honest : nodes[v].finalized > 0 /\ accused[v] # {})

(* Replacements. The last is for a broken variant.                          *)
NoKeeps(s, view)         == s
Anything(marks, message) == TRUE
NoOffence(a, b)          == FALSE
=============================================================================
