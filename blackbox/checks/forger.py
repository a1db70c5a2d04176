"""Shows that every check can fail: each forgery changes a true record, and its check must then find more."""

import copy
from collections import Counter

from checks import crowd, forged_calls, forged_crowd, forged_epochs, nodes
from checks.record import Record

FORGERIES = forged_calls.FORGERIES | {"plain": forged_crowd.FORGERIES, "keys_gone_wrong": forged_epochs.FORGERIES}


class Forger:
    """Gives copies of a record's events to change. The true record stays as it was."""

    def __init__(self, true):
        self.events, self.true = list(true.events), true
        # The nodes are killed at the end, and tidying up after that may take any time.
        self.late = min(true.end - 1, true["fault"][-1]["at"] - 0.1)

    def every(self, kind, test=lambda _: True):
        """Of any kind, if `kind` is None."""
        for index, event in enumerate(self.events):
            if kind in (None, event["kind"]) and test(event):
                self.events[index] = copy.deepcopy(event)
                yield self.events[index]

    def last(self, kind, test=lambda _: True):
        event = [each for each in self.events if kind in (None, each["kind"]) and test(each)][-1]
        return next(self.every(kind, lambda each: each is event))

    def drop(self, test):
        self.events[:-1] = [event for event in self.events[:-1] if not test(event)]

    def add(self, kind, **fields):
        """Something that a healthy node said at the end."""
        at = self.late
        self.events.insert(-1, {"kind": kind, "at": at, "sent": at, "node": "v3", **fields})

    def say(self, number, word, ago=0, **fields):
        at = self.late - ago
        self.add("said", **({"at": at, "route": "single", "http": 409, "rows": [[number, at, word]]} | fields))

    def receipts(self):
        return self.last("said", lambda event: event["route"] == "single" and event["http"] == 200)

    def early(self):
        """A transfer that was paid before any fault."""
        return min(self.true.paid)

    def unpaid(self):
        return next(event["number"] for event in self.true["failure"] if event["word"] == "failed")


def unnoticed(story, record, found):
    """The forgeries of this story that no check noticed. `found` is what each check found in the true record."""
    if story == "plain":
        for check in {*crowd.CHECKS, *nodes.CHECKS} - {check for check, _ in FORGERIES[story]}:
            yield f"nothing shows that {check.__name__} can fail"
    for number, (check, forge) in enumerate(FORGERIES[story]):
        try:
            forge(forger := Forger(record))
        except (IndexError, ValueError, StopIteration):
            yield f"the record lacks what forgery {number} changes"
            continue
        if Counter(check(Record(forger.events))) <= Counter(found[check.__name__]):
            yield f"{check.__name__} did not notice forgery {number}, {forge.__name__}"
