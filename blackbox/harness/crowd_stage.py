"""The steps of the stories whose clients are a crowd."""

import asyncio
import json
import random
import time
from asyncio import sleep
from types import SimpleNamespace
from typing import Any

import formats as f
from harness.accuser import forged_fork
from harness.crowd import BROKEN, Crowd
from harness.stage import RETURN_S, Stage, until


class CrowdStage(Stage):
    form = "crowd"
    # None until it begins.
    crowd: Any = None

    async def open(self, rate, extras=5, followers=True, library=False, **chain):
        self.found(**chain)
        net = self.net
        net.start(*self.all)
        if library:
            # A second archive, which the nemesis spares. The first can always get from it what the others have pruned.
            net.follower("library", self.all, archive=True)
        if followers:
            net.follower("archive", self.all[:: max(1, len(self.all) // 3)][:4] + ["library"] * library, archive=True)
            net.follower("follower", [self.all[1], self.all[-2]], **net.settings)
        await self.begin(rate, extras)

    async def begin(self, rate, extras):
        """Watches every node, and starts the load once they run."""
        self.crowd = Crowd(self.net, self.note, random.Random(f"clients {self.seed}"))
        for job in self.crowd.load(), self.crowd.oddities():
            self.crowd.spawn(job)
        for name in self.net.nodes:
            self.crowd.watch(name)
        await sleep(self.net.genesis["start"] / 1000 - time.time())
        await self.recover("the genesis")
        self.crowd.rate, self.crowd.extras = rate, extras

    async def close(self):
        try:
            if self.crowd:
                await self.crowd.close()
        finally:
            await super().close()

    def height(self):
        return max((status.get("height", 0) for status in self.crowd.status.values()), default=0)

    def grown(self, blocks):
        """A condition that holds once the chain has so many more than now."""
        goal = self.height() + blocks
        return lambda: self.height() >= goal

    async def get(self, name, path):
        """An answer that the record does not keep, or {} if none came."""
        return (await self.crowd.call(name, path))[1]

    async def metric(self, name, metric):
        """None if the node does not give it."""
        try:
            async with self.crowd.quiet.get(self.net.nodes[name].url + "/metrics") as reply:
                lines = (await reply.text()).splitlines()
        except BROKEN:
            return None
        return next((float(line.split()[-1]) for line in lines if line.startswith(metric)), None)

    def justified(self):
        return max(status.get("justified", {}).get("round", 0) for status in self.crowd.status.values())

    def leader(self, round):
        """No document gives this draw. It is that of `crates/consensus/src/roster.rs`, and only aims a fault."""
        drawn = f.digest("tessel/leader", bytes.fromhex(self.crowd.chain) + f.uint(4, round))
        return self.all[int.from_bytes(drawn[:8], "little") % len(self.all)]

    async def recover(self, after, nodes=None, least=0, most=RETURN_S + 1, blocks=3, promised=True):
        """From now on promise 5 applies. Waits until these nodes have new blocks, and vote."""
        since, goal, nodes = time.time(), None, nodes or self.net.up(self.net.nodes)

        def laggards():
            said = {node: self.crowd.status[node] for node in nodes}
            is_well = lambda it: it.get("sent", 0) > since and it["phase"] == "running" and it["height"] >= goal
            words = lambda it: f"{it.get('phase')} at height {it.get('height')} of {self.height()}: {it.get('detail')}"
            return {node: words(it) for node, it in said.items() if not is_well(it)}

        await sleep(0.5)
        goal = self.height() + blocks
        while time.time() < since + least or (laggards() and time.time() < since + most):
            await sleep(0.1)
        self.note("promised" if promised else "waited", since=since, after=after, laggards=(late := laggards()))
        return not late

    async def calm(self, after, seconds):
        since = time.time()
        await self.recover(after, least=seconds)
        self.note("calm", since=since, after=after)

    async def first_word(self, name, phases=None, seconds=20):
        """Starts a node, and says whether it gives a status before it ends: one of these phases, if any are named."""
        since, node = time.time(), self.net.nodes[name]
        self.net.start(name)

        def has_spoken():
            status = self.crowd.status[name]
            return status.get("sent", 0) > since and (not phases or status["phase"] in phases)

        await until(lambda: not node.process or has_spoken(), seconds)
        return has_spoken()

    async def await_vote(self, name):
        """Waits until a node signs, and then until a certificate of a later round holds its vote."""
        await self.first_word(name, ["running"], RETURN_S)
        status = await self.get(name, "/v1/status")

        async def has_voted():
            rows = (await self.get(name, "/v1/validators")).get("validators")
            return rows and (rows[status["validator"]]["signed_round"] or 0) >= status["round"]

        self.expect(status and await until(has_voted, RETURN_S), f"no certificate has a vote of {name}")

    async def expect_every_slot(self, name, first):
        """From the block at this height on, each slot has a final block."""
        status, beats = await self.get(name, "/v1/status"), self.net.genesis["blocks_per_slot"]
        blocks = [await self.get(name, f"/v1/blocks/{at}/summary") for at in range(first, status["height"] + 1)]
        slots = {block["header"]["beat"] // beats for block in blocks}
        missed = [slot for slot in range(min(slots), status["slot"]) if slot not in slots]
        self.expect(not missed, f"the slots {missed} have no final block")

    async def halt(self, name):
        """Kills the validators, and shows a follower a fork of theirs. So it holds the only copy of the evidence."""
        self.crowd.rate = self.crowd.extras = 0
        self.net.kill(*self.all)
        self.note("told", node=name)
        fork = forged_fork(SimpleNamespace(network=self.net, chain=self.crowd.chain))
        _, answer = await self.crowd.call(name, "/v1/evidence", json.dumps(fork))
        self.require(answer.get("halted"), f"{name} did not halt: {answer}")
        self.note("halted", node=name)

    async def audit(self, confirmed_by):
        """Asks the nodes for nonces, which must be past all that had a receipt by then."""
        since = time.time()
        for wallet in range(20):
            await asyncio.gather(*(self.crowd.balance(node, wallet) for node in self.net.up(self.net.nodes)))
        self.note("audit", since=since, confirmed_by=confirmed_by)

    async def drain(self, seconds=90):
        since, crowd = time.time(), self.crowd
        crowd.rate = crowd.extras = 0
        while (crowd.due or crowd.open_orders) and time.time() < since + seconds:
            await sleep(0.2)
        self.note("drained", since=since, unsettled=sorted({*crowd.due, *crowd.open_orders}))
        confirmed_by = time.time()
        if await self.recover("the load"):
            await self.audit(confirmed_by)
        await self.await_archives()

    async def await_archives(self):
        """They fetch what they have passed over in the background."""
        statuses, archives = self.crowd.status, self.net.up(self.net.archives)
        await until(lambda: all(statuses[name].get("history_start", 1) == 1 for name in archives), RETURN_S)
