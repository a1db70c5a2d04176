------------------------------- MODULE Cluster -------------------------------
(* Honest validators that each run Validator.tla, among Byzantine ones that *)
(* sign anything. Progress and Split build on it. What is left out:         *)
(*  - Time. The model says which timers have run out. Nobody pings.         *)
(*  - Counting and repeating (L6, L7). A certificate exists once a quorum   *)
(*    has voted, and may be shown to anyone, at any time or never.          *)
(*  - Who has cast a keep vote. A keep certificate may be shown as soon as  *)
(*    a quorum could have, but is owed only for votes that are cast.        *)
(*    So it is with entry votes, whose certificate is shown to a validator  *)
(*    only when a block waits for nothing else, and is then forgotten.      *)
(*  - The disk. Fetching, executing and syncing a block are one slow step.  *)
EXTENDS Validator

CONSTANTS Honest,
          Rounds,  \* The last round that can end.
          Skipped  \* The rounds that have a skip certificate from the start. It binds nobody, so this only saves states.

VARIABLES nodes,   \* For each honest validator: its rules, its marks, the justified blocks that it keeps, and its timers.
          signed   \* For each: its votes, its proposals, and the rounds that it voted to skip.

Byzantine == Validators \ Honest

(* The rounds whose block a power cut takes from all who voted for it.      *)
Lost == {}

(* A block's hash has a bit for its own round and for each ancestor's.      *)
Child(parent, round) == Checkpoint(round, parent.hash + 2 ^ round)
Ancestry(block) == {Checkpoint(round, block.hash % 2 ^ (round + 1)) : round \in {r \in 1 .. block.round : (block.hash \div 2 ^ r) % 2 = 1}}
Top(blocks)     == CHOOSE top \in blocks \cup {Genesis} : \A block \in blocks : block.round <= top.round
Parent(block)   == Top(Ancestry(block) \ {block})

Voters(vote)    == {v \in Honest : vote \in signed[v].votes}
Skippers(round) == {v \in Honest : round \in signed[v].skips}
IsEnough(some)  == Cardinality(some \cup Byzantine) >= Quorum
Certified       == {vote \in UNION {signed[v].votes : v \in Honest} : vote.target.round <= Rounds /\ IsEnough(Voters(vote))}
Blocks          == {vote.target : vote \in Certified}

-----------------------------------------------------------------------------
(* A round's timers run out in this order, and stay so until it ends.       *)
Timers == <<"wait", "fetch", "end">>
IsOut(s, timer, time) == timer = "beat" \/ \E i \in 1 .. s.timers : Timers[i] = timer
Unchanged(s, time)    == s

(* Only timers, pings and repeats read the other fields.                    *)
Blank == [has_told |-> TRUE, has_mirror |-> TRUE, offer |-> None] @@ New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0, source |-> 0])
Slim(s) == [field \in {"me", "round", "promise", "lead", "skipping", "has_said_so", "justified", "finalized", "held", "keeping", "floor",
                       "timers", "marks", "kept", "offer"} |-> s[field]]

Give(s, input) == LET next == Handle(s, 0, input, {}) IN IF next.round = s.round THEN next ELSE [next EXCEPT !.timers = 0, !.offer = None]

RECURSIVE InOrder(_)
InOrder(blocks) == IF blocks = {} THEN <<>> ELSE Append(InOrder(blocks \ {Top(blocks)}), [checkpoint |-> Top(blocks), is_kept |-> TRUE])

ViewOf(s, offer) ==
    [marks |-> s.marks, mirrored |-> IF s.has_mirror THEN s.marks ELSE None, is_sure |-> TRUE, is_remote |-> FALSE, takes_risk |-> FALSE, may_have_successors |-> FALSE, voted |-> <<>>, skipped |-> 0, kept |-> 0,
     synced_round |-> s.round, justified |-> InOrder(s.kept), is_executing |-> FALSE, is_slow |-> FALSE, waiting_bytes |-> 0,
     head |-> [checkpoint |-> Top(s.kept), beat |-> 0, bytes |-> 0, is_kept |-> TRUE],
     proposed |-> IF offer = None THEN None
                  ELSE [checkpoint |-> offer, parent |-> Parent(offer), beat |-> 0, bytes |-> 0, is_valid |-> TRUE]]

Node(v) == nodes[v] @@ Blank

HasHeldParent(s, block) == IsHeld(s, [source |-> Parent(block)])

