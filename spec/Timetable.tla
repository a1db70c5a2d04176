----------------------------- MODULE Timetable -----------------------------
(* When a validator votes, and when it closes a slot. Safety needs none of  *)
(* this. Slots come in pairs, a strong one and a quick one. Times are in    *)
(* milliseconds from the genesis, by the validator's own clock.             *)
EXTENDS Rules

CONSTANT SlotLength

IsStrong(slot) == slot % 2 = 0
Pair(slot)     == slot - (slot % 2)

(* Moments of a slot, from its start, for slots of 4 s.                     *)
Hop        == 2000                       \* The longest delay for which recovery is promised.
VoteFrom   == -500
CloseAt    == 250                        \* In a strong slot: the last pair closes.
StrongLate == CloseAt + Hop              \* In a strong slot: every timeout is in.
Overdue    == StrongLate + Hop           \* In a strong slot: a leader with no block yet is passed over.
Verdict    == StrongLate + 2 * Hop + 150 \* In a strong slot: witnesses without a certificate say so.
QuickLate  == 3000

Scaled(ms)       == (ms * SlotLength + 3999) \div 4000
At(slot, moment) == slot * SlotLength + (IF moment < 0 THEN -Scaled(-moment) ELSE Scaled(moment))
Late(slot)       == At(slot, IF IsStrong(slot) THEN StrongLate ELSE QuickLate)

(* The strong slot of the pair that is open.                                *)
OpenPair(now) == Pair(Max(0, now - Scaled(CloseAt)) \div SlotLength)

(* The last slot that is not stalled, given the last final block and its parent. *)
StallsAfter(parent, final) == final + Max(4, 2 * Least({final - parent, 8}))

(* What the rules remember, each a slot.                                    *)
NoTiming ==
    [finalized |-> 0,  \* Of the highest finalize certificate.
     closed    |-> 0,  \* The last that is closed.
     bound     |-> 0]  \* The head in its timeout, or a higher one that the next leader has shown.

(* L7. Having timed out, a validator binds itself to nothing that the next  *)
(* leader has not heard of. A hidden certificate is then of no use.         *)
KeepsPromise(timing, vote) == vote.target.slot > timing.closed \/ vote.source.slot <= timing.bound

(* L3. A block that is not yet justified must also be the leader's.         *)
MayJustify(timing, stallsAfter, now, vote) ==
    LET source == vote.source.slot
        slot   == vote.target.slot
    IN  /\ Rule("L3 no vote before the slot is near", now >= At(slot, VoteFrom))
        /\ Rule("L3 in a stall, no vote before the timeouts are in", slot > stallsAfter => now >= Late(slot))
        /\ Rule("L3 no vote for a block that skips a final one", source >= timing.finalized)
        /\ Rule("L3 a block skips only closed slots", source + 1 = slot \/ timing.closed + 1 >= slot)

(* L5. A vote for a child binds to the parent anyway, so a validator may    *)
(* finalize the parent of any offer, a block that it could vote for now.    *)
IsTimeFor(timing, now, vote, offers) ==
    /\ Rule("L7 a pair closes when the next begins", timing.closed + 1 >= OpenPair(now))
    /\ Rule("L7 a vote in a closed slot keeps the promise",
            \/ KeepsPromise(timing, vote)
            \/ vote.kind = "finalize" /\ \E offer \in offers : offer.source = vote.target /\ KeepsPromise(timing, offer))

(* L6, L7. The pair's own strong slot closes early if its witnesses miss it.*)
MayClose(now, slot) == Rule("L7 no slot closes before its time", slot \in {OpenPair(now) - 1, OpenPair(now)})

AfterClose(timing, slot, head) == [timing EXCEPT !.closed = slot, !.bound = head]
AfterRelease(timing, bound)    == [timing EXCEPT !.bound = Max(@, bound)]

AfterCertificate(timing, vote) ==
    IF vote.kind = "finalize" THEN [timing EXCEPT !.finalized = Max(@, vote.target.slot)] ELSE timing
=============================================================================
