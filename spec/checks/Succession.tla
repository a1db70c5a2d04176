----------------------------- MODULE Succession -----------------------------
(* Who leads under Terms.tla, WHICH NO NODE RUNS YET. Each epoch comes to   *)
(* rest in the first term whose leader serves nearly everyone, and all      *)
(* honest validators then agree on it, whatever the colluders do.           *)
(*                                                                          *)
(* Colluders sign any complaint, hide certificates and show them late, and  *)
(* replay those of an earlier epoch. As leaders they wrong whom they like,  *)
(* one at a time, and make up for it afterwards. An honest leader is        *)
(* prompt, late or dead. Slow validators complain of anyone. A restart      *)
(* leaves no complaint open, and an old disk goes back to any earlier term. *)
(* Rounds and blocks are left to Takeover.tla, and timers to Dragging.tla.  *)
EXTENDS Terms

CONSTANTS Honest, Slow,  \* Those who are slow are honest.
          Sound,         \* So are those who keep their disks.
          LastTerm,      \* Its leader is prompt.
          LastEpoch, Kinds, Restarts

VARIABLES draw,     \* What kind of leader each term of each epoch has.
          nodes,    \* Each honest validator's term.
          signed,   \* Its complaints, as <<epoch, term>>.
          wronged,  \* Where a timer of its own has run out since it started.
          restarts,
          reached   \* Each term that a validator with a sound disk has been in.

variables == <<draw, nodes, signed, wronged, restarts, reached>>

Byzantine == Validators \ Honest
Places    == (0 .. LastEpoch) \X (0 .. LastTerm)

(* A leader stands apart from the voters, so that the voters are all alike. *)
Drawn(epoch, term) == N + epoch * (LastTerm + 1) + term
Nobody(round)      == 0
Nobodies(beat)     == <<0>>

HasRunOut(s, timer, time) == s.is_late

Blank   == [floor |-> NoMarks, head |-> 0] @@ FirstTerm(0, 0) @@ FirstUnrest(0) @@ New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0, source |-> 0])
Slim(s) == [field \in {"epoch", "term", "complained", "has_resigned"} |-> s[field]]
Node(v) == nodes[v] @@ Blank
Place(v) == <<nodes[v].epoch, nodes[v].term>>

Init ==
    /\ draw \in [Places -> Kinds \cup {"prompt"}]
    /\ \A place \in Places : place[2] = LastTerm => draw[place] = "prompt"
    /\ nodes = [v \in Honest |-> Slim(Blank)] /\ signed = [v \in Honest |-> {}] /\ wronged = [v \in Honest |-> {}] /\ restarts = 0
    /\ reached = {}

(* A colluder may answer one validator's pings and not another's.           *)
MaySeemAbsent(v) == {term \in nodes[v].term .. LastTerm : v \in Slow \/ draw[nodes[v].epoch, term] \in {"dead", "bad"}}

Polled(v, before, isLate, absent) ==
    \E s \in {Complain([is_late |-> isLate] @@ before, [absent |-> absent])} :
        /\ nodes' = [nodes EXCEPT ![v] = Slim([s EXCEPT !.complained = IF @ = None THEN None ELSE Min(@, LastTerm)])]
        /\ signed' = [signed EXCEPT ![v] = @ \cup ({<<s.epoch, action[2]>> : action \in Range(s.actions)} \cap Places)]

Wrong(v) ==
    /\ v \in Slow \/ draw[Place(v)] # "prompt"
    /\ \E absent \in SUBSET MaySeemAbsent(v) : Polled(v, Node(v), TRUE, absent)
    /\ wronged' = [wronged EXCEPT ![v] = @ \cup {Place(v)}]

Soothe(v) == Polled(v, Node(v), FALSE, {}) /\ UNCHANGED wronged

(* The leader of any term but a prompt one may send its own complaint.      *)
HearResignation(v) ==
    \E place \in Places, term \in 0 .. LastTerm :
        /\ draw[place] = "bad" /\ UNCHANGED wronged
        /\ Polled(v, OnComplaint(Node(v), Drawn(place[1], place[2]), term), FALSE, {})

Signers(place) == {v \in Honest : place \in signed[v]}
Exists(place)  == Cardinality(Signers(place) \cup Byzantine) >= EnoughComplaints

