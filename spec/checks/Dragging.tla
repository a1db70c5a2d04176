------------------------------ MODULE Dragging ------------------------------
(* The timers of Terms.tla, WHICH NO NODE RUNS YET, with a real clock that  *)
(* moves a hop at a time. One validator holds a batch of one lane in each   *)
(* hop, and a share is seven batches, so the lane is just under the rate    *)
(* that T4 protects. A term may begin with a backlog.                       *)
(*                                                                          *)
(* A colluder makes final what it likes, and gives rounds up. An honest     *)
(* leader is as slow as T4 allows. The term follows a start, hours of whole *)
(* terms, a run of failed terms, or terms that ended with no quorum there.  *)
EXTENDS Terms

CONSTANTS IsHonest, Backlog

VARIABLES node, view, past

Share == 7
Began == Backlog * LeastHop

Drawn(epoch, term) == 1
Nobody(round)      == 1
Nobodies(beat)     == <<1>>

Blank   == [floor |-> NoMarks, head |-> 0] @@ FirstTerm(0, 0) @@ FirstUnrest(0) @@ New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0, source |-> 0])
Slim(s) == [field \in {"now", "term_since", "unrest", "strikes", "complained"} |-> s[field]]
Node    == node @@ Blank

Polled(s, seen) == Slim(Complain(s, [final_at |-> seen.final_at, lanes |-> {seen}, absent |-> {}]))

RECURSIVE Faded(_, _), After(_, _, _, _)
Faded(s, times) == IF times = 0 THEN s ELSE CHOOSE last \in {Faded(t, times - 1) : t \in {Fade([s EXCEPT !.now = @ + FadeSlots * SlotLength])}} : TRUE

(* So many terms, each of so many slots and rounds. Blocks take strikes off.*)
After(s, terms, slots, rounds) ==
    LET led == [Faded(s, slots \div FadeSlots) EXCEPT !.round = @ + rounds, !.now = @ + SlotLength, !.strikes = Max(0, @ - rounds)]
    IN  IF terms = 0 THEN s ELSE CHOOSE last \in {After(t, terms - 1, slots, rounds) : t \in {OnEnded(led, 0, s.term)}} : TRUE

Pasts == [start |-> Blank, calm |-> After(Blank, 32, TermSlots, 100), troubled |-> After(Blank, 10, 0, 2),
          cut |-> After([Blank EXCEPT !.first_round = 1, !.round_since = 0], 10, 0, 0)]

Init ==
    \E name \in DOMAIN Pasts, waited \in {0, Began} :
        /\ past = name /\ node = Slim([Pasts[name] EXCEPT !.now = Began, !.term_since = Began])
        /\ view = [final_at |-> Began - waited, held_at |-> Began - waited, served_at |-> 0]

Waited  == node.now - view.held_at
Tenure  == node.now - node.term_since
Waiting == Waited \div LeastHop

(* A colluder has a block final in every hop, which may be empty. An honest *)
(* leader has one within 18 hops, and then one in every three, with the     *)
(* lane's share or all that waits.                                          *)
Counts ==
    LET isDue == IF view.final_at > node.term_since THEN node.now >= view.final_at + 2 * LeastHop ELSE Tenure >= 17 * LeastHop
    IN  IF IsHonest THEN {Min(Share, Waiting)} \cup (IF isDue THEN {} ELSE {None}) ELSE 0 .. Waiting

(* The timers are read just before the block comes.                         *)
Tick ==
    /\ node' = Polled([Node EXCEPT !.now = @ + LeastHop], view)
    /\ \E count \in Counts :
          view' = IF count = None THEN view
                  ELSE [final_at |-> node'.now, held_at |-> view.held_at + count * LeastHop,
                        served_at |-> IF count >= Share THEN node'.now ELSE view.served_at]

GiveUp == ~IsHonest /\ past = "start" /\ Tenure = 0 /\ node.strikes <= FreeStrikes /\ node' = Slim(OnSkipped(Node, Node.round)) /\ UNCHANGED view

Next == node.complained = None /\ (Tick \/ GiveUp) /\ UNCHANGED past

(* Only differences of times matter, and old ones not at all.               *)
View ==
    LET Age(time) == Min(node.now - time, 41 * LeastHop)
    IN  <<Patience(Node), node.strikes, node.complained, past = "calm", past = "troubled", Tenure <= LeastHop /\ past = "cut", Waited, Age(node.term_since), Age(view.final_at), Min(Age(view.served_at), 11 * LeastHop)>>

(* With no backlog, nothing waits longer than this without a complaint.     *)
(* After calm hours it is less, once the new leader has had its time.       *)
DragIsBounded ==
    ~IsHonest /\ node.complained = None =>
        Waited <= LeastHop * (CASE past = "troubled" -> 30 [] past = "calm" /\ Tenure > 40 * LeastHop -> 14 [] OTHER -> 20)

HonestLeaderStays == IsHonest => node.complained = None

(* Leaders who keep failing are given more time.                            *)
PatienceGrows == past = "troubled" /\ Tenure > 0 => Patience(Node) >= 29 * LeastHop

(* A cut leaves the timers as they were, and hides no stall from a starter. *)
CutLeavesTimers == past = "cut" /\ Tenure > 0 => Patience(Node) = Patience(Blank)
StallIsNoticed  == past = "cut" /\ Tenure = LeastHop => RoundSince(Pasts.cut) = 0

(* Must fail.                                                               *)
NeverComplains == node.complained = None
=============================================================================
