------------------------------ MODULE Progress ------------------------------
(* Under partial synchrony, the first honest leader's block becomes final.  *)
(* The honest are a bare quorum, and the Byzantine sign only to do harm.    *)
(*                                                                          *)
(* Before the last round, any timer runs out at any time, any message may   *)
(* be late, and validators restart. In the last round the network is        *)
(* timely: a timer runs out only when nothing that the honest owe each other*)
(* is on its way, and the leader's before the voters'. The Byzantine go on  *)
(* showing hidden certificates, and lead the round after.                   *)
EXTENDS Cluster

CONSTANTS Leaders,   \* Those who may lead a round before the last. That one is 0's, since the honest are all alike.
          Restarts   \* How many there may be.

VARIABLES draw,      \* The leaders of the rounds before the last.
          offered,   \* Who has had the honest leader's block, and in which round.
          restarts

variables == <<nodes, signed, draw, offered, restarts>>

Drawn(round) == IF round \in DOMAIN draw THEN draw[round] ELSE IF round = Rounds THEN 0 ELSE N - 1

Init == ClusterInit /\ draw \in [1 .. Rounds - 1 -> Leaders] /\ offered = {} /\ restarts = 0

Proposed == {proposal.target : proposal \in UNION {signed[v].proposals : v \in Honest}}

Deliver(v) ==
    \E block \in Proposed : <<v, block.round>> \notin offered /\ Offer(v, block) /\ offered' = offered \cup {<<v, block.round>>}

HasMirror == TRUE

(* It resumes from its record, and has forgotten its promise, its timers    *)
(* and its keep certificate. With no mirror it sits out, but not the last   *)
(* round, and its leader is not barred from leading that.                   *)
Restart(v) ==
    LET old     == nodes[v]
        source  == Parent(Top({block \in Blocks : block.round = old.justified})).round
        started == [timers |-> 0, marks |-> old.marks, kept |-> old.kept, offer |-> None, has_mirror |-> HasMirror,
                    answers |-> [peer \in Honest \ {v} |-> <<"Stalled", 0>>]]
                   @@ New(v, 0, [justified |-> old.justified, finalized |-> old.finalized, skipped |-> old.round - 1, source |-> source])
    IN  /\ restarts < Restarts /\ restarts' = restarts + 1
        /\ (IF HasMirror \/ v # Leader(Rounds) THEN old.round ELSE LastSigned(old)) < Rounds /\ Polled(v, started, None)

(* What L2, L6, L7 and fetching owe: a certificate that one honest validator*)
(* holds, or that the honest can make alone, reaches all, and so do blocks. *)
(* A keep certificate is owed only to one whose own keep vote is open, and  *)
(* an entry certificate only once all have cast their entry votes.          *)
IsQuiet ==
    \A v \in Honest :
        /\ \A w \in Honest : \A field \in {"round", "justified", "finalized"} : nodes[v][field] = nodes[w][field]
        /\ \A vote \in signed[v].votes : Voters(vote) = Honest /\ vote.target.round <= Rounds => IsSettled(Node(v), vote.kind, vote.target.round)
        /\ \A round \in Range(nodes[v].keeping) :
              /\ \E w \in Honest : round \notin Range(nodes[w].keeping)
              /\ Rule("L6 a repeated keep vote is answered", \A w \in Honest : nodes[w].held < round)
        /\ AwaitsAdmission(v) => \E w \in Honest : ~nodes[w].has_said_so
        /\ nodes[v].round <= Rounds => Skippers(nodes[v].round) # Honest
        /\ Top(nodes[v].kept).round = (IF nodes[v].justified \in Lost THEN Top(Fetchable(v)).round ELSE nodes[v].justified)
        /\ \A block \in Proposed : block.round = nodes[v].round => <<v, block.round>> \in offered

IsInTime(v) ==
    \/ nodes[v].round < Rounds
    \/ /\ Rule("assumed: timers outlast messages", IsQuiet)
       /\ v = Leader(Rounds) \/ nodes[Leader(Rounds)].lead = "proposed" \/ nodes[Leader(Rounds)].timers = Len(Timers)

Step == \E v \in Honest :
    \/ /\ UNCHANGED <<offered, restarts>>
       /\ \/ \E vote \in Certified : ~IsKnown(nodes[v], vote) /\ Learn(v, vote)
          \/ \E round \in 1 .. Rounds : LearnSkip(v, round) \/ LearnHeld(v, round)
          \/ \E block \in Blocks : Fetch(v, block)
          \/ Mislead(v) \/ LearnAdmitted(v)
          \/ IsInTime(v) /\ Expire(v)
          \/ Leader(nodes[v].round) = v /\ nodes[v].lead = "silent" /\ Polled(v, Node(v), None)
    \/ Deliver(v) /\ UNCHANGED restarts
    \/ Restart(v) /\ UNCHANGED offered

(* Fairness: steps go on for as long as anything is owed or a timer runs.   *)
(* TLC checks that they can, by looking for a deadlock.                     *)
IsIdle == IsQuiet /\ \A v \in Honest : nodes[v].timers = Len(Timers) \/ nodes[v].round > Rounds
Next   == (Step /\ UNCHANGED draw /\ variables' # variables) \/ (IsIdle /\ UNCHANGED variables)
Spec   == Init /\ [][Next]_variables /\ ([]<>IsIdle \/ []<><<TRUE>>_variables)

IsFinal         == \A v \in Honest : nodes[v].finalized = Rounds
FinalityResumes == <>IsFinal

(* For longer pasts. No step can be undone, so every fair run comes to rest,*)
(* and an invariant says the same for far less. It also lets TLC take two   *)
(* validators that lead nothing for each other.                             *)
Steps        == Init /\ [][Next]_variables
IsFinalAtRest == IsIdle => IsFinal

(* That no step can be undone: each raises this list, read like a number.   *)
Rank ==
    LET Sum(Of(_)) == LET Upto[v \in -1 .. N - 1] == IF v < 0 THEN 0 ELSE Upto[v - 1] + (IF v \in Honest THEN Of(v) ELSE 0) IN Upto[N - 1]
    IN  <<restarts, Cardinality(offered), Sum(LAMBDA v : nodes[v].round),
          Sum(LAMBDA v : nodes[v].justified + nodes[v].finalized + nodes[v].held + nodes[v].timers + Cardinality(nodes[v].kept)
                         + Cardinality(signed[v].votes) + Cardinality(signed[v].proposals) + Cardinality(signed[v].skips)
                         + (IF nodes[v].lead = "silent" THEN 0 ELSE 1) + (IF nodes[v].offer = None THEN 1 ELSE 0))>>

IsBelow(a, b) == \E i \in DOMAIN a : a[i] < b[i] /\ \A j \in 1 .. i - 1 : a[j] = b[j]
ComesToRest   == [][\E a \in {Rank}, b \in {Rank'} : IsBelow(a, b)]_variables

(* Sooner still: one that the last block's parent bars is one too many.     *)
NobodyIsBarred ==
    \A v \in Honest, block \in {block \in Proposed : block.round = Rounds} :
        nodes[v].round = Rounds => nodes[v].marks.source <= 2 * Parent(block).round

View ==
    LET Of(v) == <<{round \in 1 .. Rounds : Leader(round) = v}, [nodes[v] EXCEPT !.me = 0], signed[v], {it[2] : it \in {it \in offered : it[1] = v}}>>
    IN  <<restarts, {<<Of(v), Cardinality({w \in Honest : Of(w) = Of(v)})>> : v \in Honest}>>

(* Must fail.                                                               *)
NeverFinal == ~IsFinal

(* Replacements. The first saves states, and the other is a broken variant. *)
Anyway(s, round) == TRUE
NoEntry(s, view) == s
=============================================================================
