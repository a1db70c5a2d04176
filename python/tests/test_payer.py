"""Orders, paid on a real chain."""

import multiprocessing
import os
import pickle
import re
import signal
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tessel
from devnet import await_handover, command, dev, new_address, shared, silent_node
from tessel import Client, Order, Payer, Receipt, Wallet


def payer_of(number: int) -> Payer:
    payer = Payer(shared().client, Wallet.dev(number))
    payer.enable_orders()
    return payer


class Orders(unittest.TestCase):
    def test_the_guides_example_runs_twice_and_pays_once(self) -> None:
        net, guide = shared(), Path(__file__).parents[1] / "README.md"
        (example,) = re.findall(r"```python\n(.*?)```", guide.read_text(), re.DOTALL)
        before = net.client.balance(dev(1))
        runs = [subprocess.check_output([sys.executable, "-c", example], text=True) for _ in range(2)]
        self.assertEqual(runs, ["42 120\n", ""])
        self.assertEqual(net.client.balance(dev(1)), before + 120)

    def test_a_repeat_gets_the_first_receipt_and_other_terms_are_a_conflict(self) -> None:
        net, payer, to = shared(), payer_of(10), new_address()
        await_handover()
        first = payer.pay(2**63 - 1, to, 5, tag=0)
        self.assertEqual(first.transfer[1:4] + first.transfer[5:], (payer.account, to, 5, 0, 2**63 - 1))
        Path("order.json").write_text(first.json())
        command("verify", "order.json", "--genesis", net.genesis, "--to", to, "--amount", 5, "--tag", 0)

        elsewhere = Payer(Client(net.chain, net.urls[-1:]), Wallet.dev(10))
        self.assertEqual(elsewhere.pay(2**63 - 1, to, 5, tag=0).transfer, first.transfer)
        with self.assertRaises(tessel.Conflict) as caught:
            elsewhere.pay(2**63 - 1, to, 5)
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).paid, first.transfer)
        self.assertEqual(net.client.balance(to), 5)

    def test_an_order_is_either_cancelled_or_paid(self) -> None:
        payer, to = payer_of(11), new_address()
        cancelled = payer.cancel(1).transfer
        self.assertEqual((cancelled.to, cancelled.amount, cancelled.order), (payer.account, 0, 1))
        with self.assertRaises(tessel.Conflict) as caught:
            payer.pay(1, to, 5)
        self.assertEqual(caught.exception.paid, cancelled)
        paid = payer.pay(2, to, 7).transfer
        with self.assertRaises(tessel.Conflict) as caught:
            payer.cancel(2)
        self.assertEqual((caught.exception.paid, shared().client.balance(to)), (paid, 7))

    def test_a_list_gets_each_result_in_its_place_and_a_refusal_holds_up_no_other(self) -> None:
        payer = payer_of(12)
        payer.cancel(7)
        numbers = range(999, -1, -1)
        ends = payer.pay_all(Order(number, dev(13), 10**10 if number == 500 else 1, number) for number in numbers)
        by_number = dict(zip(numbers, ends, strict=True))
        self.assertIsInstance(by_number.pop(7), tessel.Conflict)
        refused = by_number.pop(500)
        assert isinstance(refused, tessel.Refused)
        self.assertEqual(refused.code, "insufficient_funds")
        for number, end in by_number.items():
            assert isinstance(end, Receipt), end
            self.assertEqual((end.transfer.order, end.transfer.tag), (number, number))
        self.assertEqual(shared().client.balance(dev(13)), 10**9 + 998)

    def test_threads_and_forked_workers_pay_the_same_orders_once(self) -> None:
        payer = payer_of(14)

        def work() -> None:
            with ThreadPoolExecutor(16) as pool:
                receipts = pool.map(lambda number: payer.pay(number, dev(15), 1), range(48))
                self.assertEqual([it.transfer.order for it in receipts], list(range(48)))

        workers = [multiprocessing.get_context("fork").Process(target=work, daemon=True) for _ in range(3)]
        for worker in workers:
            worker.start()
        work()
        for worker in workers:
            worker.join(300)
        self.assertEqual([worker.exitcode for worker in workers], [0, 0, 0])
        self.assertEqual(shared().client.balance(dev(15)), 10**9 + 48)

    def test_a_spending_key_pays_from_its_account_and_another_key_does_not(self) -> None:
        net, key = shared(), Wallet.from_seed(os.urandom(32))
        options = ["--node", net.urls[0], "--genesis", str(net.genesis)]
        command("account", "set", "--from", "dev:16", "--orders", "--spending-key", key.address, *options)
        self.assertEqual(Payer(net.client, key, account=dev(16)).pay(1, dev(17), 1).transfer.sender, dev(16))
        with self.assertRaises(tessel.Refused) as caught:
            Payer(net.client, Wallet.dev(17), account=dev(16)).pay(2, dev(17), 1)
        self.assertEqual(caught.exception.code, "not_spending_key")

    def test_no_more_than_the_highest_fee_is_burned(self) -> None:
        payer_of(18)
        to = new_address()
        with self.assertRaises(tessel.Refused):
            Payer(shared().client, Wallet.dev(18), max_fee=2).pay(1, to, 1)
        self.assertEqual(shared().client.balance(to), 0)

    def test_one_malformed_order_keeps_the_whole_list_from_being_sent(self) -> None:
        payer, good = payer_of(19), Order(1, dev(20), 1)
        for bad in [Order(2, dev(20)[:-1], 1), Order(2**63, dev(20), 1), Order(1, dev(20), 2)]:
            self.assertRaises(ValueError, payer.pay_all, [good, bad])
        self.assertEqual(payer.pay_all([]), [])
        self.assertEqual(payer.cancel(1).transfer.amount, 0)

    def test_ctrl_c_ends_a_long_list_and_the_payer_can_be_used_again(self) -> None:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with silent_node() as (silent, server):
            payer = Payer(Client(shared().chain, [silent]), Wallet.dev(21))

            def interrupt() -> None:
                with server.accept()[0]:
                    os.kill(os.getpid(), signal.SIGINT)

            threading.Thread(target=interrupt).start()
            with self.assertRaises(KeyboardInterrupt):
                payer.pay_all([Order(number, payer.account, 1) for number in range(30_000)], timeout=3600)
        self.assertRaisesRegex(tessel.Unavailable, "no answer from the node", payer.pay, 1, dev(0), 1, timeout=1)
