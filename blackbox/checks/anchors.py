"""The promises about trusted checkpoints, moves and `tessel status`. Each check yields every breach in a Record."""

from math import inf

import formats as f
from checks.calls import outcomes, proofs
from checks.restraint import signed, statuses
from checks.safety import where
from proofs import Invalid

# How long a node that has got its last old header may take to fetch the bodies too.
FETCHING_S = 10
# By docs/use/api.md, a node waits so long for a block from a keeper.
KEEPER_S = 3


def checkpoints_are_final(record):
    """`tessel checkpoint` saves a block of its node's branch, with both certificates."""
    for mark in record["checkpoint"]:
        header, by = mark["file"]["header"], mark["file"]["finalized_by"]
        try:
            record.verifier.quorum_for(f.link_of(header), by["justify"])
            record.verifier.finality({"header": header, "descendants": [], "certificate": by["finalize"]})
        except Invalid as error:
            yield f"the checkpoint from {mark['source']} has {error}"
        blocks = [b.blocks[header["height"]] for b in record.branches if header["height"] in b.blocks]
        if header not in [block["finality"]["header"] for block in blocks]:
            yield f"the checkpoint from {mark['source']} is in no feed"


def fetching_until(record, node):
    """When a node must have the blocks from before its checkpoint. One whose hole was never closed has no such time."""
    filled = min((mark["at"] for mark in record["filled"] if mark["node"] == node), default=-inf)
    holed = [call["at"] for call in statuses(record, node, until=filled) if call["answer"]["headers_start"] > 1]
    if not holed:
        return -inf
    return min(filled, max(holed[-1], record.last(node, "start", filled)) + FETCHING_S)


def lost_a_keeper(record, call):
    """Whether a call for a block waited for as long as it should, just after another validator was killed."""
    others = (node for node in record.validators if node != call["node"])
    was_killed = any(record.between(node, "kill", call["sent"] - FETCHING_S, call["at"]) for node in others)
    return "old_height" in call and was_killed and call["at"] - call["sent"] >= KEEPER_S


def holds(reports, call):
    """Whether the node's statuses on both sides of a call for an old block claim that block."""
    before = [each for each in reports if each["at"] < call["sent"]][-1:]
    after = [each for each in reports if each["sent"] > call["at"]][:1]
    claims = [
        each["answer"]["history_start"] <= call["old_height"] <= each["answer"]["height"] for each in before + after
    ]
    return claims == [True, True]


def a_hole_hides_no_payment(record):
    """Of a paid transfer, a node gives the receipt or says that it cannot tell. Of a block, that block or the same.

    It may say `busy` only while it fetches what came before its checkpoint, or waits for a keeper that has just died.
    It must give that kind of proof later."""
    asked = [call for call in record.calls if call["status"] and (call.get("paid") or "old_height" in call)]
    for node in sorted({call["node"] for call in asked}):
        until, reports, owed = fetching_until(record, node), statuses(record, node), set()
        for call in (call for call in asked if call["node"] == node):
            answer, kind = call["answer"], "receipt" if call.get("paid") else "block"
            code, shown = answer.get("code"), answer.get("finality", {}).get("header", {}).get("height")
            if "receipt" in answer if kind == "receipt" else shown == call["old_height"]:
                owed.discard(kind)
            elif code == "busy":
                owed.add(kind)
                is_filling = record.last(node, "checkpoint", call["at"]) > -inf and call["sent"] <= until
                if (call["status"], answer.get("retry"), answer.get("status", "refused")) != (503, True, "refused"):
                    yield f"{where(call)}: {call['status']} {answer}, which does not say to ask again"
                elif not is_filling and not lost_a_keeper(record, call):
                    yield f"{where(call)}: busy, though it should not be fetching old blocks"
                elif kind == "block" and holds(reports, call):
                    yield f"{where(call)}: busy, though its status claims that block"
            elif code not in ("history_unavailable", "catching_up") and (kind, code) != ("receipt", "paid"):
                yield f"{where(call)}: {answer}, in place of a {kind} from before the checkpoint"
        yield from (f"{node} gave no {kind} from before the checkpoint after it was last busy" for kind in sorted(owed))


def holes_close(record):
    for mark in record["filled"]:
        starts = [call["answer"]["headers_start"] for call in statuses(record, mark["node"], until=mark["at"])]
        if starts[-1:] != [1]:
            yield f"the headers of {mark['node']} start at {starts[-1:]}, at {mark['at']:.2f}"


def was_asked_with_a_hole(record):
    """Shows that a node was asked about its hole, and killed, while that was open. One that `serves` did so then too."""
    for mark in record["filled"]:
        node = mark["node"]
        holed = [call for call in statuses(record, node) if call["answer"]["headers_start"] > 1]
        since, until = (holed[0]["at"], holed[-1]["sent"]) if holed else (0, 0)
        calls = [c for c in record.calls if c["node"] == node and since < c["sent"] and c["at"] < until]
        seen = {"kill" for at in record.faults(node, "kill") if since < at < until}
        seen |= {"old block" for call in calls if call.get("old_height") and call["status"]}
        seen |= {"old transfer" for call in calls if call.get("paid") and outcomes(call)}
        seen |= {kind for call in calls for kind, _ in proofs(call)}
        wanted = {"kill", "old block", "old transfer"}
        if missing := (wanted | {"receipt", "block", "balance", "failure"} if mark["serves"] else wanted) - seen:
            yield f"while the hole of {node} was open, there was no {sorted(missing)}"


def peers_follow_only_a_move(record):
    """Each peer that is asked shows the new address of a validator that moved, and of no other."""
    for call in (call for call in record.calls if "moves" in call):
        rows = call["answer"].get("validators", [])
        if (shown := [[row["validator"], row["moved_to"]] for row in rows if row["moved_to"]]) != call["moves"]:
            yield f"{where(call)}: shows the moves {shown}, and not {call['moves']}"


def a_second_copy_gets_nowhere(record):
    """At a new address, while the first copy answers, it stays in `starting` and signs nothing."""
    for mark in record["copied"]:
        if (phases := {call["answer"]["phase"] for call in statuses(record, mark["node"])}) != {"starting"}:
            yield f"{mark['node']} was in the phases {sorted(phases)}"
        if signatures := signed(record, mark["node"], 0):
            yield f"{mark['node']} signed {signatures[0]}"


def status_exits_as_documented(record):
    for mark in record["status_exit"]:
        if mark["code"] != mark["expected"]:
            yield f"tessel status of {mark['node']} at {mark['at']:.2f} gave {mark['code']}, not {mark['expected']}"


CHECKS = [
    checkpoints_are_final,
    a_hole_hides_no_payment,
    holes_close,
    was_asked_with_a_hole,
    peers_follow_only_a_move,
    a_second_copy_gets_nowhere,
    status_exits_as_documented,
]
