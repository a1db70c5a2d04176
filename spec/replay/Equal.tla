------------------------------- MODULE Equal -------------------------------
(* The code's rules equal Validator.tla: given the same input, they give    *)
(* the same output.                                                         *)
EXTENDS Validator, Stepping

VARIABLE rules  \* The validator's state, by the spec.

(* TLC would build the tables anew at each use, so registers hold them.     *)
ASSUME TLCSet(3, DrawnLeaders) /\ TLCSet(4, DrawnSamples)
DrawnLeader(round) == TLCGet(3)[<<>>, N][round]
SampleAfter(sets, beat) == (CHOOSE row \in TLCGet(4)[sets, N] : row[1] = beat)[2]
DrawnSample(beat)  == SampleAfter(<<>>, beat)

(* After a handover, a line has the beats and bytes of its epoch, and any   *)
(* other members than the founders. TLC lets no variable stand for a        *)
(* constant, so registers hold these too.                                   *)
FoundedSize  == 4
FoundedBeats == 4
FoundedBytes == 2000000  \* A replay puts the genesis's in their place.
OfEpoch(line, name, founded) == IF name \in DOMAIN line THEN line[name] ELSE founded
SetCalendar(line) == TLCSet(9, <<OfEpoch(line, "blocks_per_slot", FoundedBeats), OfEpoch(line, "slot_bytes", FoundedBytes),
                                 OfEpoch(line, "members", [place \in 1 .. FoundedSize |-> place - 1]),
                                 OfEpoch(line, "veterans", <<>>), OfEpoch(line, "veterans_lead_to", 0), OfEpoch(line, "sets", <<>>),
                                 OfEpoch(line, "incumbents", <<>>)>>)
TracedBeats == TLCGet(9)[1]
TracedBytes == TLCGet(9)[2]
TracedSize  == Len(TLCGet(9)[3])
TracedSet   == Range(TLCGet(9)[3])

(* The draw is of places among so many members. Newcomers lead none of an  *)
(* epoch's first rounds. From version 7 it goes by all the sets so far.     *)
TracedLeader(round) == LET among == TLCGet(9)[IF round <= TLCGet(9)[5] THEN 4 ELSE 3]
                       IN  among[TLCGet(3)[TLCGet(9)[6], Len(among)][round] + 1]
TracedIncumbent(term) == (CHOOSE draw \in Range(TLCGet(9)[7]) : draw[1] = term)[2]
TracedSample(beat)  == LET drawn == SampleAfter(TLCGet(9)[6], beat) IN [at \in DOMAIN drawn |-> TLCGet(9)[3][drawn[at] + 1]]

(* A trace has no shares. Only the driver of random inputs knows which were *)
(* bad, so a node is believed when it says so.                              *)
Forged(line) ==
    IF "forged" \in DOMAIN line THEN line.forged
    ELSE {action[2] : action \in {action \in Range(line.actions) : action[1] = "Distrust"}}

Begun(line) == rules' = New(Me, line.clock, line.highest)

Handled(line) ==
    \E s \in {Handle(rules, line.at, line.input, Forged(line))} :
        /\ Same("the actions are the spec's", s.actions, line.actions)
        /\ Same("the deadline is the spec's", Deadline(s), line.deadline)
        /\ Same("what the rules show is the spec's",
                [round |-> s.round, hop_ms |-> Hop(s), standing |-> Standing(s), may_sign |-> MaySign(s),
                 leads_from |-> LeadsFrom(s), held |-> s.held,
                 is_oriented |-> IsOriented(s), is_listening |-> s.is_listening, bar |-> s.bar, is_stalled |-> s.is_stalled,
                 absent |-> {round \in s.round .. s.round + LongestRun - 1 : IsAbsent(s, round) /\ ~HasDeputy(s, round)},
                 leaders |-> <<LeaderOf(s, Max(1, s.round - 1)), Leads(s), LeaderOf(s, s.round + 1)>>],
                line.shown)
        /\ rules' = s

First == AtFirstLine /\ rules = None

Follows(line) ==
    CASE line.event = "begun"      -> Begun(line)
      [] line.event = "next_epoch" -> rules' = NextEpoch(rules, line.clock, line.highest, "is_reseated" \in DOMAIN line)
      [] line.event = "handled"    -> Handled(line)

Compare == Step(LAMBDA line : SetCalendar(line) /\ Follows(line), TRUE)
=============================================================================
