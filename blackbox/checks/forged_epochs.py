"""Forgeries of the record of the story `keys_gone_wrong`, in whose last epoch the newcomer n0 votes."""

from typing import Any

from checks import nodes

OTHER_HASH = "00" * 32


def last_vote(r: Any, node: str, kind: str) -> dict:
    """The last that the node sent, and that is in a certificate which a client saw."""
    certified = [certificate["vote"] for _, certificate in nodes.certificates_in(r.true)][-200:]
    sent = [(epoch, event) for epoch, event in r.true.in_epochs("sent") if event["node"] == node and epoch > 0]
    return [event for _, event in sent if event["vote"]["kind"] == kind and event["vote"] in certified][-1]


def rival(event: dict) -> dict:
    return event | {"vote": event["vote"] | {"target": event["vote"]["target"] | {"hash": OTHER_HASH}}}


def replace(r: Any, event: dict) -> None:
    """The trace then has only a rival of this vote, so only a certificate shows the conflict."""
    is_it = lambda each: each.get("vote") == event["vote"] and each.get("node") == event["node"]
    r.events[:] = [rival(each) if is_it(each) else each for each in r.events]


def a_newcomers_double_vote(r: Any) -> None:
    event = last_vote(r, "n0", "justify")
    r.events.insert(r.events.index(event), rival(event))


def a_newcomers_vote_against_a_certificate(r: Any) -> None:
    replace(r, last_vote(r, "n0", "finalize"))


def a_vote_against_a_certificate_that_came_alone(r: Any) -> None:
    event = last_vote(r, "n0", "finalize")
    replace(r, event)
    for proof in r.every("proof", lambda each: each["value"].get("certificate", {}).get("vote") == event["vote"]):
        proof["value"] = proof["value"]["certificate"]


def a_double_vote_that_is_split_over_two_epochs(r: Any) -> None:
    """The trace has the true vote in epoch 0, and no certificate shows who signed it."""
    event = last_vote(r, "n0", "finalize")
    replace(r, event)
    r.events.insert(r.events.index(r.true["founded"][0]) + 1, event)
    for proof in r.every("proof", lambda each: each["value"].get("certificate", {}).get("vote") == event["vote"]):
        proof["value"]["certificate"]["signers"] = "00"


FORGERIES = [
    (nodes.votes_never_conflict, forge)
    for forge in (
        a_newcomers_double_vote,
        a_newcomers_vote_against_a_certificate,
        a_vote_against_a_certificate_that_came_alone,
        a_double_vote_that_is_split_over_two_epochs,
    )
]
