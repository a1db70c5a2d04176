-------------------------------- MODULE Lanes --------------------------------
(* How a validator comes by a block's body: the rules of                    *)
(* docs/protocol/lanes.md on which votes rest. Each is a function of what   *)
(* one validator holds. Validating, Assembling and Spreading, in checks/,   *)
(* give them their inputs.                                                  *)
(*                                                                          *)
(* Hashes, signatures and erasure codes are ideal: a header names its body  *)
(* by being it, and a batch arrives whole or not at all. Only plain         *)
(* transfers are here, with no orders, settings, operations or stamps.      *)
EXTENDS Rules, Sequences

CONSTANT BatchIds  \* Numbers, in the order of packer and number.

(* A ledger has a nonce, a balance and a key for each account.              *)
Transfer(from, to, nonce, amount, fee, bytes) ==
    [from |-> from, to |-> to, nonce |-> nonce, amount |-> amount, fee |-> fee, bytes |-> bytes]

CanRun(ledger, t) == t.nonce = ledger.nonce[t.from] /\ t.amount + t.fee <= ledger.balance[t.from]

After(ledger, t) ==
    [ledger EXCEPT !.nonce[t.from] = @ + 1, !.balance[t.from] = @ - t.amount - t.fee, !.balance[t.to] = @ + t.amount]

(* An entry of a batch is a claim: this key made this signature of this     *)
(* transfer. A body leaves the key out, and the ledger supplies it.         *)
Signed(key, t) == [key |-> key, transfer |-> t, signature |-> <<key, t>>]
IsTrue(claim)  == claim.signature = <<claim.key, claim.transfer>>
Spelled(entry) == [transfer |-> entry.transfer, signature |-> entry.signature]

Items(list) == {list[i] : i \in DOMAIN list}

ClaimsOf(ledger, body) ==
    {[key |-> ledger.key[it.transfer.from], transfer |-> it.transfer, signature |-> it.signature] : it \in Items(body)}

Batch(height, entries) == [height |-> height, entries |-> entries]

-----------------------------------------------------------------------------
(* P5 to P7. Gathering.                                                     *)

Newcomer ==
    [batches   |-> [id \in BatchIds |-> None],
     unchecked |-> {},
     verified  |-> {},    \* Every claim that it has found true. Only invariants read this.
     valid     |-> None]  \* The body and the outcome of the block that it may vote for.

(* From the packer, a relay or a repair. Only the first version counts.     *)
Gather(me, id, batch) ==
    IF me.batches[id] # None THEN me ELSE [me EXCEPT !.batches[id] = batch, !.unchecked = @ \cup {id}]

Expire(me, id) == [me EXCEPT !.batches[id] = None, !.unchecked = @ \ {id}]

Check(me, id) ==
    LET claims == Items(me.batches[id].entries)
    IN  IF id \notin me.unchecked THEN me
        ELSE IF Rule("P7 a batch with a false signature is dropped", \A claim \in claims : IsTrue(claim))
        THEN [me EXCEPT !.unchecked = @ \ {id}, !.verified = @ \cup {claim \in claims : IsTrue(claim)}]
        ELSE Expire(me, id)

Shelf(me) == {id \in BatchIds : me.batches[id] # None /\ Rule("C3 only checked batches count", id \notin me.unchecked)}

-----------------------------------------------------------------------------
(* C2. Making a body of batches.                                            *)

RECURSIVE Placed(_, _)
Placed(me, ids) ==
    IF ids = {} THEN <<>>
    ELSE LET Height(id) == me.batches[id].height
             id == CHOOSE a \in ids : \A b \in ids : Height(a) < Height(b) \/ (Height(a) = Height(b) /\ a <= b)
             entries == me.batches[id].entries
         IN  [i \in 1 .. Len(entries) |-> [entry |-> entries[i], id |-> id]] \o Placed(me, ids \ {id})

At(placed, i) == placed[i].entry.transfer

(* Of these places, the one with the highest fee, and then the first.       *)
Dearest(placed, places) ==
    CHOOSE a \in places : \A b \in places :
        At(placed, a).fee > At(placed, b).fee \/ (At(placed, a).fee = At(placed, b).fee /\ a <= b)

Run(draft, placed, i, limit) ==
    LET t    == At(placed, i)
        runs == /\ CanRun(draft.ledger, t)
                /\ Rule("C2 an entry's key is the one that the ledger names", placed[i].entry.key = draft.ledger.key[t.from])
    IN  IF draft.bytes + t.bytes > limit /\ Rule("C2 the length is judged last", runs)
        THEN [draft EXCEPT !.isFull = TRUE]
        ELSE IF ~runs THEN draft
        ELSE [draft EXCEPT !.ledger = After(@, t), !.body = Append(@, Spelled(placed[i].entry)),
                           !.bytes = @ + t.bytes, !.used = @ \cup {placed[i].id}]

(* The turn of the entry at place i. Each dearer rival is tried out of its  *)
(* own turn at most once.                                                   *)
RECURSIVE Contest(_, _, _, _)
Contest(draft, placed, i, limit) ==
    LET t      == At(placed, i)
        dearer == {j \in DOMAIN placed \ draft.early :
                       At(placed, j).from = t.from /\ At(placed, j).nonce = t.nonce /\ At(placed, j).fee > t.fee}
        best   == Dearest(placed, dearer)
        cited  == IF Rule("C2 both rivals' batches are cited", FALSE) THEN {} ELSE {placed[i].id, placed[best].id}
        next   == Run([draft EXCEPT !.early = @ \cup {best}, !.used = @ \cup cited], placed, best, limit)
    IN  IF Rule("C2 a dearer rival is tried first", dearer = {}) THEN Run(draft, placed, i, limit)
        ELSE IF next.isFull \/ next.body # draft.body THEN next
        ELSE Contest(next, placed, i, limit)

(* Tries the entry at place i, and then those that waited for it.           *)
RECURSIVE Try(_, _, _, _)
Try(draft, placed, i, limit) ==
    LET from   == At(placed, i).from
        next   == Contest(draft, placed, i, limit)
        rivals == {j \in next.ahead : At(placed, j).from = from /\ At(placed, j).nonce = next.ledger.nonce[from]}
        best   == Dearest(placed, rivals)
        tried  == IF Rule("C2 a rival that fails displaces no other", FALSE) THEN rivals ELSE {best}
    IN  IF next.isFull \/ rivals = {} THEN next ELSE Try([next EXCEPT !.ahead = @ \ tried], placed, best, limit)

RECURSIVE TakeFrom(_, _, _, _)
TakeFrom(draft, placed, i, limit) ==
    IF i > Len(placed) \/ draft.isFull THEN draft
    ELSE LET t    == placed[i].entry.transfer
             due  == draft.ledger.nonce[t.from]
             next == CASE t.nonce < due -> draft
                       [] t.nonce > due -> [draft EXCEPT !.ahead = @ \cup {i}]
                       [] OTHER         -> Try(draft, placed, i, limit)
         IN  TakeFrom(next, placed, i + 1, limit)

Take(me, ledger, ids, limit) ==
    TakeFrom([ledger |-> ledger, body |-> <<>>, bytes |-> 0, used |-> {}, ahead |-> {}, early |-> {}, isFull |-> FALSE],
             Placed(me, ids), 1, limit)

-----------------------------------------------------------------------------
(* C1, C3 and C4. Leading and voting. `ledger` is the parent's.             *)

Propose(me, ledger, limit) ==
    LET draft == Take(me, ledger, Shelf(me), limit)
    IN  [header |-> [body |-> draft.body, ledger |-> draft.ledger], outline |-> [cited |-> draft.used, bytes |-> draft.bytes]]

Validate(me, header, body, ledger) ==
    IF Rule("C3 the body is the header's", body = header.body) /\ Rule("C3 the outcome is the header's", ledger = header.ledger)
    THEN [me EXCEPT !.valid = [body |-> body, ledger |-> ledger]]
    ELSE me

(* It checks no signature.                                                  *)
Assemble(me, ledger, header, outline) ==
    LET limit == IF Rule("C1 a voter stops at the outline's length", FALSE) THEN 1000 ELSE outline.bytes
        draft == Take(me, ledger, outline.cited, limit)
    IN  IF outline.cited \subseteq Shelf(me) THEN Validate(me, header, draft.body, draft.ledger) ELSE me

(* None unless every transfer runs.                                         *)
RECURSIVE Executed(_, _)
Executed(ledger, body) ==
    IF body = <<>> THEN ledger
    ELSE IF CanRun(ledger, Head(body).transfer) THEN Executed(After(ledger, Head(body).transfer), Tail(body)) ELSE None

(* A body that was fetched or pushed.                                       *)
Apply(me, ledger, header, body) ==
    LET known == UNION {Items(me.batches[id].entries) : id \in Shelf(me)}
        IsKnown(claim) ==
            \E entry \in known : entry.signature = claim.signature /\ Rule("C3 only the very claim of a batch is skipped", entry = claim)
        new == {claim \in ClaimsOf(ledger, body) : ~IsKnown(claim)}
        outcome == Executed(ledger, body)
    IN  IF outcome # None /\ Rule("C3 the other signatures are checked", \A claim \in new : IsTrue(claim))
        THEN Validate([me EXCEPT !.verified = @ \cup {claim \in new : IsTrue(claim)}], header, body, outcome)
        ELSE me

MustPush(complainers, hasLostABlock) ==
    Cardinality(complainers) >
        IF hasLostABlock /\ ~Rule("C4 a sixth is enough after a lost block", FALSE) THEN N \div 6 ELSE N - Quorum
=============================================================================
