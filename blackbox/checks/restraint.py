"""The promises about what a node must not sign or claim. Each check takes a Record, and yields every breach."""

import re
from collections import deque
from math import inf

from checks.calls import final_blocks
from checks.safety import where

# S8: how many rounds further than any other signature a skip vote may reach.
SKIP_REACH = 7
# A trace dates an event by the input that led to it, whose time may have been read a little before the message came.
TRACE_SLACK_S = 0.25
# `/ready` looks back five slots. One more is for a block that was on its way when the stall began.
UNREADY_AFTER_SLOTS = 6


def signed(record, node, since, until=inf):
    """What a node traced as signed or sent between two moments of its own clock."""
    return [each for each in record.signatures if each["node"] == node and since < each["traced_at"] < until]


def statuses(record, node, since=0, until=inf):
    calls = (call for call in record.calls if call["node"] == node and "phase" in call["answer"])
    return [call for call in calls if since < call["sent"] and call["at"] < until]


def clock_faults(record):
    return [fault for fault in record["fault"] if fault["action"] == "set_clock"]


def status_is_never_older(record):
    """In any phase, a process gives no status or balance from below a block that it has called final."""
    for node in {call["node"] for call in record.calls}:
        highest, shown_at, starts = 0, 0, record.faults(node, "start")
        for call in (call for call in record.calls if call["node"] == node):
            answer = call["answer"]
            if any(shown_at < at < call["at"] for at in starts):
                highest, shown_at = 0, call["at"]
            # The process before may have answered this one, and its client read that only after the start.
            if any(call["sent"] < at < call["at"] for at in starts):
                continue
            if "height" in answer and call["sent"] > shown_at and answer["height"] < highest:
                yield f"{where(call)}: at height {answer['height']}, after it showed {highest}"
            if (height := max((height for height, _ in final_blocks(call)), default=0)) > highest:
                highest, shown_at = height, call["at"]


def never_signs_ahead(record):
    """S8: before anyone signs in a round, a quorum has voted in the round before, or in a later one."""
    offsets = {0} | {fault["offset_s"] for fault in clock_faults(record)}

    def true_time(each):
        return min((each["traced_at"] - offset for offset in offsets), key=lambda time: abs(time - each["at"]))

    timed = sorted(((true_time(each), each) for each in record.signatures), key=lambda pair: pair[0])
    votes = deque(pair for pair in timed if pair[1]["what"] != "proposed")
    highest = [0] * len(record.genesis["validators"])
    for time, each in timed:
        while votes and votes[0][0] <= time + TRACE_SLACK_S:
            _, vote = votes.popleft()
            highest[vote["number"]] = max(highest[vote["number"]], vote["round"])
        reached = sorted(highest)[-record.verifier.quorum]
        if each["round"] > reached + 1 + SKIP_REACH * (each["what"] == "voted_to_skip"):
            yield f"{each['node']} at {time:.2f}: {each['what']} in round {each['round']}, with a quorum in {reached}"


def clocks_were_wrong(record):
    """Shows that the fault took hold. A node that distrusts a jump leaves it out of its time, and gives its whole seconds."""

    def error(call):
        jump = re.search(r"clock has jumped (\d+) s ahead", call["answer"]["detail"] or "")
        return call["answer"]["time"] / 1000 + (int(jump[1]) + 0.5 if jump else 0) - call["at"]

    for fault in clock_faults(record):
        calls = statuses(record, fault["node"], fault["at"], fault["at"] + record.slot_s)
        if not any(abs(error(call) - fault["offset_s"]) < 1 for call in calls):
            yield f"the clock of {fault['node']} was not off by {fault['offset_s']} s after {fault['at']:.2f}"


def an_old_record_counts_as_lost(record):
    """In a stall, one whose forgotten vote is in a certificate signs only one round's skip votes, and says why."""
    for mark in record["forgetful"]:
        node, window = mark["node"], (mark["since"], mark["at"])
        signatures = signed(record, node, *window)
        if binding := [each for each in signatures if each["what"] != "voted_to_skip"]:
            yield f"{node} went on from an old record: {binding[0]}"
        if len(rounds := {each["during"] for each in signatures}) > 1:
            yield f"{node} signed during rounds {sorted(rounds)} with an old record"
        last = [call["answer"] for call in statuses(record, node, *window)][-1:]
        if not any(said["phase"] in ("waiting", "catching_up") and "old copy" in said["detail"] for said in last):
            yield f"{node} does not say that its record is old, before {mark['at']:.2f}: {last}"


def nothing_after_a_halt(record):
    """A halted node signs nothing, is never healthy, and calls no higher block final, even in a request that was open."""
    for node in {call["node"] for call in record.calls if call["answer"].get("phase") == "halted"}:
        first = next(call for call in statuses(record, node) if call["answer"]["phase"] == "halted")
        wiped = min((at for at in record.faults(node, "replace_disk") if at > first["at"]), default=inf)
        if signatures := signed(record, node, first["at"], wiped):
            yield f"{node} signed after it had halted: {signatures[0]}"
        for call in (call for call in record.calls if call["node"] == node and first["at"] < call["at"] < wiped):
            if any(height > first["answer"]["height"] for height, _ in final_blocks(call)):
                yield f"{where(call)}: above height {first['answer']['height']}, where it halted"
            if call["path"] in ("/health", "/ready") and call["status"] == 200 and call["sent"] > first["at"]:
                yield f"{where(call)}: 200 from a halted node"


def was_tempted_after_a_halt(record):
    """Shows that a halted node's upstreams still had new final blocks to offer."""
    for mark in record["tempted"]:
        halts = [call["at"] for call in statuses(record, mark["node"]) if call["answer"]["phase"] == "halted"]
        if not halts or record.highest_before(mark["at"]) < record.highest_before(halts[0]) + 2:
            yield f"{mark['node']} did not halt while the branches grew"


def ready_only_while_finalizing(record):
    asked = [call for call in record.calls if call["path"] == "/ready"]
    for mark in record["stall"]:
        for call in asked:
            stale = mark["since"] + UNREADY_AFTER_SLOTS * record.slot_s < call["sent"] and call["at"] < mark["at"]
            if stale and call["status"] == 200:
                yield f"{where(call)}: ready after {call['sent'] - mark['since']:.1f} s of a stall"
    for node in {call["node"] for call in asked} - {call["node"] for call in asked if call["status"] == 200}:
        yield f"{node} was never ready"


CHECKS = [
    status_is_never_older,
    never_signs_ahead,
    clocks_were_wrong,
    an_old_record_counts_as_lost,
    nothing_after_a_halt,
    was_tempted_after_a_halt,
    ready_only_while_finalizing,
]
