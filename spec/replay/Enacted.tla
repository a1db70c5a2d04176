------------------------------- MODULE Enacted -------------------------------
(* The code's seats equal Seats.tla: each block that a node found valid,    *)
(* and each that the driver of random orders made, has the registry, the    *)
(* payments, the wages, the role and the terms that the spec gives it.      *)
EXTENDS Seats, Stepping

VARIABLE begins  \* By each closing block that was seen: the epoch that it begins.

NoBlocks == "0000000000000000000000000000000000000000000000000000000000000000"

Without(record, field) == [it \in DOMAIN record \ {field} |-> record[it]]
Each(list, Changed(_)) == [place \in DOMAIN list |-> Changed(list[place])] \o <<>>

(* The code's also has names of leavers, and the last terms, for peers.     *)
RegistryOf(it) == [(Without(it, "terms") @@ [pay |-> None]) EXCEPT !.departed = Each(@, LAMBDA departure : Without(departure, "name"))]
PaymentOf(it)  == [from |-> it.from, to |-> it.to, amount |-> it.amount, fee |-> it.fee, nonce |-> it.nonce]

(* The block after these operations, or None once the code has differed.    *)
RECURSIVE After(_, _, _)
After(at, block, operations) ==
    IF operations = <<>> THEN block
    ELSE LET next == TLCEval(Taken(at, block, operations[1]))
         IN  Only(Require("E9 to E11 a block takes the operations that the spec takes", (next # None) = operations[1].is_taken),
                  After(at, Either(next, block), Tail(operations)))

Sits(epoch) ==
    epoch.origin \in DOMAIN begins =>
        Same("E4 an epoch has the members and parameters of its terms", begins[epoch.origin], Without(epoch, "origin"))

Enacts(line) ==
    \E at \in {[epoch |-> line.sitting, slot |-> line.slot, escrows |-> line.escrows, burned |-> line.burned]} :
    \E block \in {After(at, Opened(at, RegistryOf(line.before), line.follows_closing), line.operations)} :
        /\ block # None /\ Sits(at.epoch) = TRUE
        /\ Same("E2, E3 a block's role is the spec's", RoleOf(at, block, line.follows_closing), line.role.kind)
        /\ Same("E9, E11 a block's payments are the spec's", block.payments, Each(line.payments, PaymentOf))
        /\ Same("E14 a block's wages are the spec's", block.wages, Items(line.wages))
        /\ Require("E14 wages are in the order of their numbers", \A place \in DOMAIN line.wages \ {1} : line.wages[place - 1].order < line.wages[place].order)
        /\ \E end \in {IF line.role.kind = "closing" THEN Closed(at, block) ELSE [registry |-> block.registry, terms |-> None]} :
            /\ Same("E12 a closing block's terms are the spec's", Only(end.terms # None, [blocks |-> NoBlocks] @@ end.terms), line.terms)
            /\ Same("E9 to E12 a block's registry is the spec's", end.registry, RegistryOf(line.after))
            /\ Require("a header has the hashes of its registry and its terms", line.hashes[1] = line.hashes[2])
            /\ begins' = IF end.terms = None THEN begins
                         ELSE line.checkpoint :> [number |-> end.terms.epoch, slot |-> line.slot, parameters |-> end.terms.parameters,
                                                  holders |-> HoldersAfter(at.epoch.holders, end.terms)] @@ begins

Take(line) ==
    CASE line.event = "enacted" -> Enacts(line)
      [] line.event = "seated"  -> Sits(line.sitting) = TRUE /\ UNCHANGED begins
      [] line.event = "invalid" -> Require("E4 the terms of a valid block can be entered", line.checkpoint \notin DOMAIN begins) /\ UNCHANGED begins
      [] line.event = "accused" ->
            /\ Require("E13 a fork that is not spent halts a node, and nothing else does", line.fork = Halts(line.offence[1], line.offence[2], line.by))
            /\ UNCHANGED begins

Init == AtFirstLine /\ begins = <<>>
Next == Step(Take, TRUE)
=============================================================================
