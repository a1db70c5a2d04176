"""Forgeries of the records that hold each call in full, by story. Each is given a `Forger`."""

from checks import anchors, capacity, nodes, progress, restraint, returning, rules, safety

ZERO = "00" * 32


def edit(chosen, change):
    """Changes the last event that `chosen` picks."""
    return lambda r: change(r.last(None, chosen))


def everywhere(chosen, **fields):
    return lambda r: [event.update(fields) for event in r.every(None, chosen)]


def drop(chosen):
    return lambda r: r.drop(chosen)


def later(chosen, seconds):
    def forge(r):
        r.events = [event | {"at": event["at"] + seconds} if chosen(event) else event for event in r.events]

    return forge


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


def vote_twice(r):
    first = r.true.traced("sent")[0]
    r.events.insert(-1, first | {"vote": first["vote"] | {"target": first["vote"]["target"] | {"hash": ZERO}}})


def surround(r):
    source, target = {"round": 0, "hash": ZERO}, {"round": 9999, "hash": ZERO}
    r.events.insert(-1, r.true.traced("sent")[-1] | {"vote": {"kind": "justify", "source": source, "target": target}})


def forget_pending(r):
    call = next(filter(has("status", "pending"), r.events))
    path = f"/v1/transfers/{call['answer']['id']}"
    lost = call | {"path": path, "status": 404, "answer": {}, "sent": call["at"] + 0.001, "at": call["at"] + 0.002}
    r.events.insert(r.events.index(call) + 1, lost)


def overpay(r):
    r.drop(lambda event: has("blocks")(event) and event["node"] != "v6")
    event = r.last("call", lambda event: has("blocks")(event) and event["answer"]["blocks"][0]["transfers"])
    event["answer"]["blocks"][0]["transfers"].append(event["answer"]["blocks"][0]["transfers"][0])


def knock(field, value):
    return lambda event: event.get("knock") and has(field, value)(event)


def say(**answer):
    return lambda event: event.update(answer={"id": event["answer"]["id"], **answer})


def case(name):
    return lambda event: event.get("case") == name and any(rules.verdicts(event))


def forbid_a_paid_one(r):
    paid = next(call["body"] for call in r.true.calls if has("receipt")(call) and isinstance(call["body"], dict))
    r.last("call", lambda call: call.get("forbidden"))["body"]["transfers"][0] = paid


def sign(r, at, node, what, round):
    said = (
        {"event": "sent", "vote": {"kind": what, "target": {"round": round}}} if what == "justify" else {"event": what}
    )
    r.add("traced", at=at, traced_at=at, node=node, round=round, during=round, **said)


def sign_before(mark, node, what="justify", rounds=(1,)):
    """Adds signatures a second before the last such mark."""
    return lambda r: [sign(r, r.true[mark][-1]["at"] - 1, node, what, round) for round in rounds]


def sign_ahead(what, rounds):
    """Adds a signature that many rounds beyond the last that anyone signed."""
    return lambda r: sign(r, r.true.end, "v0", what, max(each["round"] for each in r.true.signatures) + rounds)


def headers_in_feeds(r, chosen):
    return [block["finality"]["header"] for call in r.every("call", chosen) for block in call["answer"]["blocks"]]


def in_every_feed(height, change):
    """Changes the header at this height, wherever a feed shows it."""
    return lambda r: [change(header) for header in headers_in_feeds(r, holds(height)) if header["height"] == height]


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


def halve_bodies(r):
    for header in headers_in_feeds(r, has("blocks")):
        header["body"]["bytes"] //= 2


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
        (safety.money_adds_up, overpay),
        (safety.money_adds_up, edit(balance, lambda e: e["answer"].update(height=1))),
        (nodes.votes_never_conflict, vote_twice),
        (nodes.votes_never_conflict, surround),
        (safety.catches_up_before_answering, edit(balance, put("answer", "height", value=1))),
        (safety.remembers_what_it_reported, edit(has("phase", "running"), put("answer", "height", value=1))),
        (capacity.slots_keep_their_limits, in_every_feed(3, put("beat", value=4))),
        (capacity.slots_keep_their_limits, in_every_feed(3, put("body", "bytes", value=31_998_001))),
        (capacity.never_final_before_its_beat, later(kind("call"), -21)),
        (progress.finality_resumes, later(kind("call"), 21)),
        (progress.final_within_three_slots, later(lambda _: True, 12)),
        (progress.nothing_final_without_a_quorum, edit(kind("stall"), put("since", value=0))),
        (progress.every_order_is_settled, edit(kind("order"), put("id", value=ZERO))),
        (progress.pending_is_held, forget_pending),
        (nodes.no_node_fails, lambda r: r.add("exited", code=101, said="panicked")),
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
        (returning.an_archive_has_every_block, drop(of("historian", holds(3)))),
    ],
    "fork": [
        (safety.never_reverted, drop(kind("doubled"))),
        (nodes.votes_never_conflict, drop(kind("doubled"))),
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
        (restraint.clocks_were_wrong, edit(lambda event: event.get("action") == "set_clock", put("offset_s", value=5))),
    ],
    "archives": [
        (restraint.status_is_never_older, edit(lambda e: e.get("chasing") and e["status"], trails_a_block)),
        (nodes.archives_lose_nothing, edit(of("historian", has("phase")), shift("answer", "history_start", by=1))),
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
        (
            anchors.a_hole_hides_no_payment,
            edit(about_the_past, lambda e: e.update(status=503, answer={"code": "busy", "retry": True})),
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
FORGERIES["short"] = [pair for pair in FORGERIES["crashes"] if pair[0] not in progress.TIMED_CHECKS]
