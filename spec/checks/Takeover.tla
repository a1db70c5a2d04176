------------------------------ MODULE Takeover ------------------------------
(* Terms.tla, WHICH NO NODE RUNS YET, with the rest of Validator.tla. After *)
(* Byzantine terms an honest leader takes over in the middle of a round,    *)
(* and has a block final without any timer of its voters running out.       *)
(*                                                                          *)
(* The honest are a bare quorum. In the earlier terms any timer runs out,   *)
(* validators restart, and the leader proposes anything to anyone, or gives *)
(* its round up. The certificates that end those terms exist from the start *)
(* and reach each validator at any time, so validators change leaders in    *)
(* different rounds. Colluders show hidden certificates until the end, and  *)
(* ask the new leader to give up its rounds. Cluster.tla says what is left  *)
(* out, and Succession.tla checks how a term ends.                          *)
EXTENDS Cluster, Terms

CONSTANTS LastTerm,  \* Validator 0 leads it, and a colluder each before it.
          Restarts   \* How many there may be.

VARIABLES offered,   \* Who has had the honest leader's block, and in which round.
          given_up,  \* The rounds that the honest leader has told everyone to skip.
          heard,     \* Those in which it has had an honest skip vote.
          restarts

variables == <<nodes, signed, offered, given_up, heard, restarts>>

Colluder == N  \* It leads and pleads. Those who vote are Cluster.tla's.
Drawn(epoch, term) == IF term = LastTerm THEN 0 ELSE Colluder
Nobody(round)      == Colluder
Past               == 1 .. Rounds - 1  \* The rounds that the earlier terms can reach.

