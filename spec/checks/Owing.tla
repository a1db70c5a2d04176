-------------------------------- MODULE Owing --------------------------------
(* T2 and T4 of Terms.tla, WHICH NO NODE RUNS YET, against the lanes as P5  *)
(* and C1 have them. One validator holds one batch, and a block is final in *)
(* every beat.                                                              *)
(*                                                                          *)
(* A colluder that leads pays nothing, and may cite the batch all the same. *)
(* Under an honest leader it is the packer that colludes: its batch may be  *)
(* junk, able to run only later, about to expire, or kept from the leader.  *)
EXTENDS Terms

CONSTANTS IsHonest, Lags  \* The validator's lateness for its timers, as NoteLag adds it up.

VARIABLES node, batch,
          has,      \* From when the leader has the batch.
          paid_at,  \* When the honest leader's block with it is final.
          repeats

Began  == 10 * SlotLength  \* The term is this old when the batch comes.
Flight == 4                \* So many blocks are proposed and not yet final.

Drawn(epoch, term) == 1
Nobody(round)      == 1
Nobodies(beat)     == <<1>>

Blank   == FirstTerm(0, 0) @@ FirstUnrest(0) @@ New(0, 0, [justified |-> 0, finalized |-> 0, skipped |-> 0, source |-> 0])
Slim(s) == [field \in {"now", "lags", "complained", "remind_at"} |-> s[field]]
Waited  == node.now - Began

Init ==
    /\ \E lags \in Lags : node = Slim([Blank EXCEPT !.now = Began, !.lags = lags])
    /\ batch \in [held_at : {Began}, served_at : {0}, is_expired : {FALSE}, could_run : {TRUE},
                  can_run : {TRUE, ~IsHonest}, is_cited : {FALSE, ~IsHonest}, life : IF IsHonest THEN 0 .. Lifetime ELSE {Lifetime - 2}]
    /\ has \in {Began, None} /\ paid_at = None /\ repeats = 0

Next ==
    LET now    == node.now + BeatLength
        blocks == (now - Began) \div BeatLength
        before == [now |-> now, finalized_at |-> <<now, now>>] @@ node @@ Blank
        takes  == IsHonest /\ paid_at = None /\ has # None /\ has <= now /\ batch.can_run /\ blocks <= batch.life
        names  == IsOwed(batch) /\ NameAt(before, batch) <= now /\ ~Rule("T4 an owed batch is named to the leader", FALSE)
    IN  /\ Waited <= 4 * SlotLength
        /\ \E s \in {Remind(Complain(before, [final_at |-> now, lanes |-> IF IsOwed(batch) THEN {batch} ELSE {}, absent |-> {}]))} :
              /\ node' = Slim(s)
              /\ repeats' = repeats + Cardinality({action \in Range(s.actions) : action[1] = "Tell"})
        /\ has' = IF has = None /\ names THEN now + 3 * LeastHop ELSE has
        /\ paid_at' = IF takes THEN now + Flight * BeatLength ELSE paid_at
        /\ \E runs \in IF paid_at = None THEN {batch.can_run, TRUE} ELSE {now < paid_at} :
              batch' = [batch EXCEPT !.is_expired = blocks > batch.life, !.is_cited = @ \/ paid_at = now, !.can_run = runs,
                                     !.could_run = IF now < NameAt(before, batch) THEN runs ELSE @]

HonestLeaderStays == IsHonest => node.complained = None

(* It is within the grace, and a slot more under any strain.                *)
CensorGoes == ~IsHonest /\ Waited > Grace(Blank) + (IF node.lags = 0 THEN 0 ELSE SlotLength) + BeatLength => node.complained # None

(* Otherwise four colluding collectors would keep it for good.              *)
ComplaintIsRepeated == ~IsHonest /\ Waited > 3 * SlotLength => repeats > 0
=============================================================================
