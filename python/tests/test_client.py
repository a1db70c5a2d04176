"""The installed wheel against a real chain and the real command. `python/try-wheel` runs this outside the checkout."""

import json
import math
import multiprocessing
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import Any
from unittest.mock import patch

import tessel
from devnet import Devnet, answer_to, await_handover, command, dev, new_address, node_with, shared, silent_node
from tessel import Client, Credits, Wallet

net: Devnet


def setUpModule() -> None:
    global net
    net = shared()


def until(deposits: tessel.Deposits, count: int) -> list[Credits]:
    """Reads blocks until they have brought so many transfers."""
    blocks: list[Credits] = []
    while count > 0:
        blocks.append(next(deposits))
        count -= len(blocks[-1].deposits) + len(blocks[-1].internal)
    return blocks


class Keys(unittest.TestCase):
    def test_the_command_and_the_module_open_each_others_key_files(self) -> None:
        self.assertEqual(command("wallet", "new", "theirs.key"), Wallet.load("theirs.key").address)
        self.assertEqual(Wallet.create(Path("ours.key")).address, command("wallet", "address", "ours.key"))
        seed = bytes.fromhex(Path("ours.key").read_text())
        self.assertEqual(Wallet.from_seed(seed).address, Wallet.load("ours.key").address)
        self.assertEqual(dev(7), command("wallet", "address", "dev:7"))

    def test_a_key_with_a_password_opens_only_with_that(self) -> None:
        Path("password").write_text("pässword\n")
        address = command("wallet", "new", "sealed.key", TESSEL_WALLET_PASSWORD_FILE="password")
        self.assertEqual(Wallet.load("sealed.key", password="pässword").address, address)
        self.assertRaisesRegex(ValueError, "not the password", Wallet.load, "sealed.key", password="other")
        made = Wallet.create("made.key", password="secret")
        self.assertRaisesRegex(ValueError, "needs its `password`", Wallet.load, "made.key")
        self.assertEqual(Wallet.load("made.key", password="secret").address, made.address)
        self.assertRaisesRegex(ValueError, "empty", Wallet.create, "bare.key", password=" ")

    def test_b2000_forked_workers_share_no_key_salt_or_nonce(self) -> None:
        def create(name: str) -> None:
            Wallet.create(name, password="secret")

        names = [f"forked-{number}.key" for number in range(4)]
        create(names[0])
        for name in names[1:3]:
            worker = multiprocessing.get_context("fork").Process(target=create, args=(name,))
            worker.start()
            worker.join()
        create(names[3])
        files = [json.loads(Path(name).read_text()) for name in names]
        self.assertEqual(len({it["address"] for it in files}), 4)
        self.assertEqual(len({it["crypto"]["kdf"]["params"]["salt"] for it in files}), 4)
        self.assertEqual(len({it["crypto"]["cipher"]["params"]["iv"] for it in files}), 4)

    def test_no_key_is_replaced_or_left_open_to_others(self) -> None:
        address = Wallet.create("kept.key").address
        self.assertRaises(FileExistsError, Wallet.create, "kept.key")
        self.assertEqual(Wallet.load("kept.key").address, address)
        os.chmod("kept.key", 0o644)
        self.assertRaisesRegex(ValueError, "chmod 600", Wallet.load, "kept.key")
        with self.assertRaises(FileNotFoundError) as caught:
            Wallet.load("ab" * 32)
        self.assertNotIn("abab", str(caught.exception))

    def test_a_node_pays_what_is_signed_offline(self) -> None:
        to, tag = new_address(), 2**64 - 1
        signed = Wallet.dev(5).sign(net.chain, to=to, amount=5, fee=11, nonce=0, last_valid_slot=800, tag=tag)
        while (answer := urllib.request.urlopen(net.urls[0] + "/v1/transfers", signed.encode())).status != 200:
            pass
        paid = json.load(answer)["receipt"]["transfer"]
        self.assertEqual((paid["from"], paid["to"], paid["amount"], paid["tag"]), (dev(5), to, "5", str(tag)))

    def test_development_wallets_are_refused_on_a_real_chain(self) -> None:
        Path("real.json").write_text(json.dumps(json.loads(net.genesis.read_text()) | {"name": "real"}))
        real, other = tessel.Chain.load("real.json"), Wallet.from_seed(os.urandom(32))

        def sign(wallet: Wallet, to: str) -> str:
            return wallet.sign(real, to=to, amount=1, fee=1, nonce=0, last_valid_slot=1)

        self.assertIn(real.id, sign(other, new_address()))
        self.assertRaisesRegex(ValueError, "dev:3", sign, Wallet.dev(3), other.address)
        self.assertRaisesRegex(ValueError, "dev:3", sign, other, dev(3))
        self.assertRaisesRegex(ValueError, "dev:3", Client(real, net.urls).deposits, dev(3), real.first_cursor)


