"""Shows that every check can fail: each forgery changes a true record, and its check must then find more."""

from copy import deepcopy

import anchors
import capacity
import progress
import restraint
import returning
import rules
import safety
from record import Record

ZERO = "00" * 32


def edit(chosen, change):
    """Changes the last event that `chosen` picks."""

    def forge(events):
        index = max(i for i, event in enumerate(events) if chosen(event))
        forged = deepcopy(events[index])
        change(forged)
        return [*events[:index], forged, *events[index + 1 :]]

    return forge


def drop(chosen):
    return lambda events: [event for event in events if not chosen(event)]


def kind(name):
    return lambda event: event["kind"] == name


def has(field, value=None):
    return lambda event: (found := event.get("answer", {}).get(field)) and value in (None, found)


def balance(event):
    return has("account")(event) and has("height")(event)


def put(*path, value):
    def change(event):
        for step in path[:-1]:
            event = event[step]
        event[path[-1]] = value

    return change


def holds(height):
    return lambda e: any(b["finality"]["header"]["height"] == height for b in e.get("answer", {}).get("blocks", []))


def call_it_expired(event):
    event["answer"] = {"id": event["answer"]["id"], "status": "expired"}


def vote_twice(event):
    event["votes"].append(event["votes"][0] | {"target": event["votes"][0]["target"] | {"hash": ZERO}})


def surround(event):
    event["votes"].append(
        {"kind": "justify", "source": {"round": 0, "hash": ZERO}, "target": {"round": 9999, "hash": ZERO}}
    )


def forget_pending(events):
    call = next(filter(has("status", "pending"), events))
    path, after = f"/v1/transfers/{call['answer']['id']}", events.index(call) + 1
    lost = call | {"path": path, "status": 404, "answer": {}, "sent": call["at"] + 0.001, "at": call["at"] + 0.002}
    return [*events[:after], lost, *events[after:]]


def overpay(events):
    def change(event):
        event["answer"]["blocks"][0]["transfers"].append(event["answer"]["blocks"][0]["transfers"][0])

    return edit(lambda e: has("blocks")(e) and e["answer"]["blocks"][0]["transfers"], change)(events)


def slow_clients(events):
    return [event | {"at": event["at"] + 21} if event["kind"] == "call" else event for event in events]


def knock(field, value):
    return lambda event: event.get("knock") and has(field, value)(event)


def say(**answer):
    return lambda event: event.update(answer={"id": event["answer"]["id"], **answer})


def case(name):
    return lambda event: event.get("case") == name and any(rules.verdicts(event))


def forbid_a_paid_one(events):
    paid = next(e["body"] for e in events if has("receipt")(e) and isinstance(e["body"], dict))
    return edit(lambda event: event.get("forbidden"), put("body", "transfers", 0, value=paid))(events)


def signing(at, node, what, *rounds):
    signatures = [{"traced_at": at, "what": what, "round": round, "during": round} for round in rounds]
    return {"kind": "signed", "at": at, "node": node, "number": int(node[1]), "signatures": signatures}


def sign_before(mark, node, what="justify", rounds=(1,)):
    """Adds signatures a second before the last such mark."""

    def forge(events):
        at = [event["at"] for event in events if event["kind"] == mark][-1] - 1
        return [*events, signing(at, node, what, *rounds)]

    return forge


def sign_ahead(what, rounds):
    """Adds a signature that many rounds beyond the last that anyone signed."""

    def forge(events):
        last = max(each["round"] for each in Record(events).signatures)
        return [*events, signing(events[-1]["at"], "v0", what, last + rounds)]

    return forge


def in_every_feed(height, change):
    """Changes the header at this height, wherever a feed shows it."""

    def forge(events):
        forged = [deepcopy(event) if holds(height)(event) else event for event in events]
        for block in (block for event in filter(holds(height), forged) for block in event["answer"]["blocks"]):
            if block["finality"]["header"]["height"] == height:
                change(block["finality"]["header"])
        return forged

    return forge


