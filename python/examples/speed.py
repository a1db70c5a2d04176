"""Times the module against a devnet. `speed.rs` does the same with the Rust client.

python speed.py DEVNET_FOLDER WALLET_NUMBER ORDERS
"""

import json
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tessel import Chain, Client, Order, Payer, Receipt, Wallet


@contextmanager
def timed(name: str, count: int) -> Iterator[None]:
    wall, processor = time.perf_counter(), time.process_time()
    yield
    wall, processor = time.perf_counter() - wall, time.process_time() - processor
    print(f"{name}, {count} times: {1e6 * wall / count:.1f} us each, {1e6 * processor / count:.1f} on a processor")


folder, wallet, count = Path(sys.argv[1]), Wallet.dev(int(sys.argv[2])), int(sys.argv[3])
chain, shop = Chain.load(folder / "genesis.json"), Wallet.dev(0).address
client = Client(chain, json.loads((folder / "nodes.json").read_text()))
payer = Payer(client, wallet)
payer.enable_orders()

with timed("sign", 10_000):
    for nonce in range(10_000):
        wallet.sign(chain, to=shop, amount=1, fee=1, nonce=nonce, last_valid_slot=1)
with timed("pay one", 20):
    for number in range(20):
        receipt = payer.pay(number, shop, 1)
text = receipt.json()
with timed("verify", 1_000):
    for _ in range(1_000):
        chain.verify(text, to=shop, amount=1)

cursor = client.cursor_now()
with timed("pay in a list", count):
    ends = payer.pay_all(Order(20 + number, shop, 1, number) for number in range(count))
assert all(isinstance(end, Receipt) for end in ends)
with timed("read a deposit", count):
    blocks, tags = client.deposits(shop, cursor), set[int | None]()
    while len(tags) < count:
        tags.update(it.tag for it in next(blocks).deposits if it.tag is not None)
