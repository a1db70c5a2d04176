"""Wallets and watchers. They judge nothing: they record each request and its answer."""

import asyncio
import json
import random
import time
from itertools import count

import aiohttp

import formats as f
from proofs import overhear

VALIDATORS = [f"v{number}" for number in range(7)]
HOT_WALLETS = 100
ZIPF = [1 / rank for rank in range(1, HOT_WALLETS + 1)]
ACTIONS_PER_SECOND = 15
ARCHIVE = "follower"  # It keeps a day of bodies, which is all of them.
FOR_EVER = 1_000_000
STREAM = "/v1/transfers/stream"


def as_batch(text, signed, version):
    """Puts a stream's updates together, as docs/use/api.md says to, into the answer that a batch would have had."""
    said = [{"id": f.transfer_id(each["transfer"]), "status": "unknown"} for each in signed]
    for update in map(overhear, text.splitlines()):
        if update["event"] in ("refused", "expired"):
            said[update["line"]] |= {"status": update["event"]} | update.get("problem", {})
        for each in update.get("included", []):
            receipt = {"kind": "receipt", "version": version, "transfer": signed[each["line"]]["transfer"]}
            receipt |= {"finality": update["finality"], "index": each["index"], "path": each["path"]}
            said[each["line"]] |= {"status": "finalized", "receipt": receipt}
    return {"transfers": said}


def proofs_in(value):
    if isinstance(value, dict) and "descendants" in value:
        yield value
    elif isinstance(value, dict | list):
        for each in value.values() if isinstance(value, dict) else value:
            yield from proofs_in(each)


