"""Holds checks to small records that are made by hand: they must pass a node that is right, and catch each breach."""

import json
import unittest
from collections.abc import Callable, Iterable
from typing import Any

import formats as f
from checks import anchors, crowd
from checks.record import Record
from checks.vectors import ROOT
from checks.wages import LAST_SLOT, wage_flaws
from proofs import Verifier

Event = dict[str, Any]
GENESIS = json.loads((ROOT / "docs/vectors.json").read_text())["genesis"]


def breaches(check: Callable[[Record], Iterable[str]], events: Iterable[Event]) -> str:
    first = [{"kind": "opened", "form": "crowd"}, {"kind": "founded", "genesis": GENESIS, "wallets": 0, "balance": 0}]
    return "\n".join(check(Record([*first, *sorted(events, key=lambda event: event["at"])])))


def fault(at: float, action: str, node: str = "v0") -> Event:
    return {"kind": "fault", "at": at, "node": node, "action": action}


def call(at: float, status: int, answer: Event, **labels: object) -> Event:
    timing = {"sent": at, "at": at + 0.01}
    return {"kind": "call", "node": "v0", "path": "/", "status": status, "answer": answer, **timing, **labels}


def report(at: float, headers_start: int, history_start: int = 600) -> Event:
    starts = {"headers_start": headers_start, "history_start": history_start}
    return call(at, 200, {"phase": "running", "height": 700, **starts})


def block(height: int) -> Event:
    return {"finality": {"header": {"height": height}}}


BUSY = {"code": "busy", "retry": True}
QUESTIONS: list[Event] = [{"old_height": 5}, {"paid": True}]
# Its hole is last seen at 20 s, and the story holds it to be closed from 50 s on.
TRUSTING = [fault(1, "checkpoint"), fault(1, "start"), report(2, 600), report(20, 600), report(21, 1)]
FILLED = {"kind": "filled", "node": "v0", "at": 50}
PROOFS = [call(60, 200, block(5), old_height=5), call(60, 200, {"receipt": {}}, paid=True)]


class AHoleHidesNoPayment(unittest.TestCase):
    def found(self, *events: Event, story: Iterable[Event] = (*TRUSTING, FILLED, *PROOFS)) -> str:
        return breaches(anchors.a_hole_hides_no_payment, [*story, *events])

    def test_b1068_a_node_may_be_busy_while_it_fetches(self) -> None:
        for question in QUESTIONS:
            self.assertEqual(self.found(call(10, 503, BUSY, **question), call(29, 503, BUSY, **question)), "")
            self.assertEqual(self.found(fault(25, "start"), call(34, 503, BUSY, **question)), "")

    def test_busy_at_any_other_time(self) -> None:
        for question in QUESTIONS:
            for at, more in (0, []), (31, []), (51, [report(49, 600)]), (51, [fault(49, "start")]):
                self.assertIn("should not be fetching", self.found(call(at, 503, BUSY, **question), *more))

    def test_busy_for_a_block_only_after_a_full_wait_for_a_keeper_that_has_just_died(self) -> None:
        kill = fault(40, "kill", GENESIS["validators"][1]["name"])
        waited = call(41, 503, BUSY, old_height=5) | {"at": 44}
        self.assertEqual(self.found(kill, waited), "")
        late, receipt = waited | {"sent": 51, "at": 54}, call(41, 503, BUSY, paid=True) | {"at": 44}
        for events in [waited], [kill, waited | {"at": 43}], [kill, late], [kill, receipt]:
            self.assertIn("should not be fetching", self.found(*events))
        self.assertIn("claims that block", self.found(kill, report(40, 1, 5), waited, report(45, 1, 5)))

    def test_busy_with_no_hole_or_with_one_that_is_not_closed(self) -> None:
        whole = [fault(1, "checkpoint"), fault(1, "start"), report(2, 1), FILLED]
        for story in whole, TRUSTING:
            found = self.found(call(3, 503, BUSY, paid=True), story=[*story, *PROOFS])
            self.assertIn("should not be fetching", found)

    def test_busy_that_does_not_say_to_ask_again(self) -> None:
        for status, more in (200, {}), (409, {}), (503, {"retry": False}), (503, {"status": "pending"}):
            self.assertIn("ask again", self.found(call(10, status, BUSY | more, paid=True)))

    def test_busy_for_a_block_that_it_claims(self) -> None:
        found = self.found(report(22, 1, 5), call(23, 503, BUSY, old_height=5), report(24, 1, 5))
        self.assertIn("claims that block", found)

    def test_busy_and_never_a_proof(self) -> None:
        for question in QUESTIONS:
            answers = call(10, 503, BUSY, **question), call(60, 410, {"code": "history_unavailable"}, **question)
            self.assertIn("after it was last busy", self.found(*answers, story=[*TRUSTING, FILLED]))

    def test_a_wrong_answer_while_it_fetches(self) -> None:
        refusals = [{"status": "refused", "code": code} for code in ("nonce_used", "expired", "not_found")]
        for answer in {"status": "pending"}, {"reason": "expired"}, *refusals:
            self.assertIn("in place of a receipt", self.found(call(10, 409, answer, paid=True)))
        for answer in block(6), {"code": "not_found"}, {"code": "paid"}:
            self.assertIn("in place of a block", self.found(call(10, 200, answer, old_height=5)))


