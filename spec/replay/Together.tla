------------------------------ MODULE Together ------------------------------
(* The traces of one run, checked against each other. Only honest nodes are *)
(* traced. Their clocks need not agree, so the order of events is not used. *)
EXTENDS Equal

Traced == {it.me : it \in Range(Traces)}

LinesOf(validator, events) == {line \in Range((CHOOSE it \in Range(Traces) : it.me = validator).lines) : line.event \in events}
Everyones(events)          == UNION {LinesOf(validator, events) : validator \in Traced}

(* For each sender: who can have got which input from it.                   *)
InputOf(from, line) ==
    CASE line.event = "signalled" -> <<"Signal", [from |-> from, signal |-> line.signal]>>
      [] line.event = "answered"  -> <<"Answer", [from |-> from, standing |-> line.standing]>>

Inputs == TLCEval([from \in Traced |->
    UNION {{<<to, InputOf(from, line)>> : to \in IF line.to = None THEN Traced ELSE line.to \cap Traced}
           : line \in LinesOf(from, {"signalled", "answered"})}])

VotesSent == TLCEval([from \in Traced |-> {line.vote : line \in LinesOf(from, {"sent"})}])
SkipsSent == TLCEval([from \in Traced |-> {line.round : line \in LinesOf(from, {"voted_to_skip"})}])
Said(name) == [from \in Traced |-> {line.signal[2].round : line \in {line \in LinesOf(from, {"signalled"}) : line.signal[1] = name}}]
SaidFor   == TLCEval([Held |-> TLCEval(Said("Keep")), Admitted |-> TLCEval(Said("Enter"))])
Reports   == {<<line.height, line.checkpoint>> : line \in Everyones({"reported", "skipped"})}
Agree     == Cardinality(Reports) = Cardinality({report[1] : report \in Reports})

IsConvictable(certificates) == \E a, b \in certificates : Conflict(a.vote, b.vote) /\ Cardinality(Culprits(a, b)) >= Third
ForksAreAccountable == Agree \/ IsConvictable(Everyones({"accepted"}))

(* A node's host pings too, to see who is alive, with a time that no clock  *)
(* shows. That is no part of the rules, and is not traced.                  *)
IsRollCall(input) == input[1] = "Signal" /\ input[2].signal[1] = "Ping" /\ input[2].signal[2] < 0

(* How long an answer took is the receiver's own measure.                   *)
AsSent(input) == IF input[1] = "Answer" THEN <<"Answer", [from |-> input[2].from, standing |-> input[2].standing]>> ELSE input

Holds(line) ==
    CASE line.event = "received" ->
            LET from == line.input[2].from
            IN  Require("nothing is received from a node that it did not send",
                        from \in Traced \ {Me} /\ ~IsRollCall(line.input) => <<Me, AsSent(line.input)>> \in Inputs[from])
      [] line.event = "accepted" ->
            Require("a certificate's signers sent its vote", \A signer \in line.signers \cap Traced : line.vote \in VotesSent[signer])
      [] line.event = "accepted_skip" ->
            Require("a certificate's signers sent its vote", \A signer \in line.signers \cap Traced : line.round \in SkipsSent[signer])
      [] line.event = "signalled" /\ line.signal[1] \in DOMAIN SaidFor ->
            Require("a certificate's signers sent its vote",
                    \A signer \in line.signal[2].signers \cap Traced : line.signal[2].round \in SaidFor[line.signal[1]][signer])
      [] line.event \in {"reported", "skipped"} ->
            Require("nodes report the same blocks, or else their certificates convict a third", ForksAreAccountable)
      [] line.event = "accused"    -> Require("no honest node is accused", line.culprits \cap Traced = {})
      [] line.event = "distrusted" -> Require("no honest node is distrusted", line.validator \notin Traced)
      [] OTHER -> TRUE

Next == Step(LAMBDA line : (Holds(line) = TRUE) /\ UNCHANGED rules, TRUE)
=============================================================================