class Receipts(unittest.TestCase):
    to: str
    text: str

    @classmethod
    def setUpClass(cls) -> None:
        await_handover()
        cls.to = new_address()
        net.send("--from", "dev:2", "--to", cls.to, "--amount", 500, "--tag", 42, "--receipt", "receipt.json")
        cls.text = Path("receipt.json").read_text()

    def test_a_receipt_from_after_a_handover_verifies_here_and_again_by_the_command(self) -> None:
        self.assertTrue(json.loads(self.text)["handovers"])
        receipt = net.chain.verify(self.text, to=self.to, amount=500, tag=42)
        Path("again.json").write_text(receipt.json())
        verdict = json.loads(command("verify", "again.json", "--genesis", net.genesis, "--json"))
        self.assertEqual(receipt.transfer, tessel.Transfer(verdict["id"], dev(2), self.to, 500, 11, 42, None))
        self.assertEqual(receipt.height, verdict["height"])

    def test_a_true_receipt_of_another_payment_is_invalid(self) -> None:
        for to, amount, tag in [(dev(2), 500, 42), (self.to, 499, 42), (self.to, 500, 43), (self.to, 500, None)]:
            with self.assertRaisesRegex(tessel.Invalid, "another payment"):
                net.chain.verify(self.text, to=to, amount=amount, tag=tag)

    def test_a_changed_receipt_is_invalid_also_after_the_true_one_has_passed(self) -> None:
        net.chain.verify(self.text, to=self.to, amount=500, tag=42)
        richer, bare, false_terms = (json.loads(self.text) for _ in range(3))
        richer["transfer"]["amount"] = "5000"
        del bare["handovers"]
        false_terms["handovers"][0]["terms"]["parameters"]["fees"]["least"] = "7"
        repeated_key = self.text.replace('"amount": "500"', '"amount": "5000", "amount": "500"')
        for text in [json.dumps(bare), json.dumps(false_terms), repeated_key, self.text[:-9], "", "[" * 10**6]:
            self.assertRaises(tessel.Invalid, net.chain.verify, text, to=self.to, amount=500, tag=42)
        self.assertRaises(tessel.Invalid, net.chain.verify, json.dumps(richer), to=self.to, amount=5000, tag=42)

    def test_a_checked_id_must_be_that_of_the_genesis(self) -> None:
        self.assertEqual(tessel.Chain.load(net.genesis, checked_id=net.chain.id).id, net.chain.id)
        self.assertRaises(tessel.Invalid, tessel.Chain.load, net.genesis, checked_id="0" * 64)


class Deposits(unittest.TestCase):
    def test_each_deposit_comes_once_across_a_restart_and_past_a_silent_node(self) -> None:
        shop, cursor = new_address(), net.client.cursor_now()
        net.send("--from", "dev:3", "--to", shop, "--amount", 1, "--tag", 2**63)
        net.send("--from", "dev:4", "--to", shop, "--amount", 2)
        net.send("--from", "dev:3", "--to", dev(4), "--amount", 3)
        net.send("--from", "dev:3", "--to", shop, "--amount", 4)
        blocks = until(net.client.deposits(shop, cursor, own=[dev(4)]), 1)
        with silent_node() as (silent, _):
            # A database may store a cursor's keys in another order.
            saved = json.dumps(json.loads(blocks[-1].cursor), sort_keys=True)
            blocks += until(Client(net.chain, [silent, *net.urls]).deposits(shop, saved, own=[dev(4)]), 2)
        self.assertEqual([(it.amount, it.tag) for block in blocks for it in block.deposits], [(1, 2**63), (4, None)])
        self.assertEqual([(it.sender, it.amount) for block in blocks for it in block.internal], [(dev(4), 2)])
        first = json.loads(cursor)["height"] + 1
        self.assertEqual([block.height for block in blocks], list(range(first, first + len(blocks))))
        self.assertEqual(net.client.balance(shop), 7)

    def test_the_first_cursor_begins_at_the_first_block(self) -> None:
        self.assertEqual(next(net.client.deposits(dev(0), net.chain.first_cursor)).height, 1)

    def test_a_changed_cursor_is_invalid(self) -> None:
        self.assertRaises(tessel.Invalid, net.client.deposits, dev(0), "17")
        cursor = json.loads(net.chain.first_cursor)
        cursor["checkpoint"]["hash"] = "1" * 64
        self.assertRaises(tessel.Invalid, next, net.client.deposits(dev(0), json.dumps(cursor)))

    def test_a_cursor_that_records_a_fork_credits_nothing(self) -> None:
        cursor = json.loads(net.client.cursor_now())
        while "finalized_by" not in cursor:  # That of a closing block has none.
            cursor = json.loads(net.client.cursor_now())
        cursor["forks"] = [{"epoch": cursor.get("epoch", {"number": 0})["number"], "ends": [cursor["finalized_by"]]}]
        with self.assertRaises(tessel.Forked) as caught:
            next(Client(net.chain, net.urls).deposits(dev(0), json.dumps(cursor)))
        self.assertIsNone(caught.exception.evidence)


