"""The promises about what is said. Each check takes a Record, and yields every breach that it finds."""

from collections import defaultdict

import formats as f
from checks.calls import final_blocks, outcomes, proofs, submitted
from proofs import Invalid


def where(call):
    return f"{call['node']} at {call['at']:.2f}, {call['path']}"


def proofs_verify(record):
    for call in record.calls:
        for kind, proof in proofs(call):
            try:
                getattr(record.verifier, kind)(proof)
            except Invalid as error:
                yield f"{where(call)}: a {kind} with {error}"


def never_reverted(record):
    for branch in record.branches:
        final = {0: record.verifier.origin}
        for call in branch.calls:
            for height, point in final_blocks(call):
                if final.setdefault(height, point) != point:
                    yield f"{where(call)}: height {height} was {final[height]}, and is now {point}"


def feed_is_whole(record):
    for branch in record.branches:
        try:
            record.verifier.history([branch.blocks[height] for height in sorted(branch.blocks)])
        except Invalid as error:
            yield f"the feeds together have {error}"
    for call in record.calls:
        if blocks := call["answer"].get("blocks"):
            first = int(call["path"].split("after=")[1].split("&")[0]) + 1
            if [b["finality"]["header"]["height"] for b in blocks] != list(range(first, first + len(blocks))):
                yield f"{where(call)}: not the next blocks"


def acknowledged_only_when_final(record):
    for branch in record.branches:
        for call in branch.calls:
            if not call["path"].startswith("/v1/transfers") or not call["status"]:
                continue
            said = outcomes(call)
            all_paid = bool(said) and all("receipt" in each for each in said)
            if (call["status"] == 200) != all_paid and not call["path"].endswith("/stream"):
                yield f"{where(call)}: status {call['status']} does not fit the receipts"
            asked = [f.transfer_id(t) for t in submitted(call)] or [call["path"].split("/")[-1].split("?")[0]]
            if said and not call.get("bad") and [each["id"] for each in said] != asked:
                yield f"{where(call)}: an answer about another transfer"
            for each in said:
                if each["status"] != "finalized":
                    continue
                height = each["receipt"]["finality"]["header"]["height"]
                if f.transfer_id(each["receipt"]["transfer"]) != each["id"]:
                    yield f"{where(call)}: another transfer's receipt"
                elif height in branch.blocks and branch.paid.get(each["id"]) != height:
                    yield f"{where(call)}: {each['id']} is acknowledged, and not in block {height}"


def failed_means_never_paid(record):
    for branch in record.branches:
        for call in branch.calls:
            failed = [o["id"] for o in outcomes(call) if o["status"] == "expired" or o.get("code") == "nonce_used"]
            failed += [proof["id"] for kind, proof in proofs(call) if kind == "failure"]
            for id in branch.paid.keys() & failed:
                yield f"{where(call)}: {id} was called failed, and is in block {branch.paid[id]}"


def bad_input_is_refused(record):
    for call in record.calls:
        answer = call["answer"]
        if "not_json" in answer or call["status"] == 500:
            yield f"{where(call)}: {call['status']} {answer}"
        if call.get("bad") and call["status"] and (call["status"] < 400 or not answer.get("message")):
            yield f"{where(call)}: bad input got {call['status']} {answer}"


def execute(accounts, transfer, slot, fees):
    """Pays a transfer, or returns why no block may hold it."""
    sender, cost = accounts.get(transfer["from"]), int(transfer["amount"]) + int(transfer["fee"])
    if slot > transfer["last_valid_slot"]:
        return "has expired"
    if f.is_weak(transfer["from"]) or f.is_weak(transfer["to"]):
        return "names a key of low order"
    if int(transfer["fee"]) < int(fees["least"]) + (0 if transfer["to"] in accounts else int(fees["opening"])):
        return "burns too little"
    if not sender or sender["nonce"] != int(transfer["nonce"]) or sender["balance"] < cost:
        return "is an overdraft, or out of turn"
    sender["balance"] -= cost
    sender["nonce"] += 1
    recipient = accounts.setdefault(transfer["to"], {"address": transfer["to"], "balance": 0, "nonce": 0})
    recipient["balance"] += int(transfer["amount"])
    return None


def money_adds_up(record):
    """Executes the feed, and compares each header's state and each balance that a node gave."""
    sent = {f.transfer_id(transfer) for call in record.calls + record["abandoned"] for transfer in submitted(call)}
    for branch in record.branches:
        accounts = record.first_accounts()
        claims = defaultdict(list)
        for call in branch.calls:
            if "account" in (answer := call["answer"]):
                claims[answer.get("finality", {"header": answer})["header"]["height"]].append(call)
        for height, block in sorted(branch.blocks.items()):
            header = block["finality"]["header"]
            for transfer in block["transfers"]:
                id = f.transfer_id(transfer)
                fault = execute(accounts, transfer, record.calendar.slot(header["beat"]), record.genesis["fees"])
                if fault := fault or (id not in sent and "was never signed"):
                    yield f"block {height}: {id} {fault}"
            burned = int(record.genesis["supply"]) - sum(account["balance"] for account in accounts.values())
            state = {
                "root": f.root(map(f.account, accounts.values())),
                "accounts": len(accounts),
                "burned": str(burned),
            }
            if header["state"] != state:
                yield f"block {height}: the state is {header['state']}, and should be {state}"
            for call in claims[height]:
                if f.account(claim := call["answer"]["account"]) != f.account(accounts[claim["address"]]):
                    yield f"{where(call)}: {claim} is not the account at height {height}"


