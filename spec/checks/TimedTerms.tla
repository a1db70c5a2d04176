----------------------------- MODULE TimedTerms -----------------------------
(* Timed.tla under Terms.tla, WHICH NO NODE RUNS YET. A plan's digits are   *)
(* also the leaders of the terms. This adds the counting of complaints, and *)
(* finds absent leaders by L10's pings. As in Timed.tla a round has one     *)
(* block, whoever proposes it, and there are no lanes.                      *)
(*                                                                          *)
(* The validator that is not honest never votes. It is "dead", or answers   *)
(* pings and "stalls", or also "gives up" each of its rounds at the last    *)
(* moment.                                                                  *)
EXTENDS Timed, Terms

CONSTANT Fourth

DrawnForTerm(epoch, term) == Drawn(term)
LeaderOfTerm(v, round)    == Leads(nodes[v].rules)
NoRoll(s, view)           == s

StartedInTerm(v, node) ==
    [node EXCEPT !.has_changed = TRUE, !.askers = {},
                 !.rules = [term |-> IF @ = None THEN 0 ELSE @.term, complaints |-> {}, unanswered |-> <<>>, final_at |-> now]
                           @@ FirstTerm(0, now) @@ FirstUnrest(now) @@ New(v, now, Highest(node))]

WithTerm(node, message) == [highest |-> Highest(node), inputs |-> <<<<"Ended", node.rules.term - 1>>>> \o message.inputs] @@ message

-----------------------------------------------------------------------------
(* As in L9, a leader is absent once others have answered a ping and it has *)
(* not for two hops.                                                        *)
Silent(s) == {v \in DOMAIN s.unanswered : s.unanswered[v] <= s.answered /\ (v \in Honest \/ Fourth = "dead")}

SkipTimed(before, blocksView, marks) ==
    LET AbsentAt(v) == before.unanswered[v] + 2 * Hop(before)
        view == [final_at |-> before.final_at, lanes |-> {},
                 absent |-> {term \in before.term .. before.term + LongestRun : Drawn(term) \in Silent(before) /\ AbsentAt(Drawn(term)) <= before.now}] @@ blocksView
        last == End(before, view) - 1
        lies == Fourth = "gives up" /\ Leads(before) \notin Honest
        s    == IF lies /\ before.now >= last THEN [before EXCEPT !.is_given_up = TRUE] ELSE before
        due  == {OverdueAt(s, view), last, last + 1} \cup {AbsentAt(v) : v \in Silent(s)}
        next == {time \in due : time > s.now}
    IN  Await(SkipInTerm(s, view, marks), Least(next))

OnComplaintTimed(before, from, term) ==
    LET s == [OnComplaint(before, from, term) EXCEPT !.complaints = {it \in @ : it[2] >= before.term} \cup {<<from, term>>}]
    IN  IF term < s.term THEN Act(s, <<"Answer", <<from, <<"Certified">>>>>>)
        ELSE IF Cardinality({it \in s.complaints : it[2] = term}) < EnoughComplaints THEN s
        ELSE Act(OnEnded(s, 0, term), <<"Announce", <<"Certified">>>>)

Addressed(s, action) ==
    IF action[1] = "Complain" THEN <<"Tell", [to |-> ComplaintCollectors(s, action[2]), signal |-> action]>> ELSE action

ApplyInTerm(before, input) ==
    LET idle   == [before EXCEPT !.now = now, !.clock = now, !.actions = <<>>]
        signal == IF input[1] = "Signal" THEN input[2].signal ELSE <<"None">>
        alive  == IF signal[1] = "Call" \/ (signal[1] = "Pong" /\ signal[2].leads_from # None) THEN {input[2].from} ELSE {}
        Tracked(s) ==
            LET since == IF s.last_sent = before.last_sent THEN s.unanswered ELSE s.unanswered @@ [v \in Validators \ {s.me} |-> now]
            IN  [s EXCEPT !.unanswered = [v \in DOMAIN since \ alive |-> since[v]],
                          !.final_at = IF s.finalized > before.finalized /\ TimeOf(blocks[s.finalized].beat) + 2 * SlotLength >= now THEN now ELSE @,
                          !.actions = [i \in DOMAIN @ |-> Addressed(s, @[i])]]
    IN  CHOOSE after \in {Tracked(s) : s \in {CASE input[1] = "Ended" -> OnEnded(idle, 0, input[2])
                                               [] signal[1] = "Complain" -> OnComplaintTimed(idle, input[2].from, signal[2])
                                               [] OTHER -> Handle(before, now, input, {})}} : TRUE
=============================================================================