def early_clients(events):
    return [event | {"at": event["at"] - 21} if event["kind"] == "call" else event for event in events]


def everywhere(chosen, **fields):
    return lambda events: [event | fields if chosen(event) else event for event in events]


def of(node, chosen):
    return lambda event: event.get("node") == node and chosen(event)


def asks(path):
    return lambda event: event.get("path") == path


def shift(*path, by):
    def change(event):
        for step in path[:-1]:
            event = event[step]
        event[path[-1]] += by

    return change


def halve_bodies(events):
    forged = [deepcopy(event) if has("blocks")(event) else event for event in events]
    for block in (block for event in filter(has("blocks"), forged) for block in event["answer"]["blocks"]):
        block["finality"]["header"]["body"]["bytes"] //= 2
    return forged


def flooding(event):
    return event.get("flood") and event["answer"]["transfers"][0]["status"] == "pending"


def trails_a_block(event):
    event["answer"] |= {"phase": "catching_up", "height": 1}


def about_the_past(event):
    return event.get("paid") and has("id")(event)


OVERDRAFT = say(status="refused", code="insufficient_funds")

FORGERIES = {
    "crashes": [
        (safety.proofs_verify, edit(has("receipt"), put("answer", "receipt", "transfer", "amount", value="7777"))),
        (safety.proofs_verify, edit(has("number"), put("answer", "finality", "certificate", "signers", value="0f"))),
        (safety.never_reverted, edit(has("finalized"), put("answer", "finalized", "hash", value=ZERO))),
        (safety.feed_is_whole, drop(holds(3))),
        (safety.acknowledged_only_when_final, edit(has("status", "pending"), put("status", value=200))),
        (safety.failed_means_never_paid, edit(has("receipt"), call_it_expired)),
        (safety.bad_input_is_refused, edit(lambda event: event.get("bad"), put("status", value=202))),
        (safety.money_adds_up, lambda events: overpay(drop(lambda e: has("blocks")(e) and e["node"] != "v6")(events))),
        (safety.money_adds_up, edit(balance, lambda e: e["answer"].update(height=1))),
        (safety.no_conflicting_votes, edit(kind("votes"), vote_twice)),
        (safety.no_conflicting_votes, edit(kind("votes"), surround)),
        (safety.catches_up_before_answering, edit(balance, put("answer", "height", value=1))),
        (safety.remembers_what_it_reported, edit(has("phase", "running"), put("answer", "height", value=1))),
        (capacity.slots_keep_their_limits, in_every_feed(3, put("beat", value=4))),
        (capacity.slots_keep_their_limits, in_every_feed(3, put("body", "bytes", value=1_998_001))),
        (capacity.never_final_before_its_beat, early_clients),
        (progress.finality_resumes, slow_clients),
        (progress.final_within_three_slots, lambda events: [e | {"at": e["at"] + 12} for e in events]),
        (progress.nothing_final_without_a_quorum, edit(kind("stall"), put("since", value=0))),
        (progress.every_order_is_settled, edit(kind("order"), put("id", value=ZERO))),
        (progress.pending_is_held, forget_pending),
        (progress.no_node_ends_by_itself, lambda events: [*events, {"kind": "exited", "node": "v0", "code": 101}]),
    ],
    "returns": [
        (returning.verdicts_are_current, edit(knock("code", "nonce_used"), say(status="pending"))),
        (returning.verdicts_are_current, edit(knock("status", "expired"), say(status="pending"))),
        (returning.verdicts_are_current, edit(knock("status", "pending"), OVERDRAFT)),
        (returning.held_for_a_slot, edit(knock("code", "catching_up"), lambda e: e.update(sent=e["at"] - 1))),
        (returning.held_for_a_slot, edit(knock("status", "pending"), lambda e: e.update(sent=e["at"] - 7))),
        (returning.was_met_while_behind, drop(knock("code", "catching_up"))),
    ],
    "snapshots": [
        (returning.proves_again, drop(lambda event: has("reason")(event) and event["node"] == "v0")),
        (returning.an_archive_has_every_block, edit(kind("archive"), put("node", value="heir"))),
    ],
    "fork": [
        (safety.never_reverted, drop(kind("doubled"))),
        (safety.no_conflicting_votes, drop(kind("doubled"))),
        (safety.proofs_verify, edit(has("charges"), put("answer", "charges", 0, "culprits", value=[6]))),
        (safety.only_the_guilty_are_named, edit(kind("doubled"), put("numbers", value=[0, 1]))),
        (safety.a_fork_convicts_a_third, drop(lambda event: has("charges")(event) and event["node"] == "v4")),
        (safety.halted_stays_halted, edit(has("phase", "halted"), put("answer", "phase", value="running"))),
    ],
    "rules": [
        (rules.refusals_give_their_reason, edit(case("weak_address"), put("answer", "code", value="bad_signature"))),
        (rules.refusals_give_their_reason, edit(case("fee_too_low"), put("answer", "retry", value=True))),
        (rules.refusals_give_their_reason, edit(case("opening_fee_missing"), say(status="pending"))),
        (rules.refusals_give_their_reason, edit(case("a fraction"), put("answer", value={"status": "pending"}))),
        (rules.refusals_give_their_reason, edit(case("a free spelling"), put("answer", "code", value="malformed"))),
        (rules.forbidden_is_never_paid, forbid_a_paid_one),
        (rules.every_rule_was_tried, everywhere(case("an exponent"), status=0)),
        (rules.proofs_have_one_spelling, everywhere(kind("verified"), code=0)),
        (rules.proofs_have_one_spelling, everywhere(kind("verified"), code=1)),
    ],
    "relapse": [
        (restraint.an_old_record_counts_as_lost, sign_before("forgetful", "v4")),
        (restraint.an_old_record_counts_as_lost, sign_before("forgetful", "v4", "voted_to_skip", (1, 2))),
        (restraint.an_old_record_counts_as_lost, drop(of("v4", has("detail")))),
        (restraint.ready_only_while_finalizing, everywhere(asks("/ready"), status=200)),
        (restraint.ready_only_while_finalizing, everywhere(asks("/ready"), status=503)),
    ],
    "clocks": [
        (restraint.never_signs_ahead, sign_ahead("proposed", 2)),
        (restraint.never_signs_ahead, sign_ahead("justify", 2)),
        (restraint.never_signs_ahead, sign_ahead("voted_to_skip", 9)),
        (restraint.clocks_were_wrong, edit(kind("clock"), put("offset_s", value=5))),
    ],
    "archives": [
        (restraint.status_is_never_older, edit(lambda e: e.get("chasing") and e["status"], trails_a_block)),
        (restraint.an_archive_never_skips, edit(of("historian", has("phase")), shift("answer", "history_start", by=1))),
    ],
    "halt": [
        (restraint.nothing_after_a_halt, edit(of("straddler", has("phase")), shift("answer", "height", by=1))),
        (restraint.nothing_after_a_halt, sign_before("convicted", "v3")),
        (restraint.nothing_after_a_halt, edit(of("v3", asks("/health")), put("status", value=200))),
        (restraint.was_tempted_after_a_halt, edit(kind("tempted"), put("node", value="v3"))),
    ],
    "private": [
        (safety.a_fork_convicts_a_third, drop(of("v6", has("charges")))),
        (safety.halts_only_once_told, edit(kind("unsuspecting"), shift("at", by=60))),
    ],
    "handed": [
        (safety.a_fork_convicts_a_third, drop(of("v0", has("charges")))),
        (safety.halts_only_once_told, edit(lambda event: event.get("handed"), put("answer", "halted", value=False))),
        (
            safety.bad_input_is_refused,
            edit(lambda e: e.get("bad") and asks("/v1/evidence")(e), put("status", value=200)),
        ),
    ],
    "lone": [
        (safety.lone_offences_spread, drop(of("v6", has("charges")))),
        (safety.only_the_guilty_are_named, everywhere(kind("offended"), numbers=[0, 1])),
        (safety.only_the_guilty_are_named, edit(has("phase", "running"), put("answer", "phase", value="halted"))),
    ],
    "fees": [
        (rules.a_tenth_more_wins, edit(kind("outbid"), lambda e: e.update(cheap=e["dear"], dear=e["cheap"]))),
        (rules.a_tenth_more_wins, drop(kind("outbid"))),
    ],
    "bodies": [
        (returning.bodies_outlive_a_snapshot, edit(asks("/v1/blocks/3"), put("answer", value={}))),
        (returning.bodies_outlive_a_snapshot, edit(lambda event: event.get("recalled"), put("answer", value={}))),
    ],
    "single": [(capacity.slots_keep_their_limits, in_every_feed(3, shift("beat", by=-1000)))],
    "full": [
        (capacity.a_flood_fills_blocks_and_is_paid, edit(flooding, put("answer", "transfers", 0, "id", value=ZERO))),
        (capacity.a_flood_fills_blocks_and_is_paid, halve_bodies),
    ],
    "checkpoints": [
        (anchors.checkpoints_are_final, edit(kind("checkpoint"), shift("file", "header", "height", by=1))),
        (
            anchors.checkpoints_are_final,
            edit(kind("checkpoint"), put("file", "finalized_by", "justify", "signers", value="0f")),
        ),
        (anchors.a_hole_hides_no_payment, edit(about_the_past, say(status="pending"))),
        (safety.failed_means_never_paid, edit(about_the_past, say(status="refused", code="nonce_used"))),
        (
            anchors.a_hole_hides_no_payment,
            edit(lambda e: e.get("old_height") and e["status"], put("answer", value={"code": "not_found"})),
        ),
        (anchors.holes_close, edit(kind("filled"), shift("at", by=-25))),
        (anchors.was_asked_with_a_hole, drop(of("truster", has("kind", "balance")))),
        (anchors.was_asked_with_a_hole, drop(of("v0", lambda event: event.get("action") == "kill"))),
        (anchors.status_exits_as_documented, edit(kind("status_exit"), put("code", value=0))),
    ],
    "astray": [
        (safety.a_fork_convicts_a_third, drop(of("truster", has("charges")))),
        (safety.a_fork_convicts_a_third, drop(of("v6", has("charges")))),
        (anchors.status_exits_as_documented, edit(kind("status_exit"), put("code", value=4))),
    ],
    "moves": [
        (
            anchors.peers_follow_only_a_move,
            edit(asks("/v1/validators"), put("answer", "validators", 0, "moved_to", value=None)),
        ),
        (
            anchors.peers_follow_only_a_move,
            edit(asks("/v1/validators"), put("answer", "validators", 1, "moved_to", value="127.0.0.1:1")),
        ),
        (
            anchors.a_second_copy_gets_nowhere,
            edit(of("v1-copy", has("phase")), put("answer", "phase", value="running")),
        ),
        (anchors.a_second_copy_gets_nowhere, sign_before("drained", "v1-copy")),
    ],
}
UNTIMED_CHECKS = safety.CHECKS + capacity.CHECKS + progress.UNTIMED_CHECKS
FORGERIES["short"] = [pair for pair in FORGERIES["crashes"] if pair[0] in UNTIMED_CHECKS]


def unnoticed(story, record, found):
    """The forgeries of this story that no check noticed. `found` is what each check found in the true record."""
    for number, (check, forge) in enumerate(FORGERIES.get(story, [])):
        known = set(found[check.__name__])
        try:
            forged = Record(forge(record.events))
        except (ValueError, StopIteration):
            yield f"the record lacks what forgery {number} changes"
            continue
        if all(breach in known for breach in check(forged)):
            yield f"{check.__name__} passed forgery {number}"
