----------------------------- MODULE Behaviours -----------------------------
(* Prints what each validator's rules are given in the behaviours of Timed, *)
(* for `cargo xtask behaviours` to give the real ones the same. That writes *)
(* the module Draw, so the leaders are those that the code draws.           *)
EXTENDS Timed, Draw

DrawnLeader(round) == DrawnLeaders[round]

Write(v, line) == PrintT("line " \o ToString([plan |-> <<plan.begin, plan.length, plan.fault, plan.victim, Cardinality(plan.slow)>>, me |-> v, at |-> now] @@ line))

IsRestarting == inputs = <<>> /\ old = None /\ now = Healed /\ Restarts

Written ==
    /\ inputs # <<>> => Write(inputs[1][1], [input |-> inputs[1][2]])
    /\ IsRestarting => Write(plan.victim, [highest |-> Highest(nodes[plan.victim])])
=============================================================================
