------------------------------- MODULE Serving -------------------------------
(* Which of a seat's nodes its remote signer serves, and whether the seat   *)
(* then votes again. What the seat has promised to keep (S7 to S10, E4) is  *)
(* on the disk of whichever node was active, and only the active node talks *)
(* to peers. The chain needs this seat, and at worst needs all that it has  *)
(* promised. Nodes are killed, and one may be stuck or dead for good. No    *)
(* disk is lost, no upstream helps, and no node lies: a liar can cost the   *)
(* seat its votes, and by Remote.tla nothing else. There is no clock, and a *)
(* node that is only slow or unheard is left out. This stands alone.        *)
EXTENDS Rules

CONSTANTS Nodes, Faults

(* A justified block, the skip certificates that take a node to a later     *)
(* round, and the certificate that closes an epoch.                         *)
Things == {"block", "skips", "closing"}

VARIABLES promised,  \* What the signer's record stands for.
          disk,      \* What each node has.
          peers,     \* What the other seats' active nodes have.
          state,     \* Of each node: "well", "down", "dead", "stuck" or "halted".
          active,    \* The node that has the session, or None.
          isForked,  \* Whether a node has shown the signer a fork.
          signsOn,   \* Whether one has since taken over without halting.
          faults, hasVoted
vars == <<promised, disk, peers, state, active, isForked, signsOn, faults, hasVoted>>

Init == /\ promised = {} /\ disk = [node \in Nodes |-> {}] /\ peers = {} /\ state = [node \in Nodes |-> "well"]
        /\ active \in Nodes /\ isForked = FALSE /\ signsOn = FALSE /\ faults = 0 /\ hasVoted = FALSE

IsKept(rule) == ~Rule(rule, FALSE)
IsUp(node)   == state[node] \notin {"down", "dead"}
IsAble(node) == state[node] = "well"
Adds(node, other) == (disk[node] \cap promised) \ disk[other] # {}

(* The signer holds the closing certificate that it was shown.              *)
Offered == peers \cup IF IsKept("the signer passes on the closing certificate") THEN promised \cap {"closing"} ELSE {}

Promise(thing) ==
    /\ active # None /\ IsAble(active) /\ ~hasVoted /\ thing \notin promised
    /\ promised' = promised \cup {thing} /\ disk' = [disk EXCEPT ![active] = @ \cup {thing}]
    /\ UNCHANGED <<peers, state, active, isForked, signsOn, faults, hasVoted>>

(* A node that is stuck can still show what it has.                         *)
MayShow  == active # None /\ ~(disk[active] \subseteq peers)
MayFetch == active # None /\ IsAble(active) /\ ~(Offered \subseteq disk[active])
Show  == MayShow /\ peers' = peers \cup disk[active] /\ UNCHANGED <<promised, disk, state, active, isForked, signsOn, faults, hasVoted>>
Fetch == /\ MayFetch /\ disk' = [disk EXCEPT ![active] = @ \cup Offered]
         /\ UNCHANGED <<promised, peers, state, active, isForked, signsOn, faults, hasVoted>>

Vote == /\ active # None /\ IsAble(active) /\ promised \subseteq disk[active] /\ faults = Faults /\ ~hasVoted
        /\ hasVoted' = TRUE /\ UNCHANGED <<promised, disk, peers, state, active, isForked, signsOn, faults>>

(* The other seats may fail over at the same moment. A node may be dead for *)
(* good only if it takes no block and no skip certificate with it.          *)
Fail(node, how) ==
    /\ faults < Faults /\ faults' = faults + 1 /\ state[node] = "well"
    /\ how \in {"stuck", "dead"} => \A other \in Nodes : state[other] \notin {"stuck", "dead"}
    /\ how = "dead" => disk[node] \subseteq {"closing"}
    /\ state' = [state EXCEPT ![node] = how] /\ peers' \in {peers, {}}
    /\ active' = IF active = node /\ how \in {"down", "dead"} THEN None ELSE active
    /\ isForked' = (isForked \/ how = "halted") /\ UNCHANGED <<promised, disk, signsOn, hasVoted>>
Calm == faults < Faults /\ faults' = Faults /\ UNCHANGED <<promised, disk, peers, state, active, isForked, signsOn, hasVoted>>

Restart(node) == /\ state[node] = "down" /\ state' = [state EXCEPT ![node] = "well"]
                 /\ UNCHANGED <<promised, disk, peers, active, isForked, signsOn, faults, hasVoted>>

(* The signer's choice. With these two rules dropped, it goes by the        *)
(* round alone.                                                             *)
GoesByPromises == IsKept("a node gets a turn if it has something promised that the active one lacks")
IsDue(node) ==
    \/ IsKept("a node that can vote takes over from one that cannot") /\ IsAble(node) /\ ~IsAble(active)
    \/ GoesByPromises /\ Adds(node, active)
    \/ /\ IsAble(node) /\ "skips" \in disk[node] \ disk[active]
       /\ GoesByPromises => ~Adds(active, node)

(* Turns double until they are that long.                                   *)
HasHadItsTurn == Rule("assumed: a turn outlasts a fetch", ~MayShow /\ ~MayFetch)

TakeOver(node) ==
    LET halts == isForked /\ IsKept("the signer passes on a fork") IN
    /\ IsUp(node) /\ node # active /\ (IF active = None THEN TRUE ELSE IsDue(node) /\ HasHadItsTurn)
    /\ active' = node /\ state' = [state EXCEPT ![node] = IF halts THEN "halted" ELSE @]
    /\ signsOn' = (signsOn \/ (isForked /\ state'[node] # "halted"))
    /\ UNCHANGED <<promised, disk, peers, isForked, faults, hasVoted>>

Fair == Show \/ Fetch \/ Vote \/ Calm \/ \E node \in Nodes : Restart(node) \/ TakeOver(node)
Next == \/ Fair \/ UNCHANGED vars \/ \E thing \in Things : Promise(thing)
        \/ \E node \in Nodes, how \in {"down", "dead", "stuck", "halted"} : Fail(node, how)
Spec == /\ Init /\ [][Next]_vars /\ WF_vars(Fair) /\ WF_vars(Vote) /\ WF_vars(Calm)
        /\ \A node \in Nodes : WF_vars(Restart(node)) /\ SF_vars(TakeOver(node))

SeatVotes    == <>(hasVoted \/ isForked)
NeverSignsOn == ~signsOn
NeverSplit   == \A node \in Nodes : \A other \in Nodes : ~(Adds(node, other) /\ Adds(other, node))
=============================================================================
