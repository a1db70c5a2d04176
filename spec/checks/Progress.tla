------------------------------ MODULE Progress ------------------------------
(* Finality resumes. The chain is stalled, and the network has settled at   *)
(* some time in the pair of slots before First. As many validators are      *)
(* Byzantine as may be, so every honest vote is needed.                     *)
(*                                                                          *)
(* The adversary has a certificate for every old slot, completes new ones   *)
(* with its own votes, leads every slot that is not in Led, and hands any   *)
(* block or certificate to anyone at any time. Honest messages only bind    *)
(* it: they are deadlines, and time cannot pass one that is not met.        *)
(*                                                                          *)
(* Under a third is Byzantine, so a slot has at most one justified block,   *)
(* and stands for that block here.                                          *)
EXTENDS Timetable, TLC

CONSTANTS Honest,  \* The honest validators.
          Delay,   \* Every message between them takes less than this.
          First,   \* The first strong slot whose timeouts travel on the settled network.
          Led,     \* The strong slots whose leader is honest.
          Large,   \* Old slots whose blocks are too large to come with a timeout or a proposal.
          Limit    \* How many slots finality may take.

VARIABLES now,     \* The last moment that has passed. Steps happen between it and the next.
          node,    \* Each honest validator's marks, timing and head, and whether it has the proposal.
          strong,  \* The open pair's strong slot: its honest leader and proposal, each a set of none
                   \* or one, and by when the honest witnesses have its certificate.
          votes,   \* Those for the open pair's slots, as <<validator, kind, slot>>.
          due,     \* By `time`, validator `to` has the proposal, or a head as high as `slot`.
          large,   \* The large blocks that some honest validator may lack.
          final    \* By when every honest validator has a new finalize certificate.

Never == 1000000
Slot == OpenPair(now)
Block(slot) == Checkpoint(slot, 0)
IsLed == strong.leader # {}

Moments == {At(Slot, moment) : moment \in {StrongLate, Overdue, Overdue + Hop, Verdict}}
           \cup {Late(Slot + 1), At(Slot + 2, CloseAt)}
Soon == Least({moment \in Moments : moment > now})

Voters(cast, kind, slot) == {v \in Honest : <<v, kind, slot>> \in cast}
HasEnough(voters) == Cardinality(voters) + N - Cardinality(Honest) >= Quorum
Certified == 0 .. Slot - 1 \cup {slot \in {Slot, Slot + 1} : HasEnough(Voters(votes, "justify", slot))}

Deadlines(validators, what, slot, time) == [to : validators, what : {what}, slot : {slot}, time : {time}]
IsMet(deadline) ==
    IF deadline.what = "proposal" THEN node[deadline.to].hasProposal ELSE node[deadline.to].head >= deadline.slot

(* L7. A pair closes, and each validator sends a timeout to the next        *)
(* leader. No vote that counts is for a slot before the pair, so a target   *)
(* mark there could only hinder the adversary, and is forgotten.            *)
Closed(head, source, slot) ==
    [head |-> head, marks |-> Marks(source, 0, 0), timing |-> AfterClose(NoTiming, slot - 1, head), hasProposal |-> FALSE]

Openings(slot) == [leader : IF slot \in Led THEN {{v} : v \in Honest} ELSE {{}}, proposal : {{}}, witnessed : {Never}]

(* A large block does not come with a timeout or a proposal. By L8 everyone *)
(* has then fetched it when the pair ends.                                  *)
Fetching(head, slot) == Deadlines(Honest, "fetched", head, At(slot + 2, CloseAt))

Timeouts(heads, slot, leader, lacked) ==
    UNION {IF head \in lacked THEN Fetching(head, slot)
                              ELSE Deadlines(leader, "head", head, At(slot, CloseAt) + Delay) : head \in heads}

(* Whatever asynchrony and crashes can leave behind: any heads and any      *)
(* source marks, but for what Keeping.tla shows of S7.                      *)
Leftovers == {left \in [head : 0 .. First - 1, source : 0 .. First - 1] :
                 Rule("S7 a vote's source is kept", left.source <= left.head)}

Init ==
    /\ now = At(First, CloseAt) /\ votes = {} /\ large = Large /\ final = Never
    /\ \E left \in [Honest -> Leftovers] : node = [v \in Honest |-> Closed(left[v].head, 2 * left[v].source, First)]
    /\ strong \in Openings(First)
    /\ due = Timeouts({node[v].head : v \in Honest}, First, strong.leader, large)

-----------------------------------------------------------------------------
MayVote(v, vote) ==
    /\ Permits(node[v].marks, vote)
    /\ IsTimeFor(node[v].timing, now, vote, {})
    /\ vote.kind = "justify" => MayJustify(node[v].timing, 0, now, vote)

(* L4. Once every honest validator has voted, the witnesses have the        *)
(* certificate after one hop, and everyone has it after two.                *)
Vote(v, vote) ==
    LET slot == vote.target.slot
        cast == IF slot >= Slot THEN votes \cup {<<v, vote.kind, slot>>} ELSE votes
        completes(kind) == IsLed /\ vote.kind = kind /\ slot = Slot /\ Voters(cast, kind, slot) = Honest
    IN  /\ node' = [node EXCEPT ![v].marks = Higher(@, [MarksOf(vote) EXCEPT !.target = IF slot < Slot THEN 0 ELSE @])]
        /\ votes' = cast
        /\ strong' = IF completes("justify") THEN [strong EXCEPT !.witnessed = Soon + Delay] ELSE strong
        /\ due' = IF completes("justify") THEN due \cup Deadlines(Honest, "head", slot, Soon + 2 * Delay) ELSE due
        /\ final' = IF completes("finalize") THEN Soon + 2 * Delay ELSE final
        /\ UNCHANGED <<now, large>>

