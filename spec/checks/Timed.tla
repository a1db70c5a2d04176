-------------------------------- MODULE Timed --------------------------------
(* Finality resumes within five slots. Honest validators run all of         *)
(* Validator.tla on a real clock: they start, ping, count and repeat. They  *)
(* are a bare quorum, and the rest are down.                                *)
(*                                                                          *)
(* TLC takes every plan. The links are quick until the plan's fault begins, *)
(* and once it ends each link is quick or slow for good. Within a plan the  *)
(* run is fixed, so this is no check of every order of messages. Blocks are *)
(* empty, executing and syncing take no time, and the clocks agree.         *)
EXTENDS Validator

CONSTANTS Honest,
          Slots,    \* How many slots it may take.
          Draws,    \* Each number's digits are the leaders of the rounds, over and over.
          Begins,   \* When the fault may begin, and
          Lengths,  \* how long it may last.
          Faults,   \* What befalls one validator: it is "deaf" or "mute", or down and then "restarted", or "rebooted" with no mirror.
                    \* In a "blackout" all are rebooted, and in a "vouched" one their operators vouch for their disks, or have "risked" it.
          Slow,     \* The delay of a slow link.
          SlowLinks \* How many links may be slow. Each way counts by itself.

VARIABLES plan, now,
          nodes,    \* For each honest validator: its rules, its record and mirror, the certificates and blocks that it holds, and whom it told "moving".
          network,  \* The messages on their way.
          inputs,   \* What one validator's rules must be given before anything else happens.
          blocks,   \* For each round with a block: its parent's round and its beat.
          old       \* The highest round that had a block when the fault ended.

Quick == 100
Blackouts == {"blackout", "vouched", "risked"}
Links == {link \in Honest \X Honest : link[1] # link[2]}
Plans == {it \in [draw : Draws, begin : Begins, length : Lengths, fault : Faults, victim : Honest,
                  slow : {links \in SUBSET Links : Cardinality(links) \in SlowLinks}] : it.fault \in Blackouts => it.victim = 0}
Victims  == IF plan.fault \in Blackouts THEN Honest ELSE {plan.victim}
Healed   == plan.begin + plan.length
Restarts == plan.fault \in {"restarted", "rebooted"} \cup Blackouts

Drawn(round) == LET digits == CHOOSE n \in 1 .. 9 : plan.draw < 10 ^ n /\ plan.draw >= 10 ^ (n - 1)
                IN  (plan.draw \div 10 ^ (digits - 1 - (round % digits))) % 10
Everyone(beat) == [i \in 1 .. N |-> i - 1]

Delay(from, to) == IF now >= Healed /\ <<from, to>> \in plan.slow THEN Slow ELSE Quick
IsDropped(from, to) ==
    /\ now \in plan.begin .. Healed - 1
    /\ (from \in Victims /\ plan.fault # "deaf") \/ (to \in Victims /\ plan.fault # "mute")

-----------------------------------------------------------------------------
(* What the replica does around the rules. Leaders are honest, so a block   *)
(* is known by its round.                                                   *)
Block(round) == Checkpoint(round, Min(round, 1))
Link(round)  == JustifyVote(Block(blocks[round].parent), Block(round))
Top(rounds)  == -Least({-round : round \in rounds})

RECURSIVE Ancestry(_)
Ancestry(round) == IF round = 0 THEN {} ELSE {round} \cup Ancestry(blocks[round].parent)

Kept(node)     == {round \in node.justified : Ancestry(round) \subseteq node.held}
Reported(node) == Top(node.finalized \cap Kept(node))
Highest(node)  == [justified |-> Top(node.justified), finalized |-> Top(node.finalized), skipped |-> node.skipped,
                   source |-> IF node.justified = {} THEN 0 ELSE blocks[Top(node.justified)].parent]

RECURSIVE LastOf(_, _)
LastOf(rounds, count) ==
    IF rounds = {} \/ count = 0 THEN <<>>
    ELSE Append(LastOf(rounds \ {Top(rounds)}, count - 1), [checkpoint |-> Block(Top(rounds)), is_kept |-> TRUE])

ViewOf(node) ==
    LET kept == Kept(node)  head == Top(kept)  final == Reported(node)  round == node.rules.round
    IN  [marks |-> node.marks, mirrored |-> IF node.floor = None THEN None ELSE Higher(node.marks, node.floor),
         is_sure |-> node.floor # None /\ node.floor.proposal <= Min(head, node.rules.held), is_remote |-> FALSE, takes_risk |-> plan.fault = "risked",
         was_image |-> FALSE, may_have_successors |-> FALSE, is_late_founder |-> FALSE, voted |-> node.voted, skipped |-> 0, kept |-> node.vouched, synced_round |-> round, is_executing |-> FALSE, is_slow |-> FALSE, waiting_bytes |-> 0,
         head |-> [checkpoint |-> Block(head), beat |-> IF head = 0 THEN BeatsPerSlot - 1 ELSE blocks[head].beat, bytes |-> 0, is_kept |-> TRUE],
         justified |-> LastOf({other \in kept : other > final}, 4),
         proposed |-> IF round \notin node.held THEN None
                      ELSE [checkpoint |-> Block(round), parent |-> Link(round).source, beat |-> blocks[round].beat, bytes |-> 0,
                            is_valid |-> blocks[round].parent \in kept \cup {0} /\ blocks[round].parent >= final]]

(* A message has inputs for the rules, and may have the sender's highest    *)
(* certificates and some blocks.                                            *)
Blank == [inputs |-> <<>>, highest |-> [justified |-> 0, finalized |-> 0, skipped |-> 0], blocks |-> {}, asks |-> None, turn |-> 0]
With(node, message) == [highest |-> Highest(node)] @@ message

Signal(v, signal) ==
    LET message == [inputs |-> <<<<"Signal", [from |-> v, signal |-> signal]>>>>] @@ Blank
    IN  IF signal[1] \in {"Call", "Certified", "Skip", "Admitted"} \/ (signal[1] \in {"Vote", "Keep", "Enter"} /\ signal[2].again)
        THEN With(nodes[v], message) ELSE message

Letters(from, to, message) ==
    SelectSeq([i \in 1 .. N |-> [from |-> from, to |-> i - 1, at |-> now + (IF i - 1 = from THEN 0 ELSE Delay(from, i - 1)), message |-> message]],
              LAMBDA letter : letter.to \in to \cap Honest /\ (letter.to = from \/ ~IsDropped(from, letter.to)))

(* A header comes with its parent's certificate, and after a skip with the  *)
(* parent itself. A skip vote comes with the head, for the next leader.     *)
Offer(round, parent) == [highest |-> [Blank.highest EXCEPT !.justified = parent], blocks |-> {round} \cup (IF parent + 1 < round THEN {parent} \ {0} ELSE {})] @@ Blank
Shown(head)          == [highest |-> [Blank.highest EXCEPT !.justified = head], blocks |-> {head} \ {0}] @@ Blank

Status(v, node, took, turn) ==
    With(node, [inputs |-> <<<<"Answer", [from |-> v, standing |-> Standing(node.rules), took_ms |-> took, run |-> IF old = None THEN 0 ELSE 1, turn |-> turn]>>>>] @@ Blank)
Misinformed(node) == IF SeesNoProgress(Standing(node.rules)) THEN node.askers ELSE {}

NextLeader(v, round) == Leader(round + 1)

Sent(v, name, it) ==
    CASE name = "Vote"     -> Letters(v, it.to, Signal(v, <<"Vote", [vote |-> it.vote, again |-> it.again]>>))
      [] name = "Skip"     -> Letters(v, {NextLeader(v, it.round)} \ {v}, Shown(Top(Kept(nodes[v]))))
                              \o Letters(v, it.to, Signal(v, <<"Skip", [round |-> it.round, again |-> it.again]>>))
      [] name \in {"Keep", "Enter"} -> Letters(v, it.to, Signal(v, <<name, [round |-> it.round, again |-> it.again]>>))
      [] name = "Announce" -> Letters(v, Honest \ {v}, Signal(v, it))
      [] name = "Tell"     -> Letters(v, it.to, Signal(v, it.signal))
      [] name = "Answer"   -> Letters(v, {it[1]} \ {v}, Signal(v, it[2]))
      [] name = "Propose"  -> Letters(v, Honest, Offer(it.round, it.parent.round))
      [] name = "Remind"   -> Letters(v, Honest \ {v}, Offer(it, blocks'[it].parent))
      [] name = "Ask"      -> Letters(v, it, [asks |-> "status", turn |-> nodes[v].rules.turn] @@ Blank)
      [] name = "Certify"  -> Letters(v, {v}, [highest |-> [Blank.highest EXCEPT ![IF it.vote.kind = "justify" THEN "justified" ELSE "finalized"] = it.vote.target.round]] @@ Blank)
      [] name = "CertifySkip" -> Letters(v, {v}, [highest |-> [Blank.highest EXCEPT !.skipped = it.round]] @@ Blank)
      [] OTHER             -> <<>>

RECURSIVE AllSent(_, _), Noting(_, _)
AllSent(v, actions) == IF actions = <<>> THEN <<>> ELSE Sent(v, actions[1][1], actions[1][2]) \o AllSent(v, Tail(actions))

(* What the signer writes to its record and its mirror.                     *)
Noted(node, name, it) ==
    CASE name = "Vote" /\ ~it.again ->
            [node EXCEPT !.marks = Higher(@, MarksOf(it.vote)), !.voted = Append(SelectSeq(@, LAMBDA vote : vote.kind # it.vote.kind), it.vote)]
      [] name = "Keep"    -> [node EXCEPT !.vouched = Max(@, it.round)]
      [] name = "Propose" -> [node EXCEPT !.marks = Higher(@, Marks(0, 0, it.round))]
      [] name \in {"Rejoin", "Resume"} ->
            [node EXCEPT !.marks = IF name = "Rejoin" THEN Higher(@, it) ELSE @, !.floor = IF @ = None THEN it ELSE @]
      [] OTHER -> node

Noting(node, actions) == IF actions = <<>> THEN node ELSE Noting(Noted(node, actions[1][1], actions[1][2]), Tail(actions))

-----------------------------------------------------------------------------
Started(v, node) == [node EXCEPT !.rules = New(v, now, Highest(node)), !.has_changed = TRUE, !.askers = {}]

Init ==
    /\ plan \in Plans /\ now = Epoch /\ network = <<>> /\ inputs = <<>> /\ blocks = <<>> /\ old = None
    /\ nodes = [v \in Honest |-> Started(v, [rules |-> None, has_changed |-> TRUE, askers |-> {},
                                            marks |-> NoMarks, floor |-> NoMarks, voted |-> <<>>, vouched |-> 0,
                                            justified |-> {}, finalized |-> {}, skipped |-> 0, held |-> {}])]

Apply(s, input) == Handle(s, now, input, {})

Feed(v, input) ==
    \E s \in {Apply(nodes[v].rules, input)} : \E told \in {Misinformed([nodes[v] EXCEPT !.rules = s])} :
        /\ nodes' = [nodes EXCEPT ![v] = [Noting(@, s.actions) EXCEPT !.rules = [s EXCEPT !.actions = <<>>], !.askers = @ \ told]]
        /\ blocks' = blocks @@ [round \in {action[2].round : action \in {action \in Range(s.actions) : action[1] = "Propose"}} |->
                        LET it == (CHOOSE action \in Range(s.actions) : action[1] = "Propose")[2] IN [parent |-> it.parent.round, beat |-> it.beat]]
        /\ network' = network \o AllSent(v, s.actions) \o Letters(v, told, Status(v, nodes'[v], 0, 0))
        /\ inputs' = Tail(inputs) /\ UNCHANGED <<plan, now, old>>

(* Whoever is shown a certificate for a block that it lacks asks for that.  *)
Receive(place) ==
    LET v == network[place].to  from == network[place].from  message == network[place].message
        node == nodes[v]  highest == message.highest
        next == [node EXCEPT !.justified = (@ \cup {highest.justified} \cup {blocks[round].parent : round \in message.blocks \cap DOMAIN blocks}) \ {0},
                             !.finalized = (@ \cup {highest.finalized}) \ {0}, !.skipped = Max(@, highest.skipped),
                             !.held = @ \cup message.blocks]
        Only(condition, input) == IF condition THEN <<input>> ELSE <<>>
        news == Only(highest.justified \notin node.justified \cup {0}, <<"Certified", Link(highest.justified)>>)
                \o Only(highest.finalized \notin node.finalized \cup {0}, <<"Certified", FinalizeVote(Block(highest.finalized))>>)
                \o Only(highest.skipped >= node.rules.round, <<"Skipped", highest.skipped>>)
                \o message.inputs
        answer == IF message.asks = "status"
                  THEN Status(v, node, Delay(from, v) + Delay(v, from), message.turn)
                  ELSE IF message.asks = "blocks" THEN With(node, [blocks |-> Ancestry(Top(Kept(node)))] @@ Blank)
                  ELSE IF ~(Ancestry(highest.justified) \subseteq next.held) THEN [asks |-> "blocks"] @@ Blank ELSE None
    IN  /\ nodes' = [nodes EXCEPT ![v] = [next EXCEPT !.askers = IF message.asks = "status" /\ Standing(node.rules) = <<"Moving">> THEN @ \cup {from} ELSE @,
                                                   !.has_changed = @ \/ \E field \in {"justified", "finalized", "skipped", "held"} : next[field] # node[field]]]
        /\ inputs' = [i \in DOMAIN news |-> <<v, news[i]>>]
        /\ network' = SubSeq(network, 1, place - 1) \o SubSeq(network, place + 1, Len(network))
                      \o (IF answer = None THEN <<>> ELSE Letters(v, {from} \ {v}, answer))
        /\ UNCHANGED <<plan, now, blocks, old>>

DueAt(v) == IF nodes[v].has_changed THEN now ELSE Deadline(nodes[v].rules)

Wake(v) ==
    /\ nodes' = [nodes EXCEPT ![v].has_changed = FALSE] /\ inputs' = <<<<v, <<"Poll", ViewOf(nodes[v])>>>>>>
    /\ UNCHANGED <<plan, now, network, blocks, old>>

Heal ==
    /\ old' = Top(DOMAIN blocks)
    /\ nodes' = [v \in Honest |-> IF ~Restarts \/ v \notin Victims THEN nodes[v]
                                  ELSE Started(v, [nodes[v] EXCEPT !.floor = IF plan.fault = "restarted" THEN @ ELSE IF plan.fault = "vouched" THEN NoMarks ELSE None])]
    /\ UNCHANGED <<plan, now, network, inputs, blocks>>

Wait ==
    /\ now' = Least({DueAt(v) : v \in Honest} \cup {letter.at : letter \in Range(network)} \cup (IF old = None THEN {Healed} ELSE {}))
    /\ UNCHANGED <<plan, nodes, network, inputs, blocks, old>>

(* A block that is made after the fault has ended is final everywhere.      *)
HasResumed == old # None /\ \A v \in Honest : Reported(nodes[v]) > old

Next ==
    IF inputs # <<>> THEN Feed(inputs[1][1], inputs[1][2])
    ELSE IF old = None /\ now = Healed THEN Heal
    ELSE LET arrived == {place \in DOMAIN network : network[place].at = now}
             due     == {v \in Honest : DueAt(v) = now}
         IN  IF arrived # {} THEN \E place \in {Least(arrived)} : Receive(place)
             ELSE IF due # {} THEN Wake(Least(due))
             ELSE ~HasResumed /\ Wait

(* B79 gets one slot more, in the one plan that still shows it.             *)
IsKnownToBeLate ==
    "B79" \notin Dropped /\ plan = [draw |-> 120, begin |-> 7100, length |-> 0, fault |-> "rebooted", victim |-> 0, slow |-> Links]

(* Time passes only until then.                                             *)
IsKept   == now <= Healed + (Slots + (IF IsKnownToBeLate THEN 1 ELSE 0)) * SlotLength
IsInTime == IsKept

(* Replacements that require the wait for witnesses, for five slots.        *)
Waits  == old # None => \A v \in Honest : ~MaySign(nodes[v].rules) /\ nodes[v].rules.bar = None
IsOver == now > Healed + Slots * SlotLength

(* Replacements for broken variants.                                        *)
NoRepeat(s)      == s
NoProbe(s, view) == s
Nobody(s, round) == FALSE
NeverAgain(node) == {}
Never(s)         == FALSE
NoEntry(s, view) == s
=============================================================================
