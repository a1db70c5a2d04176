------------------------------ MODULE Stepping ------------------------------
(* Takes traces line by line. `cargo xtask` writes the module Traces, and   *)
(* requires each trace to be announced as accepted. One that stops early    *)
(* has failed.                                                              *)
EXTENDS Traces, Sequences, TLC

VARIABLES trace,    \* Which of the traces.
          position  \* Its next line.

(* TLC would build the table anew at each use, so a register holds it.      *)
ASSUME TLCSet(2, Traces)
Lines == TLCGet(2)[trace].lines
Me    == TLCGet(2)[trace].me

(* A condition that says its name when a line breaks it.                    *)
Require(name, holds) ==
    IF holds THEN TRUE
    ELSE ~PrintT("rejected " \o ToString(TLCGet(1)[1]) \o " " \o ToString(TLCGet(1)[2]) \o " " \o name)

Same(name, bySpec, byCode) ==
    Require(name, IF bySpec = byCode THEN TRUE ELSE ~PrintT("expected " \o ToString(trace) \o " " \o ToString(bySpec)))

AtFirstLine == trace \in {t \in DOMAIN TLCGet(2) : ~TLCGet(2)[t].is_branch} /\ position = 1

(* Takes the next line. At the end, a trace is accepted if `finish` holds.  *)
Step(Take(_), finish) ==
    /\ TLCSet(1, <<trace, position>>)
    /\ IF position > Len(Lines)
       THEN finish /\ PrintT("accepted " \o ToString(trace)) /\ FALSE
       ELSE (\E line \in {Lines[position]} : Take(line)) /\ position' = position + 1 /\ UNCHANGED trace

(* Each line has one outcome, so this tells states apart at no cost.        *)
View == <<trace, position>>
=============================================================================