(* L3, L5. The only votes that are counted on are for an honest leader's    *)
(* block. They are cast at once, lowest first.                              *)
Duties(v) ==
    LET justify  == {vote \in strong.proposal : node[v].hasProposal /\ MayVote(v, vote)}
        finalize == {vote \in {FinalizeVote(Block(Slot))} : node[v].head = Slot /\ IsLed /\ MayVote(v, vote)}
    IN  IF justify # {} THEN justify ELSE finalize

(* Every other vote that the rules allow is the adversary's to bring about. *)
Temptations(v) ==
    LET sources == {slot \in Certified : slot <= node[v].head}
        targets == {Slot - 1, Slot + 1} \cup (IF IsLed THEN {} ELSE {Slot})
    IN  {vote \in {FinalizeVote(Block(slot)) : slot \in sources}
                  \cup {JustifyVote(Block(source), Block(target)) : source \in sources, target \in targets}
            : SourceNumber(vote) < TargetNumber(vote) /\ MayVote(v, vote)}

Change(v, changed) == node' = [node EXCEPT ![v] = changed] /\ UNCHANGED <<now, strong, votes, due, large, final>>

(* L5. A block that is justified already gets a justify vote all the same,  *)
(* since its certificate may be one that no honest steward has.             *)
VotesForJustifiedBlocks == TRUE

(* A quick slot's block skips the strong one only if that closed early.     *)
Learn(v) == \E slot \in Certified :
    /\ slot > node[v].head
    /\ slot > Slot /\ strong.witnessed <= At(Slot, Verdict) => node[v].head = Slot
    /\ Change(v, [node[v] EXCEPT !.head = slot, !.hasProposal = @ \/ (IsLed /\ slot = Slot /\ VotesForJustifiedBlocks)])

Receive(v) == \E vote \in strong.proposal :
    Change(v, [node[v] EXCEPT !.hasProposal = TRUE, !.head = Max(@, vote.source.slot)])

(* L7. An honest leader shows no more than the parent that it proposes on.  *)
Release(v) ==
    \E bound \in IF IsLed /\ node[v].timing.closed < Slot THEN {vote.source.slot : vote \in strong.proposal} ELSE {Never} :
        Change(v, [node[v] EXCEPT !.timing = AfterRelease(@, bound)])

(* L6. Closing early takes honest witnesses that have no certificate.       *)
Miss(v) ==
    /\ now >= At(Slot, Verdict) /\ strong.witnessed > At(Slot, Verdict) /\ node[v].timing.closed < Slot
    /\ Change(v, [node[v] EXCEPT !.timing = AfterClose(@, Slot, node[v].head)])

(* L2. With the timeouts in, an honest leader proposes on its head.         *)
Propose ==
    LET spread(parent) == IF parent \in large THEN Fetching(parent, Slot)
                                              ELSE Deadlines(Honest, "proposal", Slot, Soon + Delay) IN
    /\ strong' = [strong EXCEPT !.proposal = {JustifyVote(Block(node[v].head), Block(Slot)) : v \in strong.leader}]
    /\ due' = due \cup UNION {spread(node[v].head) : v \in strong.leader}

Pass ==
    /\ \A deadline \in due : deadline.time <= Soon => IsMet(deadline)
    /\ now' = Soon /\ UNCHANGED final
    /\ IF Soon = At(Slot + 2, CloseAt)
       THEN /\ node' = [v \in Honest |-> Closed(node[v].head, node[v].marks.source, Slot + 2)]
            /\ votes' = {} /\ strong' \in Openings(Slot + 2)
            /\ large' = large \ {deadline.slot : deadline \in {d \in due : d.what = "fetched"}}
            /\ due' = Timeouts({node[v].head : v \in Honest}, Slot + 2, strong'.leader, large')
       ELSE UNCHANGED <<node, votes, large>> /\ IF Soon = Late(Slot) THEN Propose ELSE UNCHANGED <<strong, due>>

Next ==
    /\ final = Never
    /\ IF \E v \in Honest : Duties(v) # {}
       THEN \E v \in Honest : \E vote \in Duties(v) : Vote(v, vote)
       ELSE \/ \E v \in Honest : Learn(v) \/ Receive(v) \/ Release(v) \/ Miss(v)
            \/ \E v \in Honest : \E vote \in Temptations(v) : Vote(v, vote)
            \/ Pass

-----------------------------------------------------------------------------
(* Counted from the earliest that the network can have settled.             *)
Goal == At(First - 2, CloseAt) + Limit * SlotLength

FinalityResumes == IF final = Never THEN now + 2 * Delay < Goal ELSE final <= Goal

(* L1. The model gives an honest leader's slot no other block. The code     *)
(* turns to another steward's if the leader's is overdue, and it never is.  *)
NeverPassedOver == IsLed /\ Large = {} /\ now >= At(Slot, Overdue) => \A v \in Honest : node[v].hasProposal

(* The model would prove nothing if time could get stuck short of the goal. *)
TimeCanPass == final = Never => ENABLED (Next /\ <<now, node>>' # <<now, node>>)

(* Must fail.                                                               *)
NeverFinal == final = Never

Symmetry == Permutations(Honest)
No == FALSE
=============================================================================
