------------------------------- MODULE Seating -------------------------------
(* What Seats.tla is for. Owners give any order at any time, anybody may be *)
(* accused, and any members and candidates answer a roll call. Each step is *)
(* a block. An epoch is one slot, fees are nothing, and an escrow holds a   *)
(* deposit or nothing. The checks shorten the waits of 31 and 7 epochs.     *)
EXTENDS Seats

CONSTANTS Owners, Keys,  \* Keys are numbers, and the founders have those below N.
          Epochs, Orders \* How many handovers and operations there may be.

VARIABLES epoch, registry,
          orders,   \* How many operations there have been.
          backer,   \* The owner whose deposit answers for each key, if any.
          emptied,  \* The keys whose deposit has been paid back,
          burned,   \* and the owners whose deposit was burned last.
          asked,    \* The keys whose owners have ordered them out.
          silent,   \* How many answered roll calls in a row each key has missed.
          faults    \* What was wrong with the last handover.

Entry(key, name) == [name |-> name, vote_key |-> key, network_key |-> key]
Parameters == [rules |-> 7, fees |-> [least |-> 0, opening |-> 0], epoch_slots |-> 1, deposit |-> 1, seats |-> N + 1]

At == [epoch |-> epoch, slot |-> epoch.slot + 1,
       escrows |-> {[owner |-> it, address |-> <<it>>, balance |-> 1, nonce |-> 0, owner_has_account |-> TRUE] : it \in Owners}]
Block(operation) == Taken(At, Begin(registry), operation)

Init ==
    /\ epoch = [number |-> 0, origin |-> Genesis, slot |-> 0, parameters |-> Parameters,
                holders |-> {[number |-> it, since |-> 0, until |-> None] @@ Entry(it, it) : it \in Validators}]
    /\ registry = NoRegistry /\ orders = 0 /\ backer = [key \in Keys |-> None] /\ emptied = {} /\ burned = {} /\ asked = {}
    /\ silent = [key \in Keys |-> 0] /\ faults = {}

KeyOf(number) == (CHOOSE it \in Members(At) : it.number = number).vote_key
Order(owner, action) ==
    [kind |-> "order", variants |-> IF "newcomer" \in DOMAIN action THEN <<action.newcomer.validator.network_key>> ELSE <<>>,
     order |-> [owner |-> owner, fee |-> 0, nonce |-> 0, last_valid_slot |-> At.slot, action |-> action]]

(* Founders are alike, so only two are named. A newcomer may want the name  *)
(* or the key of the first.                                                 *)
Named     == {0, 1}
NewKey    == Least(Keys \ ({it.vote_key : it \in epoch.holders} \cup {it.candidate.validator.vote_key : it \in Waiting(registry)}))
Newcomers == {[validator |-> it, address |-> None] : it \in {Entry(NewKey, NewKey), Entry(NewKey, 0), [Entry(NewKey, NewKey) EXCEPT !.vote_key = 0]}}
Actions   == [kind : {"join", "rotate"}, newcomer : Newcomers] \cup [kind : {"claim"}, validator : Named]
             \cup [kind : {"leave"}] \cup [kind : {"withdraw"}, amount : {1}]

Give(owner, action) ==
    \E block \in {Block(Order(owner, action))} \ {None} :
        /\ registry' = block.registry /\ burned' = {}
        /\ backer' = IF action.kind = "claim" THEN [backer EXCEPT ![KeyOf(action.validator)] = owner] ELSE backer
        /\ emptied' = emptied \cup {key \in Keys : action.kind = "withdraw" /\ backer[key] = owner}
        /\ asked' = asked \cup {KeyOf(it.number) : it \in {it \in registry.seats : it.owner = owner /\ action.kind \in {"leave", "rotate"}}}

Accusation(holder) == [kind |-> "accuse", epoch |-> holder.since, culprit |-> holder.number]
Accuse ==
    \E holder \in {it \in epoch.holders : it.vote_key \in Named \/ it.since > 0} : \E block \in {Block(Accusation(holder))} \ {None} :
        /\ registry' = block.registry /\ burned' = {it.from[1] : it \in Items(block.payments)} /\ UNCHANGED <<backer, emptied, asked>>

