"""A story's record, indexed for the checks."""

import json
from collections import defaultdict, namedtuple
from functools import cached_property

import formats as f
from proofs import Verifier

Report = namedtuple("Report", "at node height round beat")


def load(path):
    with open(path) as lines:
        return Record([json.loads(line) for line in lines])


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


class Record:
    def __init__(self, events):
        self.events, self.by_kind = events, defaultdict(list)
        for event in events:
            self.by_kind[event["kind"]].append(event)
        self.calls, self.genesis = self["call"], self["founded"][0]["genesis"]
        self.verifier, self.slot_s = Verifier(self.genesis), self.genesis["slot_ms"] / 1000
        self.calendar = self.verifier.calendar
        self.doubled = {number for event in self["doubled"] for number in event["numbers"]}

    def __getitem__(self, kind):
        return self.by_kind[kind]

    def slot_start(self, slot):
        return self.genesis["start"] / 1000 + slot * self.slot_s

    def beat_start(self, beat):
        return self.slot_start(beat / self.calendar.beats)

    def faults(self, node, *actions):
        return [fault["at"] for fault in self["fault"] if fault["node"] == node and fault["action"] in actions]

    @cached_property
    def branches(self):
        if not self.doubled:
            return [Branch(self.calls)]
        at, sides = self["doubled"][0]["at"], self["doubled"][0]["branches"]
        # A node that comes back with an empty disk may meet either branch, so it belongs to neither.
        calls = [c for c in self.calls if c["at"] < min(self.faults(c["node"], "replace_disk"), default=c["at"] + 1)]
        return [Branch([call for call in calls if call["node"] in side or call["at"] < at]) for side in sides]

    @cached_property
    def reports(self):
        """Each time that a node called a block final."""
        beats = {f.checkpoint_of(header)["hash"]: header["beat"] for call in self.calls for header in headers(call)}

        def report(call, height, point):
            # A status names only the slot, and no proof may show the last block of a story.
            beat = beats.get(point["hash"]) or call["answer"]["final_slot"] * self.calendar.beats
            return Report(call["at"], call["node"], height, point["round"], beat)

        return [report(call, *block) for call in self.calls for block in final_blocks(call)]

    @cached_property
    def signatures(self):
        """All that was traced as signed, each with its `node`, its `number`, and `at` what time the trace was read."""
        events = self["signed"]
        return [e | each for e in events for each in e["signatures"]]

    def highest_before(self, moment):
        return max((report.height for report in self.reports if report.at < moment), default=0)
