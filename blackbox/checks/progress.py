"""The promises about what gets done, and how soon. Times are the clients', so they include the polling."""

from math import inf

from checks.calls import outcomes, proofs


def recoveries(record):
    """For each recovery, how long until each node reported a block of a slot that began after it."""
    for mark in record["recover"]:
        waits = dict.fromkeys(mark["nodes"], inf)
        for at, node, _, _, beat in record.reports:
            if node in waits and record.slot_start(record.calendar.slot(beat)) >= mark["at"]:
                waits[node] = min(waits[node], at - mark["at"])
        yield mark, waits


def finality_resumes(record):
    for mark, waits in recoveries(record):
        if late := {node: round(wait, 1) for node, wait in waits.items() if wait > mark["within"]}:
            yield f"after {mark['after']} at {mark['at']:.2f}, seconds until a new final block: {late}"


def final_within_three_slots(record):
    """Every block, within three slots of the start of its own, unless its quorum was killed in its first second."""

    def is_cut_short(beat):
        since = record.beat_start(beat)
        alive = [node for node in record.validators if not record.between(node, "kill", since, since + 1)]
        return len(alive) < record.verifier.quorum

    beats = {(report.height, report.beat) for report in record.reports if report.beat}
    slots = {(height, record.calendar.slot(beat)) for height, beat in beats if not is_cut_short(beat)}
    for mark in record["calm"]:
        blocks = [(height, s) for height, s in slots if mark["since"] <= record.slot_start(s) < mark["at"] - 4]
        if not blocks:
            yield f"nothing was final in the calm before {mark['at']:.2f}"
        for height, slot in blocks:
            deadline = record.slot_start(slot + 3)
            timely = {report.node for report in record.reports if report.height >= height and report.at <= deadline}
            harmed = {fault["node"] for fault in record["fault"] if record.slot_start(slot) < fault["at"] < deadline}
            if late := {report.node for report in record.reports if report.at < mark["at"]} - timely - harmed:
                yield f"block {height}, of slot {slot}, was not final in three slots at {sorted(late)}"


def nothing_final_without_a_quorum(record):
    """Also shows that the faults took hold. A block's beat may be behind the clock, so its proposal dates it too."""
    proposed = {each["round"]: each["traced_at"] for each in record.signatures if each["what"] == "proposed"}
    for mark in record["stall"]:
        for at, node, height, round, beat in record.reports:
            if at < mark["at"] and max(record.beat_start(beat), proposed.get(round, 0)) > mark["since"]:
                yield f"{node} called block {height} final with no quorum"


def every_order_is_settled(record):
    for mark in record["drained"]:
        unsettled = {order["id"] for order in record["order"]}
        for call in record.calls:
            if call["at"] <= mark["at"]:
                unsettled -= {each["id"] for each in outcomes(call) if "receipt" in each}
                unsettled -= {proof["id"] for kind, proof in proofs(call) if kind == "failure"}
        yield from (f"{id} got neither a receipt nor a failure proof" for id in unsettled)


def pending_is_held(record):
    """A node forgets a pending transfer only if it crashes."""
    since = {}
    for call in record.calls:
        node, id = call["node"], call["path"].split("/")[-1].split("?")[0]
        sent, answered = since.get((node, id), (inf, inf))
        crashed = call["status"] == 404 and any(sent < at < call["at"] for at in record.faults(node, "kill"))
        if call["status"] == 404 and call["sent"] > answered and not crashed:
            yield f"{node} at {call['at']:.2f} no longer knows {id}"
        for each in outcomes(call):
            if each["status"] == "pending":
                since[node, each["id"]] = (call["sent"], call["at"])
            else:
                since.pop((node, each["id"]), None)


TIMED_CHECKS = [finality_resumes, final_within_three_slots, nothing_final_without_a_quorum]
CHECKS = [*TIMED_CHECKS, every_order_is_settled, pending_is_held]
