------------------------------- MODULE Timing -------------------------------
(* Every length of time, and every size of block, that Validator.tla uses.  *)
(* It follows crates/consensus/src/timing.rs. Safety needs none of it.      *)
(* Times are in milliseconds, s is a validator's state, and view is what    *)
(* it knows of the blocks.                                                  *)
EXTENDS Rules, Sequences

CONSTANTS Epoch, SlotLength  \* From the genesis.
BeatsPerSlot == 4            \* A model or a replay puts its own in its place.

DivCeil(a, b)         == (a + b - 1) \div b
Since(later, earlier) == Max(0, later - earlier)
Scaled(ms)            == DivCeil(ms * SlotLength, 4000)

LeastHop       == Scaled(150)
SlowHop        == Scaled(500)
FarHop         == Scaled(800)
TightHop       == Scaled(1500)
MostHop        == Scaled(2200)
CallInterval   == Scaled(500)
EarlyInterval  == Scaled(500)
RepeatInterval == Scaled(500)
ProbeInterval  == Scaled(1000)
AskInterval    == Scaled(1000)
SpareInterval  == Scaled(11000)
TripsToFinal   == 3
GraceInterval  == Scaled(1000)
LagTimers      == 8
MostLagTime    == 1000
LagsInAHop     == Max(8, N \div 16)
FreeStrikes    == 8
MostStrikes    == 36
OverdueStrikes == 6
WaitHops       == 2
FetchHops      == 2
RoundHops      == 5
LeanHops       == 4
HurriedHops    == 3
MostHops       == WaitHops + FetchHops + RoundHops

(* The calendar: crates/protocol/src/calendar.rs.                           *)
BeatLength    == DivCeil(SlotLength, BeatsPerSlot)
LongBeat      == DivCeil(BeatsPerSlot, 4)
BeatAt(clock) == (Since(clock, Epoch) * BeatsPerSlot) \div SlotLength
TimeOf(beat)  == Epoch + DivCeil(beat * SlotLength, BeatsPerSlot)
EveOf(beat)   == Max(0, beat - (beat % BeatsPerSlot) - 1)

SlotBytes   == 2000000    \* A replay puts the chain's own in its place.
BlockBytes  == 2000000
HeaderBytes == 2000
InlineBytes == 512
IdleBytes   == 64
StretchRounds == 64
UsualBytes  == Max(1000000, Min(BlockBytes, 2 * (SlotBytes \div BeatsPerSlot)))
Room(parent, beat) == Max(0, Min(BlockBytes, (beat - Max(parent, EveOf(beat))) * (SlotBytes \div BeatsPerSlot)) - HeaderBytes)

(* The timers' time, s.now, goes on as the clock does, but never back.      *)
When(s, clock) == clock + Since(s.now, s.clock)

-----------------------------------------------------------------------------
(* L10, L11. A hop is what probes measure, or what strikes make it.         *)
HopOf(sent, now) == (Since(now, sent) * 11) \div 20
MeasuredHop(s)   == IF s.open = <<>> THEN s.hop ELSE Max(s.hop, Min(HopOf(s.open[1].sent, s.now), MostHop))
StruckHop(s)     == Min(Scaled(150 + 75 * Max(0, s.strikes - FreeStrikes)), MostHop)
Hop(s)           == Max(MeasuredHop(s), StruckHop(s))
StruckTime(s)    == MostHops * (StruckHop(s) - LeastHop)
LinksAreSlow(s)  == Hop(s) > SlowHop
IsLean(s)        == Hop(s) <= Scaled(200)

(* The strikes after a skip. A round that was far overdue counts for more.  *)
RoundBegan(s) == Max(s.entered, When(s, TimeOf(BeatsPerSlot)))
IsOverdue(s) == s.now > Max(RoundBegan(s), s.listened_at) + LongBeat * BeatLength + MostHops * Hop(s) + SlotLength
Struck(s)    == IF s.floor = None \/ s.round <= s.floor.proposal THEN s.strikes
                ELSE Min(s.strikes + (IF IsOverdue(s) THEN OverdueStrikes ELSE 1), MostStrikes)

(* L13. Finality lags unless it has lately got further twice. A host that   *)
(* is late for its own timers makes any link look slow.                     *)
IsLagging(s) == s.now >= s.finalized_at[2] + 2 * LongBeat * BeatLength + GraceInterval
IsSteady(s)  == s.finalities = 2 /\ ~IsLagging(s)
IsHeldUp(s)  == s.now >= RoundBegan(s) + LongBeat * BeatLength + SlotLength
Strain(s)    == (LagsInAHop * s.lags) \div LagTimers
IsHurried(s) == IsLagging(s) /\ s.hop > FarHop + Strain(s)

(* L7.                                                                      *)
NextRepeat(s) == s.now + Min(Max(Strain(s), RepeatInterval), MostHop)

IsWary(s)      == s.round < s.wary_until
FollowsSkip(s) == s.promise + 1 < s.round

TimeToSend(bytes) == Scaled((Min(bytes, UsualBytes) * 400) \div 1000000)

TimeForTheBody(view) == TimeToSend(IF view.proposed = None THEN 0 ELSE view.proposed.bytes)

TimeToFetch(s, view) ==
    FetchHops * Hop(s) + 2 * TimeToSend(IF view.head.checkpoint.round >= s.justified THEN view.head.bytes ELSE UsualBytes)

(* L3. What a leader waits for, and how much its block may hold.            *)
FetchPatience(s, view) == TimeToFetch(s, view) + RoundHops * Hop(s)

(* In a hurry, the last vote for a skipped block may be a hop ahead.        *)
Doubt(s)       == IF IsHurried(s) THEN Since(Hop(s), Since(s.entered, s.counted_at)) ELSE 0
LeadersWait(s) == Max(WaitHops * (IF IsWary(s) THEN Hop(s) ELSE StruckHop(s)), Doubt(s))

AfterHead(s, view, beats) ==
    LET byClock == When(s, TimeOf(view.head.beat + beats))
    IN  IF view.head.checkpoint = Genesis THEN byClock ELSE Min(byClock, s.entered + beats * BeatLength + EarlyInterval)

(* After an empty block, a leader with no transfers rests for a long beat.  *)
(* Far above the last final block it always does, to keep proofs short.     *)
IsInAStretch(s, view) == view.head.checkpoint.round > s.finalized + StretchRounds
Rest(s, view)     == IF IsInAStretch(s, view) THEN 2 * LongBeat - 1
                     ELSE IF view.head.bytes < IdleBytes /\ view.head.checkpoint # Genesis THEN LongBeat ELSE 1
DueRest(s, view)  == IF IsLagging(s) /\ IsLean(s) /\ ~IsInAStretch(s, view) THEN 1 ELSE Rest(s, view)
OwnRest(s, view)  == IF view.waiting_bytes > 0 /\ ~IsInAStretch(s, view) THEN 1 ELSE DueRest(s, view)
NextBeat(s, view) == AfterHead(s, view, DueRest(s, view))

MostBytes(s) == IF LinksAreSlow(s) /\ FollowsSkip(s) /\ ~IsWary(s) THEN InlineBytes
                ELSE IF MeasuredHop(s) > SlowHop THEN BlockBytes - HeaderBytes ELSE UsualBytes

RoomAt(s, parent, beat) == Min(Room(parent, beat), MostBytes(s))

Date(s, view) ==
    LET parent  == view.head.beat
        latest  == Max(BeatAt(Since(s.clock, s.now - s.entered)), parent + OwnRest(s, view))
        eve     == EveOf(latest)
        isShort == view.waiting_bytes > RoomAt(s, parent, latest) /\ MostBytes(s) > InlineBytes
    IN  IF isShort /\ RoomAt(s, parent, eve) >= RoomAt(s, parent, latest) THEN eve ELSE latest

(* L8. The round's end. Its timer stands still while a block is executed.   *)
CallDue(s) == s.entered + Min(Hop(s), CallInterval)

ProposedBy(s, view) ==
    LET told == s.entered + (IF FollowsSkip(s) THEN WaitHops * Hop(s) ELSE 0)
        fetched == IF IsLean(s)
                   THEN Min(s.justified_at, s.entered) + FetchHops * Hop(s) + Since(TimeToSend(UsualBytes), TimeForTheBody(view))
                   ELSE Min(s.justified_at, told) + TimeToFetch(s, view)
    IN  Max(Max(told, fetched), NextBeat(s, view))

HopsOfRound(s, view) ==
    IF ~IsHurried(s) THEN (IF IsLean(s) THEN LeanHops ELSE RoundHops)
    ELSE HurriedHops + (IF view.proposed # None /\ view.proposed.bytes > InlineBytes THEN 1 ELSE 0)

(* On the slowest links, a header shows that the leader needed less.        *)
ProposedAt(s, view) ==
    IF s.seen_at = None \/ ~IsHurried(s) \/ Hop(s) <= TightHop \/ s.is_guarded THEN ProposedBy(s, view)
    ELSE Min(ProposedBy(s, view), Max(Max(Since(s.seen_at, Hop(s)), s.entered), NextBeat(s, view)))

(* L18. How long an incumbent may take.                                     *)
Fading      == 128
Unrest(s)   == Since(s.calm_at, s.now) \div Fading
Patience(s) == Min(Max(12 * s.hop, Scaled(2560 + N)) + Strain(s) + Unrest(s), Scaled(6000)) + 2 * BeatLength

(* Lean timers wait for the parent to be held, but only so long.            *)
DrawnEnd(s, view) ==
    LET end    == ProposedAt(s, view) + HopsOfRound(s, view) * Hop(s)
                  + TimeForTheBody(view)
                  + (IF view.is_executing THEN SlotLength ELSE s.paused)
        latest == end + 2 * TimeToSend(UsualBytes)
    IN  IF ~IsLean(s) \/ s.justified_at > s.entered + (WaitHops + 1) * Hop(s) THEN end
        ELSE IF s.justified <= s.held THEN Min(Max(s.held_at + 2 * Hop(s), end), latest)
        ELSE latest

(* Once its header has come, an incumbent's round may take the patience.    *)
End(s, view) == IF s.term # None /\ s.seen_at # None THEN Max(DrawnEnd(s, view), s.entered + Patience(s)) ELSE DrawnEnd(s, view)

CountPause(s, view) ==
    [s EXCEPT !.executing_since = IF view.is_executing THEN s.now ELSE None,
              !.paused = IF s.executing_since = None THEN @
                         ELSE Min(@ + Since(s.now, Max(s.executing_since, NextBeat(s, view))), SlotLength)]
=============================================================================
