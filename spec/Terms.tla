-------------------------------- MODULE Terms --------------------------------
(* PROPOSED RULES, WHICH NO NODE RUNS YET. They change Validator.tla so     *)
(* that one leader has every round of a term, and a term lasts until enough *)
(* validators complain. journal/425-terms.md gives the reasons.             *)
(*                                                                          *)
(* A complaint says "this term and all before it are over". It names no     *)
(* round and conflicts with nothing. Its certificate changes who leads and  *)
(* ends no round, so S1 to S10 and L12 stay as they are.                    *)
(*                                                                          *)
(* LeaderInTerm replaces LeaderOf, SkipInTerm Skip, CallInTerm OnCall,      *)
(* NoStrike Struck, CollectorsInTerm Collectors, and StallInTerm StallsAt.  *)
EXTENDS Validator

(* T1. A hash of the chain's id, the epoch and the term draws its leader.   *)
CONSTANT TermLeader(_, _)

OpeningHops == 2
TermSlots   == 256
FadeSlots   == 32
Whole       == 1024  \* `unrest` counts terms in parts of this size.
MostUnrest  == 48 * Whole
UsualUnrest == 14 * Whole

(* All that is forgotten when a term ends.                                  *)
Term(term, now) ==
    [term |-> term, term_since |-> now,
     first_round  |-> None,    \* T6. The round in which it entered the term,
     round_since  |-> None,    \* and when that round began.
     complained   |-> None,    \* T5. The last term that it has complained of.
     remind_at    |-> None,    \* T2. When it repeats its complaints.
     opened_in    |-> None,    \* T7. The last round that it was in during the opening.
     has_resigned |-> FALSE,   \* T5. The leader's own complaint has come.
     is_new       |-> FALSE,   \* T6. It has not been polled in this term.
     was_overdue  |-> FALSE]   \* T4. At the last poll.

(* A start begins with the usual unrest, and a handover keeps what there is.*)
FirstUnrest(now) == [unrest |-> UsualUnrest, faded_at |-> now]

(* Each epoch begins with term 0.                                           *)
FirstTerm(epoch, now) == [epoch |-> epoch] @@ Term(0, now)

LeaderInTerm(s, round) == TermLeader(s.epoch, s.term)

(* T1. The leader collects too, so that no draw leaves an honest round      *)
(* without a collector.                                                     *)
CollectorsInTerm(s, round) ==
    {hub.by : hub \in Range(Hubs(s, round))} \cup (IF ReliesOnHubs(s, round) THEN {Leader(round + CollectorCount)} ELSE DrawnCollectors(round) \cup {Leads(s)})

(* T2. So many complaints end a term. Safety does not rest on them, so they *)
(* need not be a quorum, and the last few honest validators are not awaited.*)
EnoughComplaints == NearlyAQuorum

(* They go to the leaders of the next four terms.                           *)
ComplaintCollectors(s, term) == {TermLeader(s.epoch, term + ahead) : ahead \in 1 .. CollectorCount}

-----------------------------------------------------------------------------
(* T3. Each term that ends adds a hop to the patience, which then fades. So *)
(* it settles where an honest leader lasts for most of a term.              *)
ForStrain(s)   == IF Rule("T3 strain adds at most a slot", FALSE) THEN 4 * Strain(s) ELSE Min(4 * Strain(s), SlotLength)
For(s, unrest) == 4 * Hop(s) + ForStrain(s) + BeatLength + (unrest * Hop(s)) \div Whole
Grace(s)       == For(s, UsualUnrest)
Patience(s)    == Min(For(s, s.unrest), Max(2 * SlotLength, Grace(s)))

Fade(s) ==
    IF s.now < s.faded_at + FadeSlots * SlotLength \/ Rule("T3 the patience fades", FALSE) THEN s
    ELSE [s EXCEPT !.unrest = @ - @ \div 64, !.faded_at = @ + FadeSlots * SlotLength]

(* Fewer than a quorum can end terms, and that says nothing of the timers.  *)
(* L11's strike is added here too.                                          *)
Stir(s) ==
    IF ~Rule("T3 only a term in which a round ended counts", s.first_round # s.round) \/ Rule("T3 an ended term adds to the patience", FALSE) THEN s
    ELSE [s EXCEPT !.unrest = Min(@ + Whole, MostUnrest), !.strikes = Min(@ + 1, MostStrikes)]

(* A skipped round adds none, or a leader could lengthen its own time by    *)
(* giving rounds up.                                                        *)
NoStrike(s) == s.strikes

(* T4. A batch is owed while one of its transfers can run on the last final *)
(* state, if it could at NameAt. Outlines are unsigned and leave out        *)
(* batches of junk, so citing proves nothing. `life` is how many heights    *)
(* the batch had left when the validator first held it in this term.        *)
Lifetime == 5 + BeatsPerSlot \div 2  \* P5
IsOwed(batch) ==
    /\ IF Rule("T4 a batch is owed for what it can pay", FALSE) THEN ~batch.is_cited ELSE batch.can_run
    /\ Rule("T4 a batch that can run only later is not owed", batch.could_run)
    /\ Rule("T4 a batch that came late is not owed", 3 * batch.life >= 2 * Lifetime)
    /\ batch.is_expired => ~Rule("T4 expiry cancels no debt", FALSE)

(* A packer can keep a batch from the leader alone. So by this time a       *)
(* validator names an owed batch to the leader, who fetches it.             *)
NameAt(s, batch) == Max(batch.held_at, s.term_since) + Min(Patience(s) \div 3, (Lifetime \div 3) * BeatLength)

(* T4. When it complains, unless more becomes final. `final_at` is when it  *)
(* last had a new final block that was dated within two slots. For each     *)
(* lane with a batch that is owed, `held_at` is when it got the oldest, and *)
(* `served_at` the latest time since which a share of its oldest was paid.  *)
OverdueAt(s, view) ==
    LET long  == Max(Patience(s), Grace(s))
        short == IF Rule("T4 more patience lowers no lane's rate", FALSE) THEN Patience(s) ELSE Min(Patience(s), Grace(s))
        pause == IF Rule("T4 a lane that is being served is not overdue", FALSE) THEN 0 ELSE Max(short \div 3, 2 * BeatLength)
        lanes == IF Rule("T4 a batch can be overdue while blocks become final", FALSE) THEN {} ELSE view.lanes
        due   == Least({view.final_at + long} \cup {Max(lane.held_at + Patience(s), lane.served_at + pause) : lane \in lanes})
    IN  IF Rule("T4 a new leader has time for the backlog", FALSE) THEN due ELSE Max(due, s.term_since + long)

(* Slow links have no time for so many hops, and keep L8's deadline too.    *)
IsLate(s, view) == HasCome(s, "overdue", OverdueAt(s, view)) \/ (LinksAreSlow(s) /\ HasCome(s, "end", End(s, view)))

(* T5. Upon that, the term's end, or its leader resigning or being absent,  *)
(* complain, and do so of the absent leaders of the next terms too. A       *)
(* complaint bars no vote, and is repeated until its term has ended.        *)
HasGrievance(s, view) ==
    \/ IsLate(s, view) \/ HasCome(s, "term", s.term_since + TermSlots * SlotLength)
    \/ s.has_resigned \/ s.term \in view.absent
    \/ s.complained # None /\ ~Rule("T5 a complaint stands until the term ends", FALSE)

RECURSIVE Complaints(_, _, _)
Complaints(s, first, last) ==
    IF first > last THEN s ELSE Complaints(Say([s EXCEPT !.complained = first], <<"Complain", first>>), first + 1, last)

Complain(s, view) ==
    LET run == {last \in s.term .. s.term + LongestRun - 1 :
                   Rule("T5 only absent leaders are passed over", \A ahead \in s.term + 1 .. last : ahead \in view.absent)}
    IN  IF HasGrievance(s, view) THEN Complaints(s, IF s.complained = None THEN s.term ELSE s.complained + 1, -Least({-last : last \in run}))
        ELSE [s EXCEPT !.complained = None]

(* T2. L7's timer would not do, since each final block puts that off. Under *)
(* strain a repeat takes longer than a beat's helpers last, so it also goes *)
(* to those of the slot.                                                    *)
Remind(s) ==
    LET beat  == BeatAt(s.clock)
        to    == ComplaintCollectors(s, s.term) \cup Helpers(beat) \cup Helpers(beat - (beat % BeatsPerSlot))
        Again(t, term) == Act(t, <<"Tell", [to |-> to \cup ComplaintCollectors(s, term), signal |-> <<"Complain", term>>]>>)
        later == Await([s EXCEPT !.remind_at = NextRepeat(s)], NextRepeat(s))
        due   == IF Rule("T2 finality puts no complaint off", FALSE) THEN Max(s.remind_at, s.finalized_at[1] + RepeatInterval) ELSE s.remind_at
    IN  IF s.complained = None THEN s ELSE IF s.remind_at = None THEN later
        ELSE Upon(s, "remind", due, IF s.complained = s.term THEN Again(later, s.term) ELSE Again(Again(later, s.term), s.complained))

OnComplaint(s, from, term) ==
    IF term = s.term /\ Rule("T5 only the present leader resigns", from = Leads(s)) THEN PollAtOnce([s EXCEPT !.has_resigned = TRUE]) ELSE s

-----------------------------------------------------------------------------
(* The skip vote goes to the leader too.                                    *)
SkipTo(s, to) == Say([s EXCEPT !.skipping = Max(s.round, IF @ = None THEN 0 ELSE @)], SkipVote(s.round, to \cup Collectors(s, s.round), FALSE))

(* L12 finds a stall by this, where Validator.tla has `entered`.            *)
RoundSince(s) == IF s.first_round = s.round /\ ~Rule("T6 a new term does not hide a stall", FALSE) THEN s.round_since ELSE s.entered

StallInTerm(s, view) == Min(Max(RoundSince(s), NextBeat(s, view)) + SlotLength + StruckTime(s), s.head_since + StalledSlots * SlotLength)

(* T6. Upon a certificate of this term or a later one, enter the next, and  *)
(* tell the coming leaders. The round goes on under the new leader, who     *)
(* calls and waits afresh (L2, L3).                                         *)
OnEnded(s, epoch, term) ==
    LET next == [Term(term + 1, s.now) @@ Stir(s) EXCEPT
                    !.is_new = TRUE, !.first_round = s.round, !.round_since = RoundSince(s),
                    !.entered = s.now, !.has_told = FALSE, !.lead = "silent", !.seen_at = None, !.is_given_up = FALSE]
    IN  IF term < s.term \/ ~Rule("T2 a certificate counts only in its epoch", epoch = s.epoch) THEN s
        ELSE PollAtOnce(Act(next, <<"Tell", [to |-> ComplaintCollectors(s, term) \ {s.me}, signal |-> <<"Certified">>]>>))

(* Its vote in this round is spent, or colluders may hold its skip vote. So *)
(* the new leader cannot count on it, and must be told. The marks are those *)
(* from before this poll, so no vote for the new leader's block counts.     *)
TellOfSpentRound(s, marks) ==
    LET hasVoted == marks.target >= 2 * s.round /\ ~Rule("T6 one that has voted in the round votes to skip it", FALSE)
    IN  IF s.is_new /\ (hasVoted \/ s.skipping # None) THEN SkipTo(s, {Leads(s)}) ELSE s

-----------------------------------------------------------------------------
(* T7. A leader gives up any round that it was in during the first two hops *)
(* of its term, whenever somebody votes to skip it. Of later rounds it      *)
(* gives up only those that it cannot lead. Everyone then follows it. A     *)
(* validator also votes to skip as it becomes overdue, and for L8's reasons *)
(* other than the deadline.                                                 *)
IsOpening(s) == ~HasCome(s, "opening", s.term_since + OpeningHops * Hop(s))
Open(s)      == IF IsOpening(s) /\ Leads(s) = s.me THEN [s EXCEPT !.opened_in = s.round] ELSE s

(* Those votes can come with the certificate, before the leader's own call. *)
CallInTerm(s, from, round, ms) ==
    LET shares == SelectSeq(s.shares, LAMBDA share : share.kind # "skip" \/ ~Rule("T7 a call voids no skip vote", FALSE))
    IN  IF round = s.round /\ from = Leads(s) /\ s.lead = "silent" THEN [s EXCEPT !.lead = "called", !.shares = shares] ELSE s

GivesUp(s) ==
    /\ Leads(s) = s.me
    /\ \/ s.lead = "silent"  \* L3 has just found that it cannot lead this round.
       \/ /\ s.skipping # None \/ \E share \in Range(s.shares) : share.kind = "skip" /\ share.round = s.round
          /\ ~Rule("T7 a new leader gives up a spent round", FALSE)
          /\ Rule("T7 only while its term opens", s.opened_in = s.round)
          /\ IsOpening(s) \/ ~Rule("T7 however late the skip vote comes", FALSE)

(* L12. A resumer still votes to skip the round that it finds. With no      *)
(* mirror it skips the rounds that it may not lead only once the leader     *)
(* gives up, since a new leader would take those votes for spent ones.      *)
SitsOut(s) == s.resumed_in # None /\ s.round <= s.floor.proposal

(* A leader that sits out gives up its whole run at once, the last round    *)
(* first. Slow links have no time for nine skips, so there the rest follow  *)
(* it to the end. On quick links they do not, since colluders could keep    *)
(* those votes, and skip the next leader's rounds one by one.               *)
RECURSIVE GiveUpRun(_, _)
GiveUpRun(s, last) ==
    IF last = s.round THEN SkipTo(s, Validators)
    ELSE GiveUpRun(Say([s EXCEPT !.skipping = Max(last, IF @ = None THEN 0 ELSE @)], SkipVote(last, Validators, FALSE)), last - 1)

FollowedTo(s) ==
    LET given == {share.round : share \in {share \in Range(s.shares) : share.kind = "skip" /\ share.from = Leads(s)}}
    IN  IF ~LinksAreSlow(s) \/ Rule("T7 on slow links a run is given up at once", FALSE) THEN s.round
        ELSE Min(-Least({-round : round \in given \cup {s.round}}), s.round + LongestRun - 1)

SkipRounds(s, view, marks) ==
    LET isFollowing == s.is_given_up /\ (Rule("T7 a round is given up even if it has a block", FALSE) => view.proposed = None /\ marks.target < 2 * s.round)
        isDue == \/ IsLate(s, view) /\ ~s.was_overdue
                 \/ view.proposed # None /\ (IsLost(s, view) \/ IsBarred(s, view, marks))
        first == IF s.skipping = None THEN s.round ELSE s.skipping + 1
        last  == IF SitsOut(s) THEN Min(s.floor.proposal, s.round + LongestRun - 1) ELSE s.round
    IN  IF GivesUp(s) THEN (IF s.is_given_up THEN s ELSE GiveUpRun([s EXCEPT !.is_given_up = TRUE], last))
        ELSE IF isFollowing THEN CastSkips(s, first, Max(last, FollowedTo(s)))
        ELSE IF SitsOut(s) /\ Rule("T7 a resumer skips its run only with the leader", FALSE) THEN CastSkips(s, first, last)
        ELSE IF isDue \/ s.resumed_in = s.round THEN CastSkips(s, first, s.round) ELSE s

SkipInTerm(s, view, marks) ==
    IF marks = None THEN [s EXCEPT !.term_since = s.now]  \* A starter's timers begin when it may sign.
    ELSE IF s.round > view.synced_round THEN s
    ELSE [SkipRounds(TellOfSpentRound(Remind(Complain(Open(Fade(s)), view)), marks), view, marks) EXCEPT !.is_new = FALSE, !.was_overdue = IsLate(s, view)]
=============================================================================
