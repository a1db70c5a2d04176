-------------------------------- MODULE Seats --------------------------------
(* E2, E3, E9 to E12, E14, as a function from a block's operations to its   *)
(* registry, its payments and the next epoch's terms. Signatures are taken  *)
(* to be good. An operation that is refused gives None.                     *)
(*                                                                          *)
(* `at` is all that a block goes by: its slot, the escrows in its parent's  *)
(* state, and its epoch's number, origin, parameters and holders. For wages *)
(* it also has what its parent and its epoch's origin had burned.           *)
EXTENDS Spent

LeastCallSlots   == 8
AbsentEpochs     == 7
AbsentSlots      == 32
MembersPerChange == 100
LeastMembers     == 4
MostJoiners      == 256
MostNumbers      == 2048
FirstShare       == 50
WageBytes        == 64

Items(list) == {list[place] : place \in DOMAIN list}
Pick(some)  == IF some = {} THEN None ELSE CHOOSE it \in some : TRUE
Head0(list) == IF list = <<>> THEN None ELSE list[1]

Members(at)       == SeatedIn(at.epoch.holders, at.epoch.number)
Numbers(at)       == {it.number : it \in Members(at)}
Has(at, version)  == at.epoch.parameters.rules >= version
ClosingSlot(at)   == at.epoch.slot + at.epoch.parameters.epoch_slots
HasEnd(at)        == at.epoch.parameters.epoch_slots > 0

-----------------------------------------------------------------------------
(* The registry. A founder with no owner and no fault has no entry.         *)
NoRegistry == [seats |-> {}, present |-> {}, queue |-> <<>>, departed |-> <<>>, pay |-> None]

Unowned(number)         == [number |-> number, owner |-> None, address |-> None, missed |-> 0, convicted |-> FALSE]
Tenure(registry, number) == LET it == Pick({it \in registry.seats : it.number = number}) IN IF it = None THEN Unowned(number) ELSE it
WithTenure(registry, it) == [registry EXCEPT !.seats = ({old \in @ : old.number # it.number} \cup {it}) \ {Unowned(it.number)}]

SeatOf(registry, owner)  == Pick({it \in registry.seats : it.owner = owner})
PlaceOf(registry, owner) == Pick({it \in Items(registry.queue) : it.owner = owner})
Waiting(registry)        == {it \in Items(registry.queue) : it.candidate # None}
IsCancelled(place)       == place.candidate # None /\ place.candidate.cancelled

Keeping(registry, IsKept(_)) == [registry EXCEPT !.queue = SelectSeq(@, IsKept)]
Unqueued(registry, owner)    == Keeping(registry, LAMBDA it : it.owner # owner)

WithCandidates(registry, Changed(_)) ==
    [registry EXCEPT !.queue = [place \in DOMAIN @ |-> IF @[place].candidate = None THEN @[place] ELSE [@[place] EXCEPT !.candidate = Changed(@)]] \o <<>>]

(* E11. Whether a key that has left still answers for its offences.         *)
IsFrozenIn(departure, version, epoch, slot) ==
    slot < departure.thaws \/ (version >= 7 /\ epoch < departure.epoch + FrozenEpochs)
Frozen(at, registry) == {it \in Items(registry.departed) : IsFrozenIn(it, at.epoch.parameters.rules, at.epoch.number, at.slot)}

-----------------------------------------------------------------------------
(* E9. Each of these gives the registry after an order, or None.            *)
Only(holds, value) == IF holds THEN value ELSE None

(* The candidate that an order names. It has the first of the variants of   *)
(* its network key that nobody has, and the first of them is that key.      *)
Admitted(at, registry, newcomer, variants, replaces) ==
    LET new     == newcomer.validator
        waiting == {it.candidate.validator : it \in Waiting(registry)}
        KeysOf(some) == {it.network_key : it \in some}
        free    == SelectSeq(variants, LAMBDA key : key \notin KeysOf(at.epoch.holders) \cup KeysOf(waiting))
        names   == {it.name : it \in {it \in Members(at) : it.number # replaces}}
                   \cup {it.candidate.validator.name : it \in {it \in Waiting(registry) : replaces = None \/ it.leaves # replaces}}
    IN  Only(/\ Rule("E9 a key has one seat in its life", new.vote_key \notin {it.vote_key : it \in at.epoch.holders})
             /\ new.vote_key \notin {it.vote_key : it \in waiting}
             /\ new.network_key \notin KeysOf(at.epoch.holders) \cup (IF Has(at, 7) THEN {} ELSE KeysOf(waiting))
             /\ Rule("E9 names are unique", new.name \notin names),
             [validator |-> [new EXCEPT !.network_key = free[1]], address |-> newcomer.address, ready |-> FALSE, missed |-> 0, cancelled |-> FALSE])

Queued(at, registry, owner, leaves, candidate) ==
    [Unqueued(registry, owner) EXCEPT !.queue = Append(@, [owner |-> owner, epoch |-> at.epoch.number, leaves |-> leaves, candidate |-> candidate])]

Ordered(at, registry, order, variants) ==
    LET owner  == order.owner  action == order.action
        seat   == SeatOf(registry, owner)
        place  == PlaceOf(registry, owner)
        isFree == Rule("E9 an owner has one seat at most", seat = None) /\ place = None
        mayGo  == seat # None /\ Rule("E11 a convict gives no orders", ~seat.convicted) /\ (place = None \/ place.epoch < at.epoch.number)
        WithCandidate(leaves) ==
            LET candidate == Admitted(at, registry, action.newcomer, variants, leaves)
            IN  Only(candidate # None, Queued(at, registry, owner, leaves, candidate))
    IN  CASE action.kind = "join" ->
                Only(/\ isFree /\ at.epoch.parameters.deposit > 0 /\ HasEnd(at)
                     /\ Len(SelectSeq(registry.queue, LAMBDA it : it.leaves = None)) < MostJoiners, WithCandidate(None))
          [] action.kind = "claim" ->
                LET it == Tenure(registry, action.validator)
                IN  Only(isFree /\ it.number \in Numbers(at) /\ it.owner = None /\ ~it.convicted, WithTenure(registry, [it EXCEPT !.owner = owner]))
          [] action.kind = "rotate" -> Only(mayGo, WithCandidate(seat.number))
          [] action.kind = "leave" ->
                IF seat = None /\ place # None /\ ~IsCancelled(place)
                THEN WithCandidates(registry, LAMBDA it : [it EXCEPT !.cancelled = @ \/ it = place.candidate])
                ELSE Only(mayGo /\ (place = None \/ place.candidate # None), Queued(at, registry, owner, seat.number, None))
          [] action.kind = "withdraw" ->
                Only(/\ Rule("E9 a deposit stays while it has a seat or a place", seat = None /\ place = None)
                     /\ Rule("E9 a deposit stays while a key of its owner is frozen", \A it \in Frozen(at, registry) : it.owner # owner), registry)

Escrow(at, owner) == CHOOSE it \in at.escrows : it.owner = owner
Payment(escrow, to, amount, fee) == [from |-> escrow.address, to |-> to, amount |-> amount, fee |-> fee, nonce |-> escrow.nonce]

(* The one transfer that an order makes, if its escrow can.                 *)
PaymentFor(at, order) ==
    LET escrow == Escrow(at, order.owner)  fees == at.epoch.parameters.fees
        isPaid == order.action.kind = "withdraw"
        amount == IF isPaid THEN order.action.amount ELSE 0
    IN  Only(/\ at.slot <= order.last_valid_slot /\ order.nonce = escrow.nonce
             /\ order.fee >= fees.least + (IF isPaid /\ ~escrow.owner_has_account THEN fees.opening ELSE 0)
             /\ escrow.balance >= Max(amount + order.fee, IF order.action.kind = "join" THEN at.epoch.parameters.deposit ELSE 1),
             Payment(escrow, IF isPaid THEN order.owner ELSE escrow.address, amount, order.fee))

-----------------------------------------------------------------------------
(* A block so far. Each escrow pays once in it.                             *)
Begin(registry) == [registry |-> registry, payments |-> <<>>, wages |-> {}, change |-> None, is_empty |-> TRUE]

(* E14. A block before its operations, so that its leader has no say in the *)
(* wages. They are divided by all members, whoever has answered.            *)
Opened(at, before, followsClosing) ==
    LET pay      == IF before.pay = None /\ Has(at, 9) THEN [share |-> FirstShare, settled |-> at.burned.origin] ELSE before.pay
        members  == Cardinality(Members(at))
        wage     == (((at.burned.parent - pay.settled) * pay.share) \div 100) \div members
        earners  == {it \in before.seats : wage > 0 /\ it.owner # None /\ ~it.convicted /\ it.number \in before.present}
        isDue    == /\ pay # None /\ ~followsClosing /\ HasEnd(at) /\ at.slot >= ClosingSlot(at)
                    /\ Cardinality(before.present) >= TwoThirdsOf(members)
                    /\ wage > 0 \/ pay.share = 0
                    /\ Cardinality(earners) * WageBytes <= (at.epoch.parameters.slot_bytes \div at.epoch.parameters.blocks_per_slot) \div 2
    IN  IF ~isDue THEN Begin([before EXCEPT !.pay = pay])
        ELSE [Begin([before EXCEPT !.pay = [pay EXCEPT !.settled = at.burned.parent - wage * Cardinality(earners)]])
              EXCEPT !.wages = {[to |-> it.owner, amount |-> wage, order |-> at.epoch.number * MostNumbers + it.number] : it \in earners}]

(* A deposit that is burned is no fee, and is never shared.                 *)
Forfeiting(registry, amount) == IF registry.pay = None THEN registry ELSE [registry EXCEPT !.pay.settled = @ + amount]

Sharing(block, share) ==
    IF share = None THEN block ELSE Only(block.registry.pay.share = share.from, [block EXCEPT !.registry.pay.share = share.to])

Paying(block, registry, payment) ==
    Only(registry # None /\ payment # None /\ \A it \in Items(block.payments) : it.from # payment.from,
         [block EXCEPT !.registry = registry, !.payments = Append(@, payment)])

(* E10.                                                                     *)
IsCalling(at) == HasEnd(at) /\ at.slot >= ClosingSlot(at) - Max(at.epoch.parameters.epoch_slots \div 4, LeastCallSlots)

Answered(at, block, signers) ==
    Only(IsCalling(at) /\ signers \ block.registry.present # {}, [block EXCEPT !.registry.present = @ \cup signers])

Readied(at, block, key, epoch) ==
    LET Is(candidate) == candidate.validator.vote_key = key
    IN  Only(IsCalling(at) /\ epoch = at.epoch.number /\ \E it \in Waiting(block.registry) : Is(it.candidate) /\ ~it.candidate.ready,
             [block EXCEPT !.registry = WithCandidates(@, LAMBDA it : [it EXCEPT !.ready = @ \/ Is(it)])])

(* E11. One deposit backs all of an owner's keys, so its present seat and   *)
(* its place in the queue go too.                                           *)
Punished(at, block, registry, owner) ==
    LET seats  == {[it EXCEPT !.convicted = @ \/ (it.owner = owner /\ ~Rule("E11 a rotation is no way out", FALSE))] : it \in registry.seats}
        marked == Unqueued([registry EXCEPT !.seats = seats], owner)
        escrow == Escrow(at, owner)
    IN  IF owner = None THEN [block EXCEPT !.registry = registry]
        ELSE IF escrow.balance < Max(1, at.epoch.parameters.fees.least) THEN [block EXCEPT !.registry = marked]
        ELSE Paying(block, Forfeiting(marked, escrow.balance), Payment(escrow, escrow.address, 0, escrow.balance))

Accused(at, block, epoch, number) ==
    LET registry  == block.registry
        holder    == Pick({it \in SeatedIn(at.epoch.holders, epoch) : it.number = number})
        departure == Pick({it \in Frozen(at, registry) : it.vote_key = holder.vote_key})
        tenure    == Tenure(registry, number)
        Marked(list) == [place \in DOMAIN list |-> [list[place] EXCEPT !.convicted = @ \/ list[place] = departure]] \o <<>>
    IN  IF epoch > at.epoch.number \/ holder = None THEN None
        ELSE IF holder.until = None
        THEN Only(~tenure.convicted, Punished(at, block, WithTenure(registry, [tenure EXCEPT !.convicted = TRUE]), tenure.owner))
        ELSE Only(departure # None /\ ~departure.convicted, Punished(at, block, [registry EXCEPT !.departed = Marked(@)], departure.owner))

(* E8. A change stands alone. Upgrade.tla says when it has its approvals.   *)
Taken(at, block, it) ==
    LET next == CASE it.kind = "change"  -> Only(block.is_empty, Sharing([block EXCEPT !.change = it.to], it.share))
                  [] it.kind = "order"   -> Paying(block, Ordered(at, block.registry, it.order, it.variants), PaymentFor(at, it.order))
                  [] it.kind = "ready"   -> Readied(at, block, it.vote_key, it.epoch)
                  [] it.kind = "present" -> Answered(at, block, it.signers)
                  [] it.kind = "accuse"  -> Accused(at, block, it.epoch, it.culprit)
    IN  Only(block.change = None /\ (it.kind = "change" \/ Has(at, 6)) /\ next # None, [next EXCEPT !.is_empty = FALSE])

-----------------------------------------------------------------------------
(* E10. Only a roll call that a quorum answered counts against anyone.      *)
IsAbsence(at, missed) == missed >= AbsentEpochs /\ missed * at.epoch.parameters.epoch_slots >= AbsentSlots

Called(at, registry) ==
    LET counts == Rule("E10 a roll call counts only with a quorum", Cardinality(registry.present) >= TwoThirdsOf(Cardinality(Members(at))))
        Missed(it, isHere) == [it EXCEPT !.missed = IF isHere THEN 0 ELSE IF counts THEN @ + 1 ELSE @]
        seats  == {Missed(Tenure(registry, number), number \in registry.present) : number \in Numbers(at)}
    IN  Keeping(WithCandidates([registry EXCEPT !.seats = {it \in seats : it # Unowned(it.number)}], LAMBDA it : Missed(it, it.ready)),
                LAMBDA it : it.candidate = None \/ ~IsAbsence(at, it.candidate.missed))

(* E12. `next` is the next set, as far as it is chosen.                     *)
Unmoved(registry) == [registry |-> registry, left |-> {}, seated |-> {}]
SizeOf(at, next)  == Cardinality(Members(at)) - Cardinality(next.left) + Cardinality(next.seated)

FirstReady(next, leaves) ==
    Head0(SelectSeq(next.registry.queue, LAMBDA it : it.leaves = leaves /\ it.candidate # None /\ Rule("E12 only a candidate that answered sits", it.candidate.ready)))

NextJoiner(at, next, leaving) ==
    Only(at.epoch.parameters.deposit > 0 /\ SizeOf(at, next) - leaving < at.epoch.parameters.seats, FirstReady(next, None))

FreeNumber(at, next) ==
    LET resting == IF Rule("E12 a number rests while its key is frozen", FALSE) THEN {} ELSE {it.number : it \in Items(next.registry.departed)}
        taken   == Numbers(at) \cup resting \cup {it.number : it \in next.seated}
    IN  Least((0 .. Cardinality(taken)) \ taken)

Sat(at, next, place) ==
    LET number == FreeNumber(at, next)
        tenure == [Unowned(number) EXCEPT !.owner = place.owner, !.address = place.candidate.address]
    IN  [next EXCEPT !.registry = [WithTenure(Unqueued(@, place.owner), tenure) EXCEPT !.present = @ \cup {number}],
                     !.seated = @ \cup {[number |-> number, validator |-> place.candidate.validator]}]

Departed(at, next, number, reason) ==
    LET tenure    == Tenure(next.registry, number)
        departure == [number |-> number, vote_key |-> (CHOOSE it \in Members(at) : it.number = number).vote_key, owner |-> tenure.owner,
                      reason |-> reason, convicted |-> tenure.convicted, epoch |-> at.epoch.number + 1,
                      thaws |-> at.slot + FrozenEpochs * at.epoch.parameters.epoch_slots]
        without   == Keeping(WithTenure(next.registry, Unowned(number)), LAMBDA it : it.leaves # number)
    IN  [next EXCEPT !.registry = [without EXCEPT !.present = @ \ {number}, !.departed = Append(@, departure)], !.left = @ \cup {number}]

(* One leaves, or one sits, or both, if the limits allow it.                *)
Moved(at, next, number, reason, place) ==
    LET One(it)  == IF it = None THEN 0 ELSE 1
        members  == Cardinality(Members(at))
        most     == (members + MembersPerChange - 1) \div MembersPerChange
        size     == SizeOf(at, next) - One(number) + One(place)
        answered == Cardinality(next.registry.present \ {number}) + One(place)
        entered  == IF place = None THEN next ELSE Sat(at, next, place)
    IN  Only(/\ Rule("E12 few seats change at once", Cardinality(next.left) + One(number) <= most /\ Cardinality(next.seated) + One(place) <= most)
             /\ Rule("E12 the set does not become too small", size >= Min(LeastMembers, members))
             /\ Rule("E12 those who answered stay a quorum", answered >= TwoThirdsOf(size))
             /\ place # None => FreeNumber(at, next) < MostNumbers,
             IF number = None THEN entered ELSE Departed(at, entered, number, reason))

Either(first, second) == IF first # None THEN first ELSE second

(* A seat goes to its owner's new key if that is ready. Otherwise, given a  *)
(* reason, it goes to the next joiner or to nobody.                         *)
Unseated(at, next, number, reason) ==
    LET heir == FirstReady(next, number)
    IN  Either(IF heir # None THEN Moved(at, next, number, "rotated", heir)
               ELSE Only(reason # None /\ number \notin next.left,
                         Either(Moved(at, next, number, reason, NextJoiner(at, next, 1)), Moved(at, next, number, reason, None))),
               next)

RECURSIVE Ejecting(_, _, _, _)
Ejecting(at, next, numbers, reason) ==
    IF numbers = {} THEN next ELSE Ejecting(at, TLCEval(Unseated(at, next, Least(numbers), reason)), numbers \ {Least(numbers)}, reason)

RECURSIVE Serving(_, _, _)
Serving(at, next, queue) ==
    LET it     == queue[1]
        served == IF it.leaves # None THEN Unseated(at, next, it.leaves, Only(it.candidate = None, "left"))
                  ELSE Either(Only(NextJoiner(at, next, 0) = it, Moved(at, next, None, None, it)), next)
    IN  IF queue = <<>> THEN next ELSE Serving(at, TLCEval(served), Tail(queue))

(* First the convicted go, then the absent, and then the queue is served.   *)
Reseated(at, registry) ==
    LET convicted == {it.number : it \in {it \in registry.seats : it.convicted}}
        absent    == {it.number : it \in {it \in registry.seats : IsAbsence(at, it.missed)}} \ convicted
        purged    == TLCEval(Ejecting(at, TLCEval(Ejecting(at, Unmoved(registry), convicted, "convicted")), absent, "absent"))
    IN  Serving(at, purged, purged.registry.queue)

(* The registry after a closing block, and its terms. A change may come at  *)
(* any time, so it moves no seat.                                           *)
Closed(at, block) ==
    LET parameters == Either(block.change, at.epoch.parameters)
        number     == at.epoch.number + 1
        swept      == [Keeping(block.registry, LAMBDA it : ~IsCancelled(it))
                       EXCEPT !.departed = SelectSeq(@, LAMBDA it : IsFrozenIn(it, parameters.rules, number, at.slot))]
        next       == TLCEval(IF block.change = None THEN Reseated(at, TLCEval(Called(at, swept))) ELSE Unmoved(swept))
        open       == Keeping(next.registry, LAMBDA it : it.leaves # None \/ parameters.epoch_slots > 0)
    IN  [registry |-> [WithCandidates(open, LAMBDA it : [it EXCEPT !.ready = FALSE]) EXCEPT !.present = {}],
         terms    |-> [epoch |-> number, previous_origin |-> at.epoch.origin.hash, parameters |-> parameters, left |-> next.left, seated |-> next.seated]]

(* E2, E3.                                                                  *)
RoleOf(at, block, followsClosing) ==
    IF followsClosing THEN "trailing" ELSE IF block.change # None \/ (HasEnd(at) /\ at.slot >= ClosingSlot(at)) THEN "closing" ELSE "plain"

(* E4. The holders of the epoch that these terms begin.                     *)
HoldersAfter(holders, terms) ==
    {IF it.until = None /\ it.number \in terms.left THEN [it EXCEPT !.until = terms.epoch] ELSE it : it \in holders}
    \cup {[number |-> it.number, name |-> it.validator.name, vote_key |-> it.validator.vote_key, network_key |-> it.validator.network_key,
           since |-> terms.epoch, until |-> None] : it \in terms.seated}
=============================================================================