def status(at: float, height: int, phase: str = "catching_up") -> Event:
    timing = {"sent": at, "at": at + 0.01}
    return {"kind": "status", "node": "v0", "height": height, "phase": phase, "finalized": {"hash": ""}, **timing}


class RebootsLoseNothingShown(unittest.TestCase):
    def found(self, *events: Event) -> str:
        return breaches(crowd.reboots_lose_nothing_shown, [status(5, 808, "running"), fault(10, "lose_cache"), *events])

    def test_b1068_a_store_that_is_spoilt_later_may_go_back(self) -> None:
        mending = status(21, 0, "starting"), status(22, 700), status(23, 900, "running")
        self.assertEqual(self.found(status(11, 808), fault(20, "replace_disk"), *mending), "")

    def test_a_block_that_the_power_cut_took(self) -> None:
        for phase in "starting", "catching_up", "waiting", "running":
            for more in [], [fault(1, "replace_disk")], [fault(20, "replace_disk")], [fault(11, "replace_disk", "v1")]:
                self.assertIn("back at height 807", self.found(status(12, 807, phase), *more))

    def test_a_spoilt_store_that_serves_from_below(self) -> None:
        for phase in "waiting", "running":
            self.assertIn("back at height 807", self.found(fault(20, "replace_disk"), status(21, 807, phase)))

    def test_a_store_that_goes_back_once_it_is_mended(self) -> None:
        found = self.found(fault(20, "replace_disk"), fault(25, "repair"), status(26, 807))
        self.assertIn("back at height 807", found)

    def test_a_block_that_a_second_power_cut_took(self) -> None:
        found = self.found(fault(20, "replace_disk"), status(21, 700), fault(22, "lose_cache"), status(23, 699))
        self.assertIn("back at height 699", found)


class Wages(unittest.TestCase):
    def found(self, *wages: list, rules: int = 9, role: str = "closing") -> str:
        """Each seat is due 10."""
        epoch = Verifier(GENESIS)
        epoch.rules, header = rules, {"extension": {"role": {"kind": role}}}
        escrows = {f.escrow(epoch.id, f.address_of(owner)) for owner in (0, 1)}
        return "\n".join(wage_flaws(epoch, header, 20 * len(epoch.keys) + 1, escrows, list(wages)))

    def wage(self, seat: int, owner: int, amount: int = 10, fee: int = 0, last: int = LAST_SLOT) -> list:
        return [f.MINT, owner, amount, fee, f.FIRST_ORDER + seat, last]

    def test_those_that_are_due(self) -> None:
        self.assertEqual(self.found(self.wage(0, 1), self.wage(1, 0)), "")

    def test_those_that_are_not(self) -> None:
        self.assertIn("none are due", self.found(self.wage(0, 0), rules=8))
        self.assertIn("none are due", self.found(self.wage(0, 0), role="plain"))
        for words, wages in [
            ("a wage of 11", [self.wage(0, 0, 11)]),
            ("differ", [self.wage(0, 0), self.wage(1, 1, 9)]),
            ("a seat twice", [self.wage(0, 0), self.wage(0, 1)]),
            ("out of order", [self.wage(1, 0), self.wage(0, 1)]),
            ("no member", [self.wage(2048, 0)]),
            ("an owner twice", [self.wage(0, 0), self.wage(1, 0)]),
            ("never owned", [self.wage(0, 2)]),
            ("a fee", [self.wage(0, 0, fee=1)]),
            ("a last slot", [self.wage(0, 0, last=9)]),
        ]:
            self.assertIn(words, self.found(*wages))