class Waiting(unittest.TestCase):
    def calls(self, client: Client, timeout: float) -> list[Callable[[], object]]:
        return [
            lambda: client.balance(dev(0), timeout=timeout),
            lambda: client.cursor_now(timeout=timeout),
            lambda: next(client.deposits(dev(0), net.chain.first_cursor, timeout=timeout)),
        ]

    def test_other_threads_run_during_a_call_and_ctrl_c_ends_it(self) -> None:
        def interrupt(server: socket.socket, connections: list[socket.socket]) -> None:
            connections.append(server.accept()[0])
            os.kill(os.getpid(), signal.SIGINT)

        # A shell starts its background jobs with the signal ignored.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        for index in range(len(self.calls(net.client, 1))):
            connections: list[socket.socket] = []
            with silent_node() as (silent, server), self.assertRaises(KeyboardInterrupt) as caught:
                threading.Thread(target=interrupt, args=(server, connections)).start()
                self.calls(Client(net.chain, [silent]), math.inf)[index]()
            # It would have a context if the call had first ended by itself.
            self.assertIsNone(caught.exception.__context__)
            connections[0].close()

    def test_a_call_with_no_answer_ends_as_unavailable(self) -> None:
        with silent_node() as (closed, _):
            pass
        for call in self.calls(Client(net.chain, [closed]), 0.2):
            with self.assertRaises(tessel.Unavailable) as caught:
                call()
            self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).args, caught.exception.args)

    def test_deposits_go_on_with_no_gap_after_a_timeout(self) -> None:
        deposits = net.client.deposits(dev(0), net.client.cursor_now(), timeout=0.001)
        heights: list[int] = []
        timeouts = 0
        while len(heights) < 5 or timeouts < 5:
            try:
                heights.append(next(deposits).height)
            except tessel.Unavailable:
                timeouts += 1
        self.assertEqual(heights, list(range(heights[0], heights[0] + len(heights))))

    def test_b2005_a_block_whose_return_is_interrupted_comes_again(self) -> None:
        class Late(Exception):
            pass

        def interrupt(*_: object) -> None:
            raise Late

        deposits, heights = net.client.deposits(dev(0), net.chain.first_cursor), []
        for _ in range(3):
            # A signal's handler raises in the first Python code that runs, which is what makes the block's value.
            with patch.object(Credits, "__new__", interrupt):
                self.assertRaises(Late, next, deposits)
            heights.append(next(deposits).height)
        self.assertEqual(heights, [1, 2, 3])

    def test_b2003_a_node_that_cannot_be_checked_for_a_fork_is_logged(self) -> None:
        with silent_node() as (closed, _):
            pass
        with self.assertLogs("tessel", "WARNING") as logged:
            next(Client(net.chain, [net.urls[0], closed]).deposits(dev(0), net.chain.first_cursor))
        self.assertIn(f"{closed} may know of a fork", logged.output[0])

    def test_b2018_other_greenlets_run_during_a_call_and_can_end_it(self) -> None:
        with silent_node() as (silent, _):
            line = [sys.executable, str(Path(__file__).with_name("green.py")), str(net.genesis), net.urls[0], silent]
            self.assertEqual(subprocess.check_output(line, text=True, timeout=300), f"{10**9} 50\n")

    def test_b2280_a_forked_child_does_not_hang_its_parents_greenlet(self) -> None:
        with silent_node() as (silent, _):
            line = [sys.executable, str(Path(__file__).with_name("green_fork.py")), str(net.genesis), silent]
            said = subprocess.check_output(line, text=True, stderr=subprocess.DEVNULL, timeout=300)
        self.assertEqual(said, "Unavailable\n")

    def test_b2120_a_balance_waits_for_a_node_that_is_down(self) -> None:
        with silent_node() as (closed, _):
            pass
        began = time.monotonic()
        self.assertRaises(tessel.Unavailable, Client(net.chain, [closed]).balance, dev(0), timeout=4)
        self.assertGreater(time.monotonic() - began, 2.5)

    def test_b2123_a_balance_is_not_taken_from_a_node_that_is_behind_and_quicker(self) -> None:
        to = new_address()
        net.send("--from", "dev:8", "--to", to, "--amount", 5)
        old = cache(answer_to)
        old(f"/v1/accounts/{to}/proof")
        net.send("--from", "dev:8", "--to", to, "--amount", 2)

        def slowly(path: str) -> bytes:
            time.sleep(0.7 * path.endswith("/proof"))
            return answer_to(path)

        with node_with(slowly) as current, node_with(old) as stale:
            client = Client(net.chain, [current, stale])
            self.assertEqual([client.balance(to) for _ in range(2)], [7, 7])

    def test_a_forked_child_and_its_parent_both_go_on(self) -> None:
        deposits = net.client.deposits(dev(0), net.client.cursor_now())
        height = next(deposits).height

        def go_on() -> None:
            self.assertEqual([next(deposits).height for _ in range(3)], [height + 1, height + 2, height + 3])
            self.assertEqual(net.client.balance(dev(999)), 10**9)

        child = multiprocessing.get_context("fork").Process(target=go_on, daemon=True)
        child.start()
        child.join(300)
        self.assertEqual(child.exitcode, 0)
        go_on()

    def test_bad_arguments_are_refused_before_any_call(self) -> None:
        self.assertRaises(ValueError, Client, net.chain, [])
        self.assertRaises(ValueError, Client, net.chain, ["node.example.org:80/@"])
        self.assertRaises(TypeError, Client, net.chain, net.urls[0])
        self.assertRaises(ValueError, net.client.balance, dev(0)[:-1])
        for timeout in [0, -1, math.nan]:
            self.assertRaises(ValueError, net.client.balance, dev(0), timeout=timeout)
        self.assertRaises(TypeError, net.chain.verify, "", to=dev(0), amount=12.5)
        self.assertRaises(OverflowError, net.chain.verify, "", to=dev(0), amount=-1)
        self.assertEqual(net.client.balance(new_address()), 0)

    def test_b2006_only_an_integer_passes_for_one(self) -> None:
        payer, to = tessel.Payer(net.client, Wallet.dev(6)), dev(1)
        terms: dict[str, Any] = {"to": to, "amount": 1, "fee": 1, "nonce": 0, "last_valid_slot": 1, "tag": 1}
        calls: list[Callable[[Any], object]] = [
            lambda it: payer.pay(it, to, 1),
            lambda it: payer.pay(1, to, it),
            lambda it: payer.pay(1, to, 1, it),
            lambda it: payer.pay_all([tessel.Order(it, to, 1)]),
            lambda it: payer.pay_all([tessel.Order(1, to, it)]),
            lambda it: payer.pay_all([tessel.Order(1, to, 1, it)]),
            lambda it: payer.cancel(it),
            lambda it: tessel.Payer(net.client, Wallet.dev(6), max_fee=it),
            lambda it: net.chain.verify("", to=to, amount=it),
            lambda it: net.chain.verify("", to=to, amount=1, tag=it),
            Wallet.dev,
        ]
        for value in [False, True, 1.0, "1", Decimal(1)]:
            for call in calls:
                self.assertRaises(TypeError, call, value)
            for name in terms.keys() - {"to"}:
                self.assertRaises(TypeError, Wallet.dev(6).sign, net.chain, **terms | {name: value})
        self.assertRaises(TypeError, net.client.balance, to, timeout=True)
        self.assertRaisesRegex(ValueError, "settings", Wallet.dev(6).sign, net.chain, **terms | {"nonce": 2**62})

    def test_b2019_an_address_with_a_tag_is_no_account_and_no_typing_mistake(self) -> None:
        tagged, advice = command("wallet", "address", "dev:1", "--tag", 42), f"the tag 42.*give {dev(1)}"
        self.assertRaisesRegex(ValueError, advice, net.client.balance, tagged)
        self.assertRaisesRegex(ValueError, advice, net.client.deposits, tagged.upper(), net.chain.first_cursor)