(* Two leaders' blocks of one round differ. A hash has a digit for each     *)
(* round, which is 1 for the honest leader's block and 2 for a colluder's.  *)
OwnChild(parent, round)   == Checkpoint(round, parent.hash + 4 ^ round)
RivalChild(parent, round) == Checkpoint(round, parent.hash + 2 * 4 ^ round)
Lineage(block) == {Checkpoint(round, block.hash % 4 ^ (round + 1)) : round \in {r \in 1 .. block.round : (block.hash \div 4 ^ r) % 4 # 0}}

-----------------------------------------------------------------------------
(* Cluster.tla, with the fields of a term. Timers run out as they do there, *)
(* except for the opening, which lasts across rounds.                       *)
Slimmer(s) ==
    [field \in {"me", "round", "promise", "lead", "skipping", "has_said_so", "justified", "finalized", "held", "keeping", "floor",
                "timers", "marks", "kept", "offer", "term", "is_opening", "opened_in", "is_given_up", "resumed_in"} |-> s[field]]

Fresh == [is_opening |-> FALSE, is_late |-> FALSE] @@ FirstTerm(0, 0) @@ FirstUnrest(0)
NodeInTerm(v) == nodes[v] @@ Fresh @@ Blank

HasRunOut(s, timer, time) == CASE timer = "opening" -> ~s.is_opening [] timer = "overdue" -> s.is_late [] OTHER -> IsOut(s, timer, time)

(* Cluster.tla forgets `justifying`. But one that has voted in the round    *)
(* does not count as barred, and so casts no skip vote for that reason.     *)
IsBarredUnlessVoted(s, view, marks) ==
    LET link == JustifyVote(view.proposed.parent, view.proposed.checkpoint)
    IN  marks.target < 2 * s.round /\ ~(IsWellFormed(link) /\ Permits(marks, link))

SkipAsTold(s, view, marks) == SkipInTerm(s, [absent |-> {}] @@ view, marks)

Init ==
    /\ nodes = [v \in Honest |-> Slim([me |-> v, floor |-> NoMarks, timers |-> 0, marks |-> NoMarks, kept |-> {}] @@ Fresh @@ Blank)]
    /\ signed = [v \in Honest |-> [votes |-> {}, proposals |-> {}, skips |-> {}]]
    /\ offered = {} /\ given_up = {} /\ heard = {} /\ restarts = 0

IsEarly(v) == nodes[v].term < LastTerm /\ nodes[v].round \in Past

SkipSignal(from, round) == <<"Signal", [from |-> from, signal |-> <<"Skip", [round |-> round, again |-> FALSE]>>]>>
HearSkip(v, from)       == Polled(v, Give(Node(v), SkipSignal(from, nodes[v].round)), None)

-----------------------------------------------------------------------------
(* The earlier terms. A block that would only wait may as well come later.  *)
Usurp(v) ==
    /\ nodes[v].round \in Past /\ Rule("T6 the old leader gets no more votes", nodes[v].term < LastTerm) /\ MayAdmit(v)
    /\ \E parent \in nodes[v].kept \cup {Genesis} :
          parent.round < nodes[v].round /\ IsHeld(nodes[v], [source |-> parent]) /\ Polled(v, Admitted(v), RivalChild(parent, nodes[v].round))

RunOut(v) == IsEarly(v) /\ Polled(v, [Node(v) EXCEPT !.is_late = TRUE], None)

InNextTerm(v) == LET s == OnEnded(Node(v), 0, nodes[v].term) IN [s EXCEPT !.timers = 0, !.offer = None, !.is_opening = Leads(s) = v]
NextTerm(v)   == nodes[v].term < LastTerm /\ Polled(v, InNextTerm(v), None)

HasMirror == TRUE

(* It resumes from its record in any term that it has been in. With no      *)
(* mirror it sits out, but not the last round.                              *)
Restart(v) ==
    LET old     == nodes[v]
        source  == Parent(Top({block \in Blocks : block.round = old.justified})).round
        started == [timers |-> 0, marks |-> old.marks, kept |-> old.kept, offer |-> None, has_mirror |-> HasMirror,
                    answers |-> [peer \in Honest \ {v} |-> <<"Stalled", 0>>]]
                   @@ Fresh @@ New(v, 0, [justified |-> old.justified, finalized |-> old.finalized, skipped |-> old.round - 1, source |-> source])
    IN  /\ restarts < Restarts /\ restarts' = restarts + 1 /\ old.term < LastTerm
        /\ (IF HasMirror THEN old.round ELSE LastSigned(old)) \in Past
        /\ \E term \in 0 .. old.term : Polled(v, [started EXCEPT !.term = term], None)

-----------------------------------------------------------------------------
(* The last term.                                                           *)
Proposed == {proposal.target : proposal \in signed[0].proposals}

(* A validator that is in another term drops the block, and gets it again.  *)
Deliver(v) ==
    \E block \in Proposed :
        /\ block.round <= Rounds /\ nodes[v].term = LastTerm /\ <<v, block.round>> \notin offered
        /\ Offer(v, block) /\ offered' = offered \cup {<<v, block.round>>}

(* A colluder can vote to skip any round. Only the opening is bounded, by   *)
(* letting it end before the last round is asked for.                       *)
Plead ==
    /\ nodes[0].term = LastTerm /\ nodes[0].round <= Rounds
    /\ nodes[0].opened_in = nodes[0].round => nodes[0].round \in Past
    /\ HearSkip(0, Colluder)

(* An honest vote comes once, and perhaps together with the certificate.    *)
HearSpent ==
    /\ nodes[0].round \notin heard \cup given_up /\ heard' = heard \cup {nodes[0].round} /\ nodes[0].term >= LastTerm - 1
    /\ \E v \in Skippers(nodes[0].round) \ {0} :
          /\ nodes[v].term = LastTerm
          /\ Polled(0, Give(IF nodes[0].term = LastTerm THEN Node(0) ELSE InNextTerm(0), SkipSignal(v, nodes[0].round)), None)

Follow(v) == v # 0 /\ nodes[v].term = LastTerm /\ nodes[v].round \in given_up /\ HearSkip(v, 0)

(* Within two hops everyone has the leader's call, and the leader knows of  *)
(* the highest round. Their skip votes may take any time.                   *)
HasHeardAll == \A v \in Honest : nodes[v].term = LastTerm /\ nodes[v].round <= nodes[0].round

CloseOpening ==
    /\ nodes[0].is_opening /\ Rule("assumed: the opening outlasts a round trip", HasHeardAll)
    /\ Polled(0, [Node(0) EXCEPT !.is_opening = FALSE], None)

(* As in Progress.tla.                                                      *)
IsQuiet ==
    \A v \in Honest :
        /\ v # 0 /\ v \in Skippers(nodes[0].round) => nodes[0].round \in heard \cup given_up
        /\ \A w \in Honest : \A field \in {"term", "round", "justified", "finalized"} : nodes[v][field] = nodes[w][field]
        /\ \A vote \in signed[v].votes : Voters(vote) = Honest /\ vote.target.round <= Rounds => IsSettled(Node(v), vote.kind, vote.target.round)
        /\ \A round \in Range(nodes[v].keeping) :
              (\E w \in Honest : round \notin Range(nodes[w].keeping)) /\ \A w \in Honest : nodes[w].held < round
        /\ AwaitsAdmission(v) => \E w \in Honest : ~nodes[w].has_said_so
        /\ nodes[v].round <= Rounds => Skippers(nodes[v].round) # Honest
        /\ nodes[v].round \in given_up => nodes[v].is_given_up
        /\ Top(nodes[v].kept).round = nodes[v].justified
        /\ \A block \in Proposed : block.round = nodes[v].round /\ block.round <= Rounds => <<v, block.round>> \in offered

IsWaiting == nodes[0].term = LastTerm /\ nodes[0].round <= Rounds /\ nodes[0].lead = "called" /\ nodes[0].timers < 2

(* L3's wait is no shorter than the opening.                                *)
EndWait == IsWaiting /\ ~nodes[0].is_opening /\ IsQuiet /\ Polled(0, [Node(0) EXCEPT !.timers = @ + 1], None)

Step ==
    \/ /\ UNCHANGED <<offered, heard, restarts>>
       /\ \/ Plead \/ CloseOpening \/ EndWait
          \/ \E v \in Honest :
                \/ \E vote \in Certified : ~IsKnown(nodes[v], vote) /\ Learn(v, vote)
                \/ \E round \in 1 .. Rounds : LearnSkip(v, round) \/ LearnHeld(v, round)
                \/ \E block \in Blocks : Fetch(v, block)
                \/ LearnAdmitted(v) \/ Usurp(v) \/ RunOut(v) \/ NextTerm(v) \/ Follow(v)
    \/ HearSpent /\ UNCHANGED <<offered, restarts>>
    \/ \E v \in Honest : (Deliver(v) /\ UNCHANGED <<heard, restarts>>) \/ (Restart(v) /\ UNCHANGED <<offered, heard>>)

IsIdle == IsQuiet /\ nodes[0].term = LastTerm /\ ~nodes[0].is_opening /\ ~IsWaiting

(* TLC looks for a deadlock, so steps go on until nothing is owed.          *)
Next ==
    \/ /\ Step
       /\ given_up' = given_up \cup (IF nodes'[0].term = LastTerm /\ nodes'[0].is_given_up THEN {nodes'[0].round} ELSE {})
       /\ variables' # variables
    \/ IsIdle /\ UNCHANGED variables

Steps == Init /\ [][Next]_variables

-----------------------------------------------------------------------------
IsFinal       == \A v \in Honest : nodes[v].finalized = Rounds
IsFinalAtRest == IsIdle => IsFinal

(* No round that the earlier terms could not reach is lost.                 *)
LastRoundIsKept == Skippers(Rounds) = {}

NoFork == ~Fork(Certified)

View ==
    LET Of(v) == <<v = 0, [nodes[v] EXCEPT !.me = 0], signed[v], {it[2] : it \in {it \in offered : it[1] = v}}>>
    IN  <<restarts, given_up, heard \ given_up, {<<Of(v), Cardinality({w \in Honest : Of(w) = Of(v)})>> : v \in Honest}>>

(* Each must fail.                                                          *)
NeverFinal == ~IsFinal

NeverTwoLeadersInARound ==
    \A v, w \in Honest : \A a \in signed[v].votes, b \in signed[w].votes : a.target.round = b.target.round => a.target = b.target

(* It saves states.                                                         *)
Anyway(s, round) == TRUE
=============================================================================