def only_the_guilty_are_named(record):
    guilty = record.doubled.union(*(mark["numbers"] for mark in record["offended"]))
    for call in record.calls:
        named = {number for charge in call["answer"].get("charges", []) for number in charge["culprits"]}
        if named - guilty or call["answer"].get("culprits", 0) > len(guilty):
            yield f"{where(call)}: an honest validator is accused"
        if call["answer"].get("phase") == "halted" and not record.doubled:
            yield f"{where(call)}: halted with no fork"


def last_evidence(record, node, mark):
    """Whom a node named last before a mark, and since it started, and whether it proved a fork."""
    since = max(at for at in record.faults(node, "start") if at < mark["at"])
    answers = [c["answer"] for c in record.calls if c["node"] == node and since < c["at"] < mark["at"]]
    files = [answer for answer in answers if "charges" in answer]
    return record.verifier.evidence(files[-1]) if files else (set(), False)


def a_fork_convicts_a_third(record):
    if not record.doubled:
        return
    one, other = (branch.blocks for branch in record.branches)
    if all(one[h]["finality"]["header"] == other[h]["finality"]["header"] for h in one.keys() & other.keys()):
        yield "the doubled keys made no fork, so nothing was tested"
    for mark in record["convicted"]:
        for node in mark["nodes"]:
            named, forked = last_evidence(record, node, mark)
            if not forked or 3 * len(named) < len(record.genesis["validators"]):
                yield f"after {mark['after']}, {node} names {sorted(named)}, and proves {'a' if forked else 'no'} fork"


def lone_offences_spread(record):
    """Since it last started, each node has served evidence against all of them. That none halts is checked above."""
    for mark in record["offended"]:
        for node in mark["nodes"]:
            if (named := last_evidence(record, node, mark)[0]) != set(mark["numbers"]):
                yield f"after {mark['after']}, {node} names {sorted(named)}"


def halts_only_once_told(record):
    """False evidence halts nobody and accuses nobody. True evidence is answered with the halt."""
    for mark in record["unsuspecting"]:
        for call in record.calls:
            if call["at"] < mark["at"] and (call["answer"].get("culprits") or call["answer"].get("phase") == "halted"):
                yield f"{where(call)}: knew of an offence before anyone could"
    for call in record.calls:
        said = call["answer"]
        if call.get("handed") and not (said.get("halted") and 3 * said["culprits"] >= len(record.verifier.keys)):
            yield f"{where(call)}: proof of a fork got {call['status']} {said}"


def halted_stays_halted(record):
    halted = {}
    for call in record.calls:
        node, phase = call["node"], call["answer"].get("phase")
        if phase == "halted":
            halted.setdefault(node, call["at"])
        if call["sent"] <= halted.get(node, call["sent"]) or phase == "halted":
            continue
        if any(halted[node] < at < call["at"] for at in record.faults(node, "replace_disk")):
            del halted[node]
        elif phase or any(kind != "evidence" for kind, _ in proofs(call)):
            yield f"{where(call)}: answered as if it had not halted"


def catches_up_before_answering(record):
    """A balance from a node that has restarted is no older than what was final a slot before that."""
    for start in (fault for fault in record["fault"] if fault["action"] == "start" and not record.doubled):
        floor = record.highest_before(start["at"] - record.slot_s)
        for call in record.calls:
            if call["node"] == start["node"] and call["sent"] > start["at"] and "account" in call["answer"]:
                height = call["answer"].get("finality", {"header": call["answer"]})["header"]["height"]
                if height < floor:
                    yield f"{where(call)}: a balance of height {height}, though {floor} was final before it started"


def remembers_what_it_reported(record):
    """S6: a node that keeps its disk never serves from below a block that it has called final."""
    for node in {call["node"] for call in record.calls}:
        reported, replaced = (0, 0), record.faults(node, "replace_disk")
        for call in record.calls:
            if call["node"] != node:
                continue
            if any(reported[1] < at < call["at"] for at in replaced):
                reported = (0, call["at"])
            serving = call["answer"].get("phase") in ("running", "waiting")
            if serving and call["sent"] > reported[1] and call["answer"]["height"] < reported[0]:
                yield f"{where(call)}: at height {call['answer']['height']}, after it reported {reported[0]}"
            if (height := max((height for height, _ in final_blocks(call)), default=0)) > reported[0]:
                reported = (height, call["at"])


CHECKS = [
    proofs_verify,
    never_reverted,
    feed_is_whole,
    acknowledged_only_when_final,
    failed_means_never_paid,
    bad_input_is_refused,
    money_adds_up,
    only_the_guilty_are_named,
    a_fork_convicts_a_third,
    lone_offences_spread,
    halts_only_once_told,
    halted_stays_halted,
    catches_up_before_answering,
    remembers_what_it_reported,
]
