"""The steps of the stories whose clients record each call in full. Each has seven validators and a follower."""

import asyncio
import random
import time
from asyncio import sleep
from typing import Any

from harness.absence import Absence, examine, recall
from harness.clients import VALIDATORS as ALL
from harness.clients import Clients
from harness.node import HTTP_PORT
from harness.stage import Stage

RECOVERY_S, DRAIN_S = 20, 45


class ClientStage(Stage):
    form = "calls"
    clients: Any = None

    async def open(self, upstreams=("v0", "v3", "v6"), has_loose_clocks=False, **chain):
        random.seed(self.seed)
        self.found(wallets=2000, delay=(0, 0), **chain)
        self.net.loosen_clocks(*ALL * has_loose_clocks)
        self.net.start(*ALL)
        self.net.follower("follower", upstreams)
        self.clients, self.probes = Clients(self.net, self.note), []
        for name in self.net.nodes:
            self.clients.watch(name)
        await sleep(self.net.genesis["start"] / 1000 - time.time())
        self.load = asyncio.create_task(self.clients.load())
        self.clients.watchers.append(self.load)

    async def close(self):
        try:
            if self.clients:
                await self.clients.close()
        finally:
            await super().close()

    def follow(self, name: str, upstreams: list[str], **settings: object) -> None:
        self.net.follower(name, upstreams, **settings)
        self.clients.watch(name)

    async def follow_through(self, opener, name, *upstreams, checkpoint=None):
        """Starts and watches a follower that reaches each upstream by a URL that `opener` gives."""
        host = f"{self.net.subnet}.200"
        urls = [await opener(host, (self.net.nodes[upstream].host, HTTP_PORT)) for upstream in upstreams]
        self.net.follower(name, urls, start=False)
        if checkpoint:
            self.net.trust(name, checkpoint)
        self.net.start(name)
        self.clients.watch(name)

    def probe(self, job, *arguments):
        """Runs one of probes.py beside the load, and for as long."""
        self.probes.append(asyncio.create_task(job(self.clients, *arguments)))
        self.clients.watchers.append(self.probes[-1])

    async def wait_with_old_records(self, names, seconds):
        start = time.time()
        self.net.start(*names)
        await self.stall(seconds)
        for name in names:
            self.note("forgetful", node=name, since=start)

    def import_histories(self, *names):
        """Step 4 of "A stall" in docs/operate/runbook.md."""
        self.net.kill(*names)
        self.net.history("import", *names)
        self.net.start(*names)

    async def calm(self, seconds):
        start = time.time()
        await sleep(seconds)
        self.note("calm", since=start)

    async def stall(self, seconds):
        start = time.time()
        await sleep(seconds + random.uniform(0, 4))
        self.note("stall", since=start)

    async def recover(self, after, nodes=ALL, within=RECOVERY_S):
        self.note("recover", after=after, nodes=nodes, within=within)
        await sleep(within)

    async def grow(self, slots, nodes):
        """Waits, however long it takes, until each of these nodes has that many slots' worth of blocks more than any now."""

        async def heights():
            return [(await self.clients.call(node, "/v1/status")).get("height", 0) for node in nodes]

        # An idle chain makes four blocks in a slot at most.
        goal = max(await heights()) + slots * min(4, self.net.genesis["blocks_per_slot"])
        while min(await heights()) < goal:
            await sleep(0.5)

    async def reach_height(self, height, node):
        """Waits until a node is at this height, and fails if that takes three minutes."""
        deadline = time.time() + 180
        while (await self.clients.call(node, "/v1/status")).get("height", 0) < height:
            assert time.time() < deadline, f"{node} did not reach height {height}"
            await sleep(0.1)

    async def leave_pending(self, node):
        """Has a node hold a transfer behind a gap in the nonces. On a quick chain no other answer need be `pending`."""
        gapped = self.clients.sign(self.clients.spare.pop(), nonce="1")
        while (await self.clients.call(node, "/v1/transfers?wait_ms=0", gapped)).get("status") != "pending":
            await sleep(0.5)

    async def away(self, names, seconds):
        """Kills these nodes, and changes the fate of some transfers meanwhile."""
        self.net.kill(*names)
        absences = [Absence(self.clients, name) for name in names]
        await asyncio.wait_for(asyncio.gather(*[absence.prepare() for absence in absences]), DRAIN_S)
        await sleep(seconds)
        return absences

    def bring_back(self, absences):
        self.net.start(*(absence.node for absence in absences))
        self.clients.orders |= {asyncio.create_task(absence.greet()) for absence in absences}

    async def double_three_keys(self):
        """Runs v0 to v2 on both sides of a partition, so that each side has a quorum."""
        return await self.double_keys(3, ["v5", "v6"])

    async def double_keys(self, count, companions):
        """Runs copies of the first validators, which reach only each other and the `companions`."""
        # A copy that saw a later vote of its original's would give up its record, and make no fork.
        self.net.pause(*ALL[:count])
        twins = [self.net.copy_key(name, f"{name}-twin", with_disk=True) for name in ALL[:count]]
        rest = [name for name in ALL if name not in companions]
        self.net.split(rest, [*twins, *companions])
        self.note("doubled", numbers=[*range(count)], branches=[[*rest, "follower"], [*twins, *companions]])
        self.net.resume(*ALL[:count])
        self.net.start(*twins)
        for name in twins:
            self.clients.watch(name)
        return twins

    async def recall(self, name, height):
        """Asks a node for every block up to a height, and for their receipts."""
        start = time.time()
        await recall(self.clients, name, height)
        self.note("recalled", node=name, height=height, since=start)

    async def examine(self, *names):
        start = time.time()
        await asyncio.gather(*[examine(self.clients, name) for name in names], sleep(4))
        for name in names:
            self.note("examined", node=name, since=start)

    async def expect_status(self, expected, *names):
        for name in names:
            self.note("status_exit", node=name, expected=expected, code=(await self.net.ask(name, "status")).returncode)

    async def expect_moves(self, moves, *names):
        for name in names:
            await self.clients.call(name, "/v1/validators", moves=moves)

    async def await_hole(self, name):
        """Returns as soon as a node shows a hole in its headers, or else after a while."""
        deadline = time.time() + RECOVERY_S
        while time.time() < deadline and (await self.clients.call(name, "/v1/status")).get("headers_start", 1) == 1:
            await sleep(0.01)

    async def drain(self):
        for task in self.load, *self.probes:
            task.cancel()
        await asyncio.wait(self.clients.orders, timeout=DRAIN_S)
        self.note("drained")
        await sleep(2)
