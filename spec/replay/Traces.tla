------------------------------- MODULE Traces -------------------------------
(* `cargo xtask` writes the traces of a run, and its draw, over this module.*)
EXTENDS Rules

Traces       == <<>>
DrawnLeaders == <<>>
DrawnSamples == <<>>
=============================================================================