(* A validator is polled after each change, and signs whatever is decided.  *)
(* It is shown a block only once, unless that waits for its parent to be    *)
(* held, or for its round to be admitted.                                   *)
Polled(v, before, new) ==
    \E offer \in {IF new = None THEN before.offer ELSE new} :
    \E s \in {Give([before EXCEPT !.attended = before.round], <<"Poll", ViewOf(before, offer)>>)} :
    \E votes \in {{action[2].vote : action \in {action \in Range(s.actions) : action[1] = "Vote"}}},
       proposals \in {{Proposal(action[2].parent, Child(action[2].parent, s.round)) : action \in {action \in Range(s.actions) : action[1] = "Propose"}}} :
        LET matters == s.round \in (1 .. Rounds) \ Skipped  \* No other round needs its skip votes.
            Highest(field) == -Least({-MarksOf(message)[field] : message \in votes \cup proposals})
        IN  /\ nodes' = [nodes EXCEPT ![v] = Slim([s EXCEPT !.skipping = IF matters THEN @ ELSE None,
                                                           !.keeping = SelectSeq(@, LAMBDA round : round > s.held),  \* Those that it repeats.
                                                           !.offer = IF offer = None \/ (HasHeldParent(s, offer) /\ IsAdmitted(s, s.round)) THEN None ELSE offer,
                                                           !.marks = Higher(@, [field \in DOMAIN NoMarks |-> Highest(field)])])]
            /\ signed' = [signed EXCEPT ![v].votes = @ \cup votes, ![v].proposals = @ \cup proposals,
                             ![v].skips = IF ~matters THEN @ ELSE @ \cup {action[2].round : action \in {action \in Range(s.actions) : action[1] = "Skip"}}]

ClusterInit ==
    /\ nodes = [v \in Honest |-> Slim([me |-> v, floor |-> NoMarks, timers |-> 0, marks |-> NoMarks, kept |-> {}] @@ Blank)]
    /\ signed = [v \in Honest |-> [votes |-> {}, proposals |-> {}, skips |-> {}]]

-----------------------------------------------------------------------------
Learn(v, vote) == Polled(v, Give(Node(v), <<"Certified", vote>>), None)

LearnSkip(v, round) ==
    /\ round \in nodes[v].round .. Rounds /\ (round \in Skipped \/ IsEnough(Skippers(round)))
    /\ Polled(v, Give(Node(v), <<"Skipped", round>>), None)

(* It matters only to one with a keep vote that it answers.                 *)
LearnHeld(v, round) ==
    /\ nodes[v].keeping # <<>> /\ nodes[v].keeping[1] <= round /\ round \in {block.round : block \in Blocks}
    /\ IsEnough({w \in Honest : Top(nodes[w].kept).round >= round})
    /\ Polled(v, Give(Node(v), <<"Signal", [from |-> v, signal |-> <<"Held", [round |-> round, signers |-> Validators]>>]>>), None)

MayAdmit(v) == IsEnough({w \in Honest : nodes[w].round >= nodes[v].round})
Admitted(v) == Give(Node(v), <<"Signal", [from |-> v, signal |-> <<"Admitted", [round |-> nodes[v].round, signers |-> Validators]>>]>>)

AwaitsAdmission(v) == nodes[v].offer # None /\ HasHeldParent(nodes[v], nodes[v].offer)
LearnAdmitted(v)   == AwaitsAdmission(v) /\ MayAdmit(v) /\ Polled(v, Admitted(v), None)

Keeping(s, block) == [s EXCEPT !.kept = @ \cup Ancestry(block)]

Fetchable(v)    == {block \in Blocks : block.round <= nodes[v].justified /\ block.round \notin Lost}
Fetch(v, block) == block \in Fetchable(v) \ nodes[v].kept /\ Polled(v, Keeping(Node(v), block), None)

(* A block of the present round is found valid. Its parent is kept by then. *)
Offer(v, block) ==
    /\ block.round = nodes[v].round /\ Parent(block) \in nodes[v].kept \cup {Genesis}
    /\ Polled(v, Node(v), block)

(* A block that would only wait may as well come later.                     *)
Mislead(v) ==
    /\ Leader(nodes[v].round) \in Byzantine /\ MayAdmit(v)
    /\ \E parent \in nodes[v].kept \cup {Genesis} : IsHeld(nodes[v], [source |-> parent]) /\ Polled(v, Admitted(v), Child(parent, nodes[v].round))

(* Only a leader has the first two timers.                                  *)
Expire(v) ==
    /\ nodes[v].timers < Len(Timers) /\ nodes[v].round <= Rounds
    /\ nodes[v].round \in Skipped => nodes[v].lead = "called" /\ nodes[v].timers + 1 < Len(Timers)
    /\ Polled(v, [Node(v) EXCEPT !.timers = IF nodes[v].lead = "called" THEN @ + 1 ELSE Len(Timers)], None)

NeverSlashable == \A v \in Honest : \A a, b \in signed[v].votes \cup signed[v].proposals : ~Offence(a, b)

Nobodies(beat) == <<0>>
=============================================================================
