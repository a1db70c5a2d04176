"""Transfers whose fate changes while a node is away. They are put to that node from the moment it is back."""

import asyncio

from formats import transfer_id

ROUNDS, ROUND_S = 12, 0.7


class Absence:
    def __init__(self, clients, node):
        self.clients, self.node = clients, node

    async def prepare(self):
        """Has each of some wallets pay most of its money to a new one, through the nodes that are up."""
        c = self.clients
        wallets = [(c.spare.pop(), next(c.newcomers)) for _ in range(ROUNDS)]
        terms = {"amount": "900000000", "fee": c.both_fees}
        self.rounds = [(old, new, c.sign(old, to=new.address, **terms)) for old, new in wallets]
        self.missed_slot = c.slot() + 1
        await asyncio.gather(*[c.settle(funding) for _, _, funding in self.rounds])

    async def greet(self):
        """Each of these would get another answer from the state that the node left with, except the last."""
        c = self.clients
        for old, new, funding in self.rounds:
            self.ask(funding)
            self.ask(c.sign(old, nonce="0"), rival=funding)
            self.ask(c.sign(old, amount="500000000", last_valid_slot=c.slot() + 4))
            self.ask(c.sign(new))
            self.ask(c.sign(c.spare.pop(), last_valid_slot=self.missed_slot))
            self.ask(c.sign(c.hot_wallet()))
            await asyncio.sleep(ROUND_S)

    def ask(self, signed, rival=None):
        self.clients.orders.add(asyncio.create_task(self.clients.settle(signed, rival=rival, first=self.node)))


async def entrust(clients, node, observer):
    """Sends a good transfer to `node` alone, once, and looks for its receipt at `observer`."""
    signed = clients.sign(clients.spare.pop())
    id = transfer_id(signed["transfer"])
    clients.note("order", id=id)
    await clients.knock(node, signed)
    while "receipt" not in await clients.call(observer, f"/v1/transfers/{id}?wait_ms=8000"):
        await asyncio.sleep(0.5)


async def examine(clients, node):
    """Asks one node for a proof of each kind, and for receipts of every age."""
    wallet = clients.spare.pop()
    paid, rival = clients.sign(wallet), clients.sign(wallet, nonce="0", amount="1000")
    late = clients.sign(clients.spare.pop(), last_valid_slot=1)
    if receipt := (await clients.call(node, "/v1/transfers?wait_ms=8000", paid)).get("receipt"):
        await clients.call(node, f"/v1/feed?after={receipt['finality']['header']['height'] - 1}&wait_ms=0")
    await clients.call(node, "/v1/failures", {"transfer": rival["transfer"], "rival": transfer_id(paid["transfer"])})
    await clients.call(node, "/v1/failures", {"transfer": late["transfer"]})
    await clients.call(node, f"/v1/accounts/{wallet.address}/proof")
    for signed in clients.paid[:: 1 + len(clients.paid) // 100]:
        await clients.call(node, "/v1/transfers?wait_ms=0", signed)


async def recall(clients, node, height):
    for each in range(1, height + 1):
        block = await clients.call(node, f"/v1/blocks/{each}")
        for transfer in block.get("transfers", [])[:1]:
            await clients.call(node, f"/v1/transfers/{transfer_id(transfer)}?wait_ms=0", recalled=True)
