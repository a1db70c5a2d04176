------------------------------ MODULE Together ------------------------------
(* The traces of one run, checked against each other. Only honest nodes are *)
(* traced. Their clocks need not agree, so the order of events is not used. *)
(* Rounds repeat and numbers are given out again, so each line has the      *)
(* origin of its epoch, and a node is known by its key.                     *)
EXTENDS Spent, Stepping

Nodes == DOMAIN Traces

LinesOf(node, events) == {line \in {Traces[node].lines[place] : place \in DOMAIN Traces[node].lines} : line.event \in events}
Everyones(events)     == UNION {LinesOf(node, events) : node \in Nodes}
ByNode(events, Of(_)) == TLCEval([node \in Nodes |-> TLCEval({Of(line) : line \in LinesOf(node, events)})])

KeysOf   == ByNode({"seated"}, LAMBDA line : line.vote_key)
Sittings == TLCEval({line.sitting : line \in Everyones({"seated"})})

(* The traced nodes among some holders, each with its number.               *)
Among(holders) == UNION {{[node |-> node, number |-> it.number] : it \in {it \in holders : it.vote_key \in KeysOf[node]}} : node \in Nodes}

(* Peers go on hearing a key that has left, until its number is given out.  *)
Heard(holders) == {it \in holders : it.until = None \/ \A later \in holders : later.number = it.number => later.since <= it.since}

Epochs == TLCEval([origin \in {it.origin : it \in Sittings} |->
    LET it == CHOOSE it \in Sittings : it.origin = origin
    IN  [traced |-> TLCEval(Among(Heard(it.holders))), third |-> ThirdOf(Cardinality(SeatedIn(it.holders, it.number)))]])

TracedOf(line, numbers) == {it.node : it \in {it \in Epochs[line.origin].traced : it.number \in numbers}}

(* These signals pass between epochs, or are sent in one that has closed.   *)
EpochOf(line, input) == IF input[1] = "Signal" /\ input[2].signal[1] \in {"Ping", "Pong", "Ready", "Certified"} THEN None ELSE line.origin

(* For each sender: who can have got which input from it, in which epoch.   *)
(* How long an answer took is the receiver's own measure.                   *)
AsSent(line, input) == <<EpochOf(line, input), input[1], IF input[1] = "Answer" THEN input[2].standing ELSE input[2].signal>>

Inputs == TLCEval([node \in Nodes |->
    UNION {{<<to, AsSent(line, <<IF line.event = "answered" THEN "Answer" ELSE "Signal", line>>)>>
            : to \in {to \in {Traces[other].me : other \in Nodes} : line.to = None \/ to \in line.to}}
           : line \in LinesOf(node, {"signalled", "answered"})}])

VotesSent == ByNode({"sent"}, LAMBDA line : <<line.origin, line.vote>>)
SkipsSent == ByNode({"voted_to_skip"}, LAMBDA line : <<line.origin, line.round>>)
Said      == ByNode({"signalled"}, LAMBDA line : IF line.signal[1] \in {"Keep", "Enter"} THEN <<line.origin, line.signal[1], line.signal[2].round>> ELSE None)
VoteFor   == [Held |-> "Keep", Admitted |-> "Enter"]
Computed  == TLCEval({line.checkpoint : line \in Everyones({"computed"})})
Reports   == {<<line.height, line.checkpoint>> : line \in Everyones({"reported", "skipped"})}
Agree     == Cardinality(Reports) = Cardinality({report[1] : report \in Reports})

(* E1. Only votes under one origin conflict.                                *)
IsConvictable(certificates) ==
    \E a, b \in certificates : a.origin = b.origin /\ Conflict(a.vote, b.vote) /\ Cardinality(Culprits(a, b)) >= Epochs[a.origin].third
ForksAreAccountable == Agree \/ IsConvictable(Everyones({"accepted"}))

(* A node's host pings too, to see who is alive, with a time that no clock  *)
(* shows. That is no part of the rules, and is not traced.                  *)
IsRollCall(input) == input[1] = "Signal" /\ input[2].signal[1] = "Ping" /\ input[2].signal[2] < 0

AllSent(line, signers, sent, it) == Require("a certificate's signers sent its vote", \A node \in TracedOf(line, signers) : it \in sent[node])

Holds(line) ==
    CASE line.event = "received" ->
            Require("nothing is received from a node that it did not send",
                    IsRollCall(line.input) \/ \A node \in TracedOf(line, {line.input[2].from}) \ {trace} : <<Me, AsSent(line, line.input)>> \in Inputs[node])
      [] line.event = "accepted"      -> AllSent(line, line.signers, VotesSent, <<line.origin, line.vote>>)
      [] line.event = "accepted_skip" -> AllSent(line, line.signers, SkipsSent, <<line.origin, line.round>>)
      [] line.event = "signalled" /\ line.signal[1] \in DOMAIN VoteFor ->
            AllSent(line, line.signal[2].signers, Said, <<line.origin, VoteFor[line.signal[1]], line.signal[2].round>>)
      [] line.event \in {"reported", "skipped"} ->
            Require("nodes report the same blocks, or else their certificates convict a third", ForksAreAccountable)
      [] line.event = "invalid" -> Require("no block is valid to one node and invalid to another", line.checkpoint \notin Computed)
      [] line.event = "accused" ->
            Require("no honest node is accused", \A it \in Among(SeatedIn(line.by.holders, line.by.epoch)) : it.number \notin line.culprits)
      [] line.event = "distrusted" -> Require("no honest node is distrusted", TracedOf(line, {line.validator}) = {})
      [] OTHER -> TRUE

Next == Step(LAMBDA line : Holds(line) = TRUE, TRUE)
=============================================================================
