"""The promises about what is refused, and why. Each check takes a Record, and yields every breach that it finds."""

import formats as f
from checks.calls import outcomes, proofs
from checks.safety import where

# A node may say these of any transfer that it can read.
NO_VERDICT = {"catching_up", "busy", "rate_limited", "stalled", "outbid"}


def verdicts(call):
    """Each code that a labelled request should get, with what was said. None stands for no refusal."""
    if "expect" in call and call["status"]:
        said = outcomes(call) or [call["answer"]] * len(call["expect"])
        yield from ((code, each) for code, each in zip(call["expect"], said) if each.get("code") not in NO_VERDICT)


def refusals_give_their_reason(record):
    for call in record.calls:
        for code, said in verdicts(call):
            if said.get("code") != code or (code and said["retry"] != (code == "opening_fee_missing")):
                yield f"{where(call)}: {call['case']} should get {code}, and got {said}"


def forbidden_is_never_paid(record):
    """`money_adds_up` judges the fees and keys of all that is paid. This names the transfers that tried."""
    for call in record.calls:
        if call.get("forbidden"):
            ids = {f.transfer_id(signed["transfer"]) for signed in call["body"]["transfers"]}
            yield from (f"{where(call)}: {id} is paid" for id in ids & record.branches[0].paid.keys())


def every_rule_was_tried(record):
    """Shows that no case was only ever met by a node that was down or behind."""
    labelled = [call for call in record.calls if "case" in call]
    judged = {call["case"] for call in labelled if any(verdicts(call))}
    yield from (f"no node judged {case}" for case in {call["case"] for call in labelled} - judged)


def proofs_have_one_spelling(record):
    for event in record["verified"]:
        if (event["code"] == 0) != event["allowed"]:
            yield f"tessel verify exits with {event['code']} for a receipt with {event['case']}"


def a_tenth_more_wins(record):
    """Where every validator held both, and none has been killed since, the dearer is paid and the other provably not."""
    if not record["bidding"]:
        return
    kills = [fault["at"] for fault in record["fault"] if fault["action"] == "kill"]
    marks = [mark for mark in record["outbid"] if not any(mark["since"] < at < mark["at"] for at in kills)]
    failures = {proof["id"]: proof for call in record.calls for kind, proof in proofs(call) if kind == "failure"}
    for mark in marks:
        rival = failures.get(mark["cheap"], {}).get("reason", {}).get("rival")
        if not rival or f.transfer_id(rival["transfer"]) != mark["dear"]:
            yield f"by {mark['at']:.2f}, no proof that {mark['dear']} replaced {mark['cheap']}"
    if not marks:
        yield "no pair of rivals was held by every validator, so nothing was tested"


CHECKS = [
    refusals_give_their_reason,
    forbidden_is_never_paid,
    every_rule_was_tried,
    proofs_have_one_spelling,
    a_tenth_more_wins,
]
