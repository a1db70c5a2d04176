"""Reads the calls that are recorded in full."""

import json
from collections import namedtuple
from functools import cached_property

import formats as f

Report = namedtuple("Report", "at node height round beat")


def outcomes(call):
    """Each status of a transfer in an answer."""
    return [each for each in call["answer"].get("transfers", [call["answer"]]) if "status" in each]


def submitted(call):
    """Each well-signed transfer in a request."""
    if call.get("bad") or not call["body"] or not call["path"].startswith("/v1/transfers"):
        return []
    body = json.loads(call["body"]) if isinstance(call["body"], str) else call["body"]
    return [signed["transfer"] for signed in body.get("transfers", [body])]


def proofs(call):
    """Each proof in an answer, with the name of the Verifier method for it."""
    answer = call["answer"]
    yield from (("receipt", each["receipt"]) for each in outcomes(call) if "receipt" in each)
    yield from (("block", block) for block in answer.get("blocks", []))
    for field, kind in (
        ("number", "balance"),
        ("reason", "failure"),
        ("charges", "evidence"),
        ("justification", "block"),
    ):
        if field in answer:
            yield kind, answer


def headers(call):
    """Each header that an answer proves final."""
    for kind, proof in proofs(call):
        if kind == "failure":
            proof = proof["reason"].get("sender") or proof["reason"]["rival"]
        if kind != "evidence":
            yield proof["finality"]["header"]


def final_blocks(call):
    """The height and checkpoint of each block that an answer calls final."""
    if "finalized" in call["answer"]:
        yield call["answer"]["height"], call["answer"]["finalized"]
    yield from ((header["height"], f.checkpoint_of(header)) for header in headers(call))


class Branch:
    """What the nodes of one branch said. Unless keys were doubled, there is just one."""

    def __init__(self, calls):
        self.calls = calls
        blocks = [block for call in calls for block in call["answer"].get("blocks", [])]
        self.blocks = {block["finality"]["header"]["height"]: block for block in blocks}

    @cached_property
    def paid(self):
        return {f.transfer_id(t): height for height, block in self.blocks.items() for t in block["transfers"]}