FaultsOf(answered, ready, terms) ==
    LET next    == SeatedIn(HoldersAfter(epoch.holders, terms), terms.epoch)
        sat     == {it.validator.vote_key : it \in terms.seated}
        IsDue(number) == Tenure(registry, number).convicted \/ silent'[KeyOf(number)] >= AbsentEpochs
        joiners == SelectSeq(registry.queue, LAMBDA it : it.leaves = None /\ ~IsCancelled(it) /\ it.candidate.validator.vote_key \in ready)
        Unless(holds, fault) == IF holds THEN {} ELSE {fault}
    IN  Unless(Cardinality(terms.left) <= 1 /\ Cardinality(sat) <= 1, "churn")
        \cup Unless(next # Members(At) => Cardinality({it \in next : it.number \in answered \/ it.vote_key \in ready}) >= TwoThirdsOf(Cardinality(next)), "quorum")
        \cup Unless(\A number \in terms.left : IsDue(number) \/ KeyOf(number) \in asked, "ousted")
        \cup Unless((\E number \in Numbers(At) : IsDue(number)) /\ Cardinality(answered) >= Cardinality(Members(At)) - 1
                    /\ Cardinality(Members(At)) > LeastMembers => \E number \in terms.left : IsDue(number), "lingers")
        \cup Unless(\A place \in DOMAIN joiners : joiners[place].candidate.validator.vote_key \in sat => place = 1, "overtaken")
        \cup Unless(sat \subseteq ready, "unready")

(* Up to two members are silent.                                            *)
Close ==
    \E missing \in SUBSET {it.number : it \in {it \in Members(At) : it.vote_key \in Named}} :
    \E ready \in SUBSET {it.candidate.validator.vote_key : it \in Waiting(registry)} :
    \E called \in {WithCandidates([registry EXCEPT !.present = Numbers(At) \ missing], LAMBDA it : [it EXCEPT !.ready = it.validator.vote_key \in ready])} :
    \E end \in {Closed(At, Begin(called))} :
        /\ registry' = end.registry /\ burned' = {} /\ UNCHANGED <<orders, emptied, asked>>
        /\ epoch' = [epoch EXCEPT !.number = @ + 1, !.slot = @ + 1, !.holders = HoldersAfter(@, end.terms)]
        /\ backer' = [key \in Keys |-> LET seat == Pick({it \in end.terms.seated : it.validator.vote_key = key})
                                       IN  IF seat = None THEN backer[key] ELSE Tenure(end.registry, seat.number).owner]
        /\ silent' = [key \in Keys |-> IF \A number \in missing : KeyOf(number) # key THEN 0
                                       ELSE Min(AbsentEpochs, silent[key] + IF Cardinality(called.present) >= TwoThirdsOf(Cardinality(Members(At))) THEN 1 ELSE 0)]
        /\ faults' = FaultsOf(called.present, ready, end.terms)

Next ==
    \/ epoch.number < Epochs /\ Close
    \/ /\ orders < Orders /\ orders' = orders + 1 /\ UNCHANGED <<epoch, silent, faults>>
       /\ Accuse \/ \E owner \in Owners, action \in Actions : Give(owner, action)

Symmetry == Permutations(Owners)

-----------------------------------------------------------------------------
Answerable == {it \in epoch.holders : it.until = None \/ epoch.number < it.until + FrozenEpochs}
IsConvicted(holder) ==
    IF holder.until = None THEN Tenure(registry, holder.number).convicted
    ELSE \E it \in Items(registry.departed) : it.vote_key = holder.vote_key /\ it.convicted

(* E11. Until 31 epochs after it has left, a key's deposit is not paid back *)
(* and any offence of the key burns it. That costs the owner its seat.      *)
DepositAnswers ==
    \A it \in Answerable :
        /\ it.vote_key \notin emptied
        /\ IsConvicted(it) \/ LET block == Block(Accusation(it))
                              IN  block # None /\ {payment.from[1] : payment \in Items(block.payments)} = {backer[it.vote_key]} \ {None}
ConvictsAreMarked == \A it \in registry.seats : it.owner \in burned => it.convicted
ConvictsStayOut   == \A it \in registry.seats : it.convicted => PlaceOf(registry, it.owner) = None

(* E9, E12. Terms that broke this would stop every node.                    *)
AreDistinct(some, field) == Cardinality({it[field] : it \in some}) = Cardinality(some)
SetIsValid == AreDistinct(epoch.holders, "vote_key") /\ AreDistinct(Members(At), "name") /\ Cardinality(Members(At)) >= Min(N, LeastMembers)
OneSeatEach == AreDistinct({it \in registry.seats : it.owner # None}, "owner")
NumbersRest == \A old, new \in epoch.holders : old.number = new.number /\ old.since < new.since => old.until + FrozenEpochs <= new.since

FewChange          == "churn" \notin faults
NextSetCanStart    == faults \cap {"quorum", "unready"} = {}
NobodyIsOusted     == "ousted" \notin faults
TheDueGo           == "lingers" \notin faults
JoinersKeepOrder   == "overtaken" \notin faults

(* Must fail.                                                               *)
NoNumberIsGivenAgain == AreDistinct(epoch.holders, "number")
NoLeaverIsPaidBack   == emptied = {}
=============================================================================