Learn(v) == \E place \in Places : Exists(place) /\ nodes' = [nodes EXCEPT ![v] = Slim(OnEnded(Node(v), place[1], place[2]))]

(* A handover can become final at any time, and reaches each in its own.    *)
HandOver(v) == nodes[v].epoch < LastEpoch /\ nodes' = [nodes EXCEPT ![v] = Slim(FirstTerm(nodes[v].epoch + 1, 0))]

Restart(v) ==
    /\ restarts < Restarts /\ restarts' = restarts + 1 /\ wronged' = [wronged EXCEPT ![v] = {}]
    /\ \E epoch \in 0 .. nodes[v].epoch : \E term \in 0 .. (IF epoch = nodes[v].epoch THEN nodes[v].term ELSE 0) :
          /\ v \in Sound => epoch = nodes[v].epoch /\ Rule("T2 the certificate is stored", term = nodes[v].term)
          /\ nodes' = [nodes EXCEPT ![v] = Slim([term |-> term] @@ FirstTerm(epoch, 0))]

Step == \E v \in Honest :
    \/ (Wrong(v) \/ Soothe(v) \/ HearResignation(v)) /\ UNCHANGED restarts
    \/ (Learn(v) \/ HandOver(v)) /\ UNCHANGED <<signed, wronged, restarts>>
    \/ Restart(v) /\ UNCHANGED signed

-----------------------------------------------------------------------------
(* What the honest owe each other. Collectors have only the complaints that *)
(* are still repeated, and answer one that has a certificate. Every status  *)
(* carries the latest certificate, and handovers spread (E7).               *)
Repeaters(epoch, term) ==
    {v \in Honest : nodes[v].epoch = epoch /\ nodes[v].complained # None /\ term \in {nodes[v].term, nodes[v].complained}}

IsIdle ==
    /\ \A v, w \in Honest : nodes[v].epoch = nodes[w].epoch
    /\ \A v, w \in Honest : nodes[v].term < nodes[w].term => nodes[v].complained = None /\ Rule("T2 a status carries the certificate", FALSE)
    /\ \A place \in Places : Cardinality(Repeaters(place[1], place[2])) < EnoughComplaints
    /\ \A v \in Honest : draw[Place(v)] \in {"late", "dead"} => nodes[v].complained # None

(* TLC looks for a deadlock, so steps go on until nothing is owed.          *)
Next ==
    \/ Step /\ UNCHANGED draw /\ reached' = {<<nodes'[v].epoch, nodes'[v].term>> : v \in Sound} \cup reached /\ variables' # variables
    \/ IsIdle /\ UNCHANGED variables

Steps == Init /\ [][Next]_variables

(* Colluders end no prompt leader's term, and pass none over. So they do    *)
(* not choose who leads next.                                               *)
PromptLeaderStays == \A v \in Honest : \A term \in 0 .. nodes[v].term - 1 : draw[nodes[v].epoch, term] # "prompt"

AllAgreeAtRest == IsIdle => \A v, w \in Honest : Place(v) = Place(w)

(* Colluders keep old certificates. If all went back, they could choose     *)
(* among the terms that were over.                                          *)
NoTermComesBack == IsIdle => \A v \in Honest, place \in reached : place[1] = nodes[v].epoch => place[2] <= nodes[v].term

(* A leader stays only if it has never wronged more than n/12 short of all. *)
BadLeaderGoes ==
    IsIdle => \A v \in Honest : /\ draw[Place(v)] \in {"prompt", "bad"}
                                /\ Cardinality({w \in Honest : Place(v) \in wronged[w]}) < NearlyAQuorum

View ==
    LET Of(v) == <<v \in Slow, v \in Sound, nodes[v], signed[v], wronged[v]>>
    IN  <<draw, restarts, reached, {<<Of(v), Cardinality({w \in Honest : Of(w) = Of(v)})>> : v \in Honest}>>

(* Must fail.                                                               *)
NeverLast == \E v \in Honest : Place(v) # <<LastEpoch, LastTerm>>

(* Replacements for the broken variants.                                    *)
OneHonest == Cardinality(Byzantine) + 1
=============================================================================
