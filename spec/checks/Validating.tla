----------------------------- MODULE Validating ------------------------------
(* One validator of Lanes.tla, to which everybody lies, so their number     *)
(* does not matter. Any version of a batch may come, and expire, at any     *)
(* time. The header, the outlines and the fetched bodies are arbitrary.     *)
EXTENDS Lanes

CONSTANT Longest  \* The most entries in a batch.

VARIABLES me, header

Parent == [nonce |-> <<0, 0>>, balance |-> <<3, 0>>, key |-> <<"owner", "other">>]
First  == Transfer(1, 2, 0, 1, 0, 1)
Second == Transfer(1, 2, 1, 1, 0, 1)

(* The third has another transfer's signature. The fourth is true, but by a *)
(* key that may not spend.                                                  *)
Entries ==
    {Signed("owner", First), Signed("owner", Second),
     [Signed("owner", First) EXCEPT !.transfer = Second], Signed("thief", First)}

Lists(items, most) == UNION {[1 .. n -> items] : n \in 1 .. most}
Bodies == Lists({Spelled(entry) : entry \in Entries}, 2)

Init ==
    /\ me = Newcomer
    /\ header \in {[body |-> body, ledger |-> ledger] :
                      body \in {it \in Bodies : it[1].transfer = First},
                      ledger \in {After(Parent, First), After(After(Parent, First), Second)}}

Next ==
    /\ me.valid = None /\ UNCHANGED header
    /\ \/ \E id \in BatchIds :
            \/ me.batches[id] = None /\ \E entries \in Lists(Entries, Longest) : me' = Gather(me, id, Batch(0, entries))
            \/ me' = Check(me, id)
            \/ me' = Expire(me, id)
       \/ \E cited \in SUBSET BatchIds, bytes \in 1 .. 2 : me' = Assemble(me, Parent, header, [cited |-> cited, bytes |-> bytes])
       \/ \E body \in {header.body, <<Spelled(Signed("owner", First))>>} : me' = Apply(me, Parent, header, body)

ValidIsChecked ==
    me.valid # None =>
        /\ me.valid = header
        /\ Executed(Parent, header.body) = header.ledger
        /\ \A claim \in ClaimsOf(Parent, header.body) : claim \in me.verified /\ IsTrue(claim)

(* Must fail.                                                               *)
NeverValid == me.valid = None \/ Len(header.body) < 2
=============================================================================