class Clients:
    def __init__(self, network, note):
        self.network, self.note = network, note
        self.chain = f.chain_id(network.genesis).hex()
        self.both_fees = str(sum(map(int, network.genesis["fees"].values())))
        self.hot, self.spare = network.wallets[:HOT_WALLETS], network.wallets[HOT_WALLETS:]
        self.newcomers = map(f.Wallet, count(len(network.wallets)))
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(12))
        self.orders, self.watchers, self.paid = set(), [], []

    async def call(self, node, path, body=None, **labels):
        try:
            return await self.exchange(node, path, body, **labels)
        except asyncio.CancelledError:
            # What it has sent may be paid all the same.
            if not labels.get("bad"):
                self.note("abandoned", path=path, body=body)
            raise

    async def exchange(self, node, path, body, **labels):
        sent, data = time.time(), body if isinstance(body, str | None) else json.dumps(body)
        url, headers = self.network.nodes[node].url + path, {"content-type": "application/json"}
        if path == STREAM:
            data = "".join(json.dumps(signed) + "\n" for signed in body["transfers"])
            headers = {"content-type": "application/x-ndjson"}
        try:
            async with self.http.request("GET" if body is None else "POST", url, data=data, headers=headers) as reply:
                status, text = reply.status, await reply.text()
        except (TimeoutError, aiohttp.ClientError):
            status, text = 0, "{}"
        try:
            answer = (
                as_batch(text, body["transfers"], self.network.genesis["version"])
                if (path, status) == (STREAM, 200)
                else overhear(text)
            )
        except ValueError:
            answer = {"not_json": text}
        try:
            await self.complete(node, answer)
        except (TimeoutError, aiohttp.ClientError):
            status, answer = 0, {}
        self.note("call", node=node, path=path, body=body, sent=sent, status=status, answer=answer, **labels)
        return answer

    async def complete(self, node, answer):
        """Puts back, as docs/use/api.md says to, the descendants that were left out of the proofs in an answer."""
        for proof in proofs_in(answer):
            end, header = proof["certificate"]["vote"]["target"]["round"], proof["header"]
            is_abridged = not proof["descendants"]
            while is_abridged and end > header["round"]:
                url = f"{self.network.nodes[node].url}/v1/headers/{end}?after={header['height']}"
                async with self.http.get(url, raise_for_status=True) as reply:
                    proof["descendants"][:0] = overhear(await reply.text())["headers"]
                end = proof["descendants"][0]["parent"]["round"]

    def any_node(self):
        return random.choice(list(self.network.nodes))

    def slot(self):
        genesis = self.network.genesis
        return max(0, int(time.time() * 1000 - genesis["start"]) // genesis["slot_ms"])

    def hot_wallet(self):
        return random.choices(self.hot, ZIPF)[0]

    def sign(self, wallet, **fields):
        """Signs with the wallet's next nonce, unless `fields` gives one."""
        transfer = {"chain": self.chain, "from": wallet.address, "to": self.hot_wallet().address, "fee": "1"}
        transfer |= {"amount": str(random.randrange(1000)), "nonce": str(wallet.nonce), "last_valid_slot": FOR_EVER}
        transfer["tag"] = random.choice([None, str(random.getrandbits(64))])
        wallet.nonce += "nonce" not in fields
        return wallet.sign(transfer | fields)

    async def knock(self, node, signed):
        """Submits to a node that has just been started, as soon as it listens."""
        while not (answer := await self.call(node, "/v1/transfers?wait_ms=0", signed, knock=True)):
            await asyncio.sleep(0.02)
        return answer

    async def settle(self, signed, after=0, rival=None, first=None):
        """The withdrawal procedure of docs/use/exchanges.md: go on until there is a receipt or a failure proof."""
        transfer, id = signed["transfer"], f.transfer_id(signed["transfer"])
        hint = {"rival": f.transfer_id(rival["transfer"])} if rival else {}
        self.note("order", id=id)
        await asyncio.sleep(after)
        answer = {}
        while True:
            if first:
                node, answer, first = first, await self.knock(first, signed), None
            else:
                node = ARCHIVE if answer.get("code") == "history_unavailable" else self.any_node()
                answer = await self.call(node, "/v1/transfers?wait_ms=8000", signed)
            # Pending is a promise to forward it, so it is not sent again while the node says so.
            while answer.get("status") == "pending":
                await asyncio.sleep(0.5)
                answer = await self.call(node, f"/v1/transfers/{id}?wait_ms=8000")
            if answer.get("status") == "finalized":
                self.paid.append(signed)
                return
            failed = answer.get("status") == "expired" or answer.get("code") == "nonce_used"
            if failed and "reason" in await self.call(node, "/v1/failures", {"transfer": transfer} | hint):
                return
            await asyncio.sleep(random.uniform(1, 3))

    async def plain(self):
        await self.settle(self.sign(self.hot_wallet()))

    async def out_of_order(self):
        wallet = self.hot_wallet()
        await asyncio.gather(*[self.settle(self.sign(wallet), after=(4 - i) * 0.3) for i in range(5)])

    async def double_spend(self):
        wallet = self.hot_wallet()
        first = self.sign(wallet)
        second = self.sign(wallet, nonce=first["transfer"]["nonce"], amount="1000")
        await asyncio.gather(self.settle(first, rival=second), self.settle(second, rival=first))

    async def repeat(self):
        signed = self.sign(self.hot_wallet())
        await asyncio.gather(*[self.settle(signed) for _ in range(3)])
        await self.settle(random.choice(self.paid))

    async def overdraft(self):
        """Two transfers that the balance covers singly, but not together."""
        wallet, last = self.spare.pop(), self.slot() + 4
        await asyncio.gather(*[self.settle(self.sign(wallet, amount="600000000", last_valid_slot=last)) for _ in "12"])

    async def expiry(self):
        """Either a race with its last valid slot, or behind a gap in the nonces."""
        last = self.slot() + random.randrange(3)
        await self.settle(self.sign(self.spare.pop(), nonce=random.choice("001"), last_valid_slot=last))

    async def newcomer(self):
        """A new account, which spends all its money, and tries to before it has any."""
        wallet = next(self.newcomers)
        funding = self.sign(self.hot_wallet(), to=wallet.address, amount="50", fee=self.both_fees)
        await asyncio.gather(self.settle(funding), self.settle(self.sign(wallet, amount="49")))

    async def batch(self):
        transfers = [self.sign(self.hot_wallet()) for _ in range(60)]
        random.shuffle(transfers)
        path = random.choice(["/v1/transfers/batch?wait_ms=8000", STREAM])
        answer = await self.call(self.any_node(), path, {"transfers": transfers})
        paid = {each["id"] for each in answer.get("transfers", []) if each["status"] == "finalized"}
        await asyncio.gather(*[self.settle(t) for t in transfers if f.transfer_id(t["transfer"]) not in paid])

    async def bad_input(self):
        wallet = self.spare[0]
        good = self.sign(wallet, nonce="0")
        bodies = [
            good | {"signature": self.hot[0].sign(good["transfer"])["signature"]},
            good | {"transfer": good["transfer"] | {"amount": "1001"}},
            good | {"transfer": good["transfer"] | {"nonce": "00"}},
            good | {"transfer": good["transfer"] | {"memo": "unsigned"}},
            self.sign(wallet, nonce="0", chain="11" * 32),
            self.sign(wallet, nonce="0", amount=str(2**64 - 1)),
            self.sign(wallet, nonce="0", fee="0"),
            self.sign(wallet, nonce="0", to=f.Wallet(2**31).address),
            self.sign(wallet, nonce="0", to=f.address(bytes(32)), fee="1000"),
            json.dumps(good)[: random.randrange(1, 300)],
            "[" * 1000,
        ]
        await self.call(self.any_node(), "/v1/transfers?wait_ms=0", random.choice(bodies), bad=True)

    async def look_up(self):
        if self.paid:
            transfer = random.choice(self.paid)["transfer"]
            await self.call(self.any_node(), f"/v1/transfers/{f.transfer_id(transfer)}?wait_ms=0")
            await self.call(self.any_node(), "/v1/failures", {"transfer": transfer})
        await self.call(self.any_node(), f"/v1/accounts/{self.hot_wallet().address}/proof")

    async def load(self):
        mix = {self.plain: 40, self.out_of_order: 8, self.double_spend: 8, self.repeat: 5, self.overdraft: 4}
        mix |= {self.expiry: 8, self.newcomer: 4, self.batch: 1, self.bad_input: 8, self.look_up: 14}
        while True:
            self.orders.add(asyncio.create_task(random.choices(list(mix), list(mix.values()))[0]()))
            await asyncio.sleep(random.expovariate(ACTIONS_PER_SECOND))

    def watch(self, node):
        self.watchers += [asyncio.create_task(job(node)) for job in (self.poll, self.read_feed)]

    async def poll(self, node):
        while True:
            status = await self.call(node, "/v1/status")
            await self.call(node, f"/v1/accounts/{self.hot[0].address}")
            if status.get("culprits"):
                await self.call(node, "/v1/evidence")
                await self.call(node, "/health")
            await asyncio.sleep(0.25)

    async def read_feed(self, node):
        height = 0
        while True:
            answer = await self.call(node, f"/v1/feed?after={height}&wait_ms=8000")
            height += len(answer.get("blocks", [])) + (answer.get("code") == "history_unavailable")
            if not answer.get("blocks"):
                await asyncio.sleep(0.25)

    async def close(self):
        tasks = [*self.orders, *self.watchers]
        for task in tasks:
            task.cancel()
        results = await asyncio.gather(*tasks, return_exceptions=True)
        await self.http.close()
        for result in results:
            if isinstance(result, Exception):
                raise result
