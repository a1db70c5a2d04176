"""The promises about a node that was away. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict

from checks.calls import outcomes, proofs, submitted
from checks.safety import execute, where

# How much later than a slot a held answer may reach its client, and how much sooner, since clocks are read in steps.
LATE_S, EARLY_S = 2, 0.01


def account_histories(record, blocks):
    """For each address: (height, balance, nonce) at the genesis, and after each block that touched it."""
    accounts = record.first_accounts()
    histories = defaultdict(lambda: [(0, 0, 0)], {a: [(0, it["balance"], 0)] for a, it in accounts.items()})
    for height, block in sorted(blocks.items()):
        for transfer in block["transfers"]:
            execute(
                accounts, transfer, record.calendar.slot(block["finality"]["header"]["beat"]), record.genesis["fees"]
            )
        for address in {t[end] for t in block["transfers"] for end in ("from", "to")} & accounts.keys():
            histories[address].append((height, accounts[address]["balance"], accounts[address]["nonce"]))
    return histories


def verdicts_are_current(record):
    """`pending` and `insufficient_funds` rest on no older state than was final a slot before the node started."""
    if record.doubled:
        return
    blocks = record.branches[0].blocks
    calendar = record.calendar
    beats = {0: calendar.genesis_beat} | {h: block["finality"]["header"]["beat"] for h, block in blocks.items()}
    histories, floors = account_histories(record, blocks), defaultdict(list)
    for start in (fault for fault in record["fault"] if fault["action"] == "start"):
        floors[start["node"]].append((start["at"], record.highest_before(start["at"] - record.slot_s)))
    for call in record.calls:
        for transfer, said in zip(submitted(call), outcomes(call)):
            floor = max((height for at, height in floors[call["node"]] if at < call["sent"]), default=0)
            history = histories[transfer["from"]]
            _, balance, nonce = max(state for state in history if state[0] <= floor)
            settled = int(transfer["nonce"]) < nonce or transfer["last_valid_slot"] <= calendar.closed_slot(
                beats[floor]
            )
            if said["status"] == "pending" and settled:
                yield f"{where(call)}: {said['id']} is pending, though settled by height {floor}"
            if said.get("code") == "insufficient_funds":
                later = [
                    b for h, b, _ in history if h > floor and record.beat_start(beats[h]) - record.slot_s < call["at"]
                ]
                if min([balance, *later]) >= int(transfer["amount"]) + int(transfer["fee"]):
                    yield f"{where(call)}: {said['id']} is an overdraft at no height from {floor} on"


def held_for_a_slot(record):
    """A node that is behind refuses a transfer only after a slot, and answers by then."""
    for call in record.calls:
        took = call["at"] - call["sent"]
        if any(said.get("code") == "catching_up" for said in outcomes(call)) and took < record.slot_s - EARLY_S:
            yield f"{where(call)}: catching_up after only {took:.2f} s"
        if call.get("knock") and took > record.slot_s + LATE_S:
            yield f"{where(call)}: no answer for {took:.2f} s"


def was_met_while_behind(record):
    """Shows that a story reached both ends of a hold: the refusal, and the verdict."""
    for mark in record["met_while_behind"]:
        calls = [c for c in record.calls if c["node"] == mark["node"] and mark["since"] < c["sent"] < mark["at"]]
        behind = max((c["sent"] for c in calls if c["answer"].get("phase") in ("starting", "catching_up")), default=0)
        codes = {c["answer"].get("code") for c in calls if c.get("knock") and c["status"] and c["sent"] < behind}
        if not codes > {"catching_up"}:
            yield f"while {mark['node']} was behind it said only {codes}, so a hold was not tested"


def proves_again(record):
    """A node that came back by a snapshot gives every kind of proof."""
    for mark in record["examined"]:
        calls = [c for c in record.calls if c["node"] == mark["node"] and mark["since"] < c["at"] < mark["at"]]
        given = {kind for call in calls for kind, _ in proofs(call)}
        reasons = [proof["reason"] for call in calls for kind, proof in proofs(call) if kind == "failure"]
        given |= {"rival" if "rival" in reason else "expiry" for reason in reasons}
        if missing := {"receipt", "block", "balance", "rival", "expiry"} - given:
            yield f"{mark['node']} gave no proof of these kinds before {mark['at']:.2f}: {sorted(missing)}"


def an_archive_has_every_block(record):
    """It was given an upstream that has them all."""
    for mark in record["complete"]:
        answers = [call["answer"] for call in record.calls if call["node"] == mark["node"]]
        served = {block["finality"]["header"]["height"] for answer in answers for block in answer.get("blocks", [])}
        if missing := set(range(1, record.highest_before(mark["at"]) + 1)) - served:
            yield f"{mark['node']} never served {len(missing)} blocks, from height {min(missing)} to {max(missing)}"


def bodies_outlive_a_snapshot(record):
    """A node still serves the blocks and receipts that it had. Its trace shows that it took a snapshot."""
    for mark in record["recalled"]:
        node = mark["node"]
        calls = [c for c in record.calls if c["node"] == node and mark["since"] < c["sent"] < mark["at"]]
        blocks = {int(c["path"].split("/")[-1]): c["answer"] for c in calls if c["path"].startswith("/v1/blocks/")}
        for height in range(1, mark["height"] + 1):
            if blocks[height].get("finality", {}).get("header", {}).get("height") != height:
                yield f"{node} had block {height}, and now says {blocks[height]}"
        for call in calls:
            if call.get("recalled") and "receipt" not in call["answer"]:
                yield f"{where(call)}: {call['answer']}, though it has the block"
        if not any(event["node"] == node for event in record.traced("skipped")):
            yield f"{node} passed over no block, so a snapshot was not tested"


CHECKS = [
    verdicts_are_current,
    held_for_a_slot,
    was_met_while_behind,
    proves_again,
    an_archive_has_every_block,
    bodies_outlive_a_snapshot,
]
