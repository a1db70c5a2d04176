-------------------------------- MODULE Terms --------------------------------
(* PROPOSED RULES, WHICH NO NODE RUNS YET. They change Validator.tla so     *)
(* that one leader has every round of a term, and a term lasts until enough *)
(* validators complain. journal/425-terms.md gives the reasons.             *)
(*                                                                          *)
(* A complaint says "this term and all before it are over". It names no     *)
(* round and conflicts with nothing. Its certificate changes who leads and  *)
(* ends no round, so S1 to S10 and L12 stay as they are.                    *)
(*                                                                          *)
(* LeaderInTerm replaces LeaderOf, SkipInTerm Skip, CallInTerm OnCall, and  *)
(* NoStrike Struck.                                                         *)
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
     has_resigned |-> FALSE,   \* T5. The leader's own complaint has come.
     is_new       |-> FALSE,   \* T6. It has not been polled in this term.
     was_overdue  |-> FALSE]   \* T4. At the last poll.

(* A start begins with the usual unrest, and a handover keeps what there is.*)
Started(now) == [unrest |-> UsualUnrest, faded_at |-> now]

(* Each epoch begins with term 0.                                           *)
FirstTerm(epoch, now) == [epoch |-> epoch] @@ Term(0, now)

LeaderInTerm(s, round) == TermLeader(s.epoch, s.term)

(* T2. So many complaints end a term. Safety does not rest on them, so they *)
(* need not be a quorum, and the last few honest validators are not awaited.*)
EnoughComplaints == NearlyAQuorum

-----------------------------------------------------------------------------
(* T3. Each term that ends adds a hop to the patience, which then fades. So *)
(* it settles where an honest leader lasts for most of a term.              *)
For(s, unrest) == 4 * Hop(s) + 4 * Strain(s) + BeatLength + (unrest * Hop(s)) \div Whole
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

(* T4. When it complains, unless more becomes final. `final_at` is when it  *)
(* last had a new final block that was dated within two slots. For each     *)
(* lane with a batch that is not final, `held_at` is when it got the oldest,*)
(* and `served_at` the latest time since which a share of it became final.  *)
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

OnComplaint(s, from, term) ==
    IF term = s.term /\ Rule("T5 only the present leader resigns", from = Leads(s)) THEN PollAtOnce([s EXCEPT !.has_resigned = TRUE]) ELSE s

-----------------------------------------------------------------------------
(* The skip vote goes to the leader too.                                    *)
SkipTo(s, to) == Say([s EXCEPT !.skipping = Max(s.round, IF @ = None THEN 0 ELSE @)], SkipVote(s.round, to \cup Collectors(s, s.round), FALSE))

(* L12 finds a stall by this, where Validator.tla has `entered`.            *)
RoundSince(s) == IF s.first_round = s.round /\ ~Rule("T6 a new term does not hide a stall", FALSE) THEN s.round_since ELSE s.entered

(* T2. Complaints go to the leaders of the next four terms.                 *)
ComplaintCollectors(s, term) == {TermLeader(s.epoch, term + ahead) : ahead \in 1 .. CollectorCount}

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
(* T7. In the first two hops of its term, a leader gives up any round that  *)
(* somebody has voted to skip. Later it gives up only a round that it       *)
(* cannot lead. Everyone then follows it. A validator also votes to skip as *)
(* it becomes overdue, and for L8's reasons other than the deadline.        *)
IsOpening(s) == ~HasCome(s, "opening", s.term_since + OpeningHops * Hop(s))

(* Those votes can come with the certificate, before the leader's own call. *)
CallInTerm(s, from, round, ms) ==
    LET shares == SelectSeq(s.shares, LAMBDA share : share.kind # "skip" \/ ~Rule("T7 a call voids no skip vote", FALSE))
    IN  IF round = s.round /\ from = Leads(s) /\ s.lead = "silent" THEN [s EXCEPT !.lead = "called", !.shares = shares] ELSE s

GivesUp(s) ==
    /\ Leads(s) = s.me
    /\ \/ s.lead = "silent"  \* L3 has just found that it cannot lead this round.
       \/ /\ s.skipping # None \/ \E share \in Range(s.shares) : share.kind = "skip" /\ share.round = s.round
          /\ ~Rule("T7 a new leader gives up a spent round", FALSE)
          /\ Rule("T7 only while its term opens", IsOpening(s))

(* L12. A resumer still votes to skip the round that it finds, and with no  *)
(* mirror each round that it may not lead.                                  *)
SitsOut(s) == s.resumed_in # None /\ s.round <= s.floor.proposal

SkipRounds(s, view, marks) ==
    LET isFollowing == s.is_given_up /\ (Rule("T7 a round is given up even if it has a block", FALSE) => view.proposed = None /\ marks.target < 2 * s.round)
        isDue == \/ isFollowing \/ (IsLate(s, view) /\ ~s.was_overdue)
                 \/ view.proposed # None /\ (IsLost(s, view) \/ IsBarred(s, view, marks))
        last  == IF SitsOut(s) THEN Min(s.floor.proposal, s.round + LongestRun - 1) ELSE s.round
    IN  IF GivesUp(s) THEN (IF s.is_given_up THEN s ELSE SkipTo([s EXCEPT !.is_given_up = TRUE], Validators))
        ELSE IF isDue \/ SitsOut(s) THEN CastSkips(s, IF s.skipping = None THEN s.round ELSE s.skipping + 1, last) ELSE s

SkipInTerm(s, view, marks) ==
    IF marks = None THEN [s EXCEPT !.term_since = s.now]  \* A starter's timers begin when it may sign.
    ELSE IF s.round > view.synced_round THEN s
    ELSE [SkipRounds(TellOfSpentRound(Complain(Fade(s), view), marks), view, marks) EXCEPT !.is_new = FALSE, !.was_overdue = IsLate(s, view)]
=============================================================================
